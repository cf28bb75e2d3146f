#include "membership/kept_folder.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;

std::vector<Entry> KeptFolder::read(std::uint64_t from) {
  if (from < length_) return memory_->read(from);
  std::vector<Entry> entries = files_->read(from);
  if (from == length_) {
    for (const Entry& entry : entries) memory_->offer(length_++, entry);
  }
  return entries;
}

bool KeptFolder::mend() {
  const std::optional<std::string> token = folder_.read("token");
  if (!token_) token_ = token;
  if (!token || token != token_) return false;

  // A backup lacks the newest entries, and a cleaner takes the oldest. It takes two looks, so that
  // nothing is written to a folder in the middle of its removal.
  const bool is_short =
      length_ > 0 && !(folder_.has(file_of_entry(0)) && folder_.has(file_of_entry(length_ - 1)));
  if (is_short && next_ == end_) {
    next_ = 0;
    end_ = length_;
    return false;
  }
  // The keeper serves nobody meanwhile.
  for (const auto end = Clock::now() + 100ms; next_ < end_ && Clock::now() < end;) {
    for (const Entry& entry : memory_->read(next_)) {
      if (next_ == end_ || Clock::now() >= end) break;
      files_->offer(next_, entry);
      ++next_;
    }
  }
  return true;
}

void KeptFolder::offer(std::uint64_t index, const Entry& entry) {
  // This entry would hide the gap from `mend`.
  if (length_ > 0 && !folder_.has(file_of_entry(length_ - 1))) {
    next_ = 0;
    end_ = length_;
  }
  files_->offer(index, entry);
}

}  // namespace landfall::membership
