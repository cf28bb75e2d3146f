#include "membership/kept_folder.hpp"

#include <utility>

#include "membership/spare.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;

std::vector<Entry> KeptFolder::read(std::uint64_t from) {
  if (from < length_) return memory_->read(from);
  std::vector<Entry> entries = files_->read(from);
  if (from > length_) return entries;
  for (std::uint64_t index = from; const Entry& entry : entries) {
    memory_->offer(index, entry);
    std::uint64_t length = std::exchange(index, index + entry.indices());
    length_.compare_exchange_strong(length, index);
  }
  return memory_->read(from);
}

bool KeptFolder::mend_the_name(bool is_job_running) {
  const std::optional<std::string> token = folder_.read("token");
  if (token && naming_files_.try_emplace("token", *token).first->second != *token) return false;
  std::vector<std::string> lost;
  // A folder that has `size` counts as whole, so that is last.
  for (const char* const name : {"secret", "token", "id", "started", "size"}) {
    if (naming_files_.contains(name)) {
      if (!folder_.has(name)) lost.emplace_back(name);
    } else if (const auto text = folder_.read(name)) {
      naming_files_[name] = *text;
    }
  }
  const bool is_due = std::exchange(was_nameless_, !lost.empty()) && !lost.empty();
  if (!is_due || !is_job_running || length_ == 0) return token.has_value();
  // It shows a reader how long the log is.
  const std::uint64_t last = length_ - 1;
  put_back(last, memory_->read(last).front());
  for (const std::string& name : lost) folder_.write_once(name, naming_files_[name]);
  return folder_.read("token") == naming_files_["token"];
}

bool KeptFolder::has(std::uint64_t index) const {
  return folder_.has(file_of_entry(index)) || folder_.has(file_of_volume(index / volume_size));
}

std::uint64_t KeptFolder::put_back(std::uint64_t index, const Entry& entry) {
  const std::uint64_t volume = index / volume_size;
  if (entry.indices() == 1 && (volume == 0 || volume >= unbound_)) {
    files_->offer(index, entry);
    return index + 1;
  }
  bind(volume);
  return (volume + 1) * volume_size;
}

void KeptFolder::bind(std::uint64_t volume) {
  if (folder_.has(file_of_volume(volume))) return;
  std::vector<Entry> entries;
  for (std::uint64_t index = volume * volume_size; index < (volume + 1) * volume_size;) {
    if (index >= length_) return;
    for (Entry& entry : memory_->read(index))
      index += entries.emplace_back(std::move(entry)).indices();
  }
  files_->bind(volume, pack_commits(std::move(entries)));
}

void KeptFolder::shorten(Clock::time_point deadline) {
  for (; (unbound_ + 2) * volume_size <= length_ && Clock::now() < deadline; ++unbound_) {
    bind(unbound_);
    bound_at_.push_back(Clock::now());
  }
  while (!bound_at_.empty() && Clock::now() - bound_at_.front() >= grace_ &&
         Clock::now() < deadline) {
    const std::uint64_t volume = unswept_ / volume_size;
    const std::uint64_t end = (volume + 1) * volume_size;
    bind(volume);  // The folder may have lost it since.
    // An earlier keeper has swept it.
    if (unswept_ % volume_size == 0 && !folder_.has(file_of_entry(end - 1))) unswept_ = end - 1;
    files_->sweep(unswept_);
    if (++unswept_ == end) bound_at_.pop_front();
  }
}

/// A backup lacks the newest entries, and a cleaner takes the oldest files, which may be any.
bool KeptFolder::finds_a_gap() {
  constexpr std::uint64_t entries_in_a_look = 16;
  if (length_ == 0) return false;
  for (auto left = std::min(length_.load(), entries_in_a_look); left > 0; --left) {
    inspected_ = (inspected_ + 1) % length_;
    if (!has(inspected_)) return true;
  }
  return !has(0) || !has(length_ - 1);
}

/// The log does not say which replacements were spares, which start their ranks in later stages.
void KeptFolder::mend_a_spares_mark() {
  for (const Entry& entry : memory_->read(scanned_)) {
    scanned_ += entry.indices();
    if (entry.kind != Entry::Kind::replace) continue;
    for (const wire::Member& member : entry.members) spares_marks_.try_emplace(member.rank);
  }
  if (spares_marks_.empty()) return;
  const auto next = spares_marks_.lower_bound(next_mark_);
  auto& [rank, mark] = next == spares_marks_.end() ? *spares_marks_.begin() : *next;
  next_mark_ = rank + 1;
  if (mark == Mark::missed) folder_.write_once(file_of_taken_rank(rank), "");
  if (folder_.has(file_of_taken_rank(rank))) {
    mark = Mark::seen;
  } else if (mark == Mark::seen) {
    mark = Mark::missed;  // The folder may be in the middle of its removal.
  }
}

bool KeptFolder::has_the_last_entry() {
  if (length_ == 0) return true;
  const std::vector<Entry> stored = files_->read(length_ - 1);
  return !stored.empty() && encode(stored.front()) == encode(memory_->read(length_ - 1).front());
}

bool KeptFolder::mend(bool is_job_running) {
  if (!mend_the_name(is_job_running)) return false;
  if (standing_ == Standing::in_doubt) return true;
  if (hides_a_gap_.exchange(false)) {
    next_ = 0;
    end_ = length_;
  }
  // It takes two looks, so that nothing is written to a folder in the middle of its removal.
  if (next_ == end_ && finds_a_gap()) {
    next_ = 0;
    end_ = length_;
    return false;
  }
  // The keeper serves nobody meanwhile.
  for (const auto end = Clock::now() + 100ms; next_ < end_ && Clock::now() < end;) {
    for (const Entry& entry : memory_->read(next_)) {
      if (next_ == end_ || Clock::now() >= end) break;
      next_ = std::min(put_back(next_, entry), end_);
      if (next_ % volume_size == 0) break;
    }
  }
  if (next_ == end_) shorten(Clock::now() + 20ms);
  if (is_job_running) mend_a_spares_mark();
  return true;
}

void KeptFolder::offer(std::uint64_t index, const Entry& entry) {
  const std::uint64_t length = length_;
  if (index < length) return;
  // This entry would hide the gap from `mend`.
  const bool follows_a_gap = length > 0 && !has(length - 1);
  if (follows_a_gap) hides_a_gap_ = true;
  if (!follows_a_gap || standing_ == Standing::only_copy) return files_->offer(index, entry);
  memory_->offer(index, entry);
  length_ = index + entry.indices();
}

}  // namespace landfall::membership
