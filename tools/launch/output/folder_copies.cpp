#include "launch/output/folder_copies.hpp"

#include <algorithm>

#include "launch/output/folder_copy.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using Kind = Message::Kind;
using enum FolderCopy::Errand;

/// A deputy's disk may have room again by then.
constexpr unsigned pulses_between_tries = 10;
/// No rank's window is smaller, so none waits while this much is unconfirmed.
constexpr std::uint64_t most_bytes_without_deputies = 2 << 10;
constexpr const char* output_page = "output";

OutputNote note_in(const Notebook& kept) {
  OutputNote note;
  kept.get(output_page, note);
  return note;
}

/// A folder that has been removed has nothing.
OutputSizes found_in(const fs::path& folder) try {
  return output_in(folder);
} catch (const Exception&) {
  return {};
}

}  // namespace

FolderCopies::FolderCopies(Agents& agents, const Notebook& kept, std::function<bool()> has_joined,
                           std::function<void(const std::string&)> say)
    : agents_(agents),
      has_joined_(std::move(has_joined)),
      say_(std::move(say)),
      folder_(agents.setup().job_dir),
      term_(static_cast<std::uint32_t>(agents.term())),
      deputies_(agents.setup().place, term_, note_in(kept)) {
  deputies_.can_fetch = is_own_folder(agents.setup());
  if (deputies_.can_fetch) deputies_.own_sizes = found_in(folder_);
  if (!deputies_.can_fetch) folder_ = "/dev/null";  // No file of another job must be copied.
  // Any of them may have more than the note says.
  for (const Place place : deputies_.note().holders.ranks()) {
    if (needs_deputies() && agents_.is_present(place)) deputies_.all[place];
  }
  agents_.observe(*this);
  thread_ = std::jthread(std::bind_front(&FolderCopies::run, this));
}

void FolderCopies::remember(Notebook& notebook) const {
  notebook.put(output_page, deputies_.note());
}

void FolderCopies::wake() {
  has_work_ = true;
  woken_.notify_one();
}

void FolderCopies::after_copying(std::function<void()> then, Wait wait) {
  if (deputies_.all.empty()) choose_deputies();
  waiters_.push_back({std::move(then), wait});
  wake();
}

void FolderCopies::send_status(int status) {
  for (const auto& [place, deputy] : deputies_.all) {
    if (!has_joined_() || !deputies_.is_whole(deputy) || place == agents_.setup().place) continue;
    agents_.send(place, {Kind::copy, conclude, 0, 0, static_cast<std::uint64_t>(status)});
  }
}

bool FolderCopies::can_do_without(Place place) const {
  if (!deputies_.going.contains(place)) return false;  // Its heirs have yet to be chosen.
  const bool has_a_copy = place == agents_.setup().place || deputies_.all.contains(place);
  return !has_a_copy || !needs_deputies_ || deputies_.stays_safe();
}

void FolderCopies::set_draining(std::set<Place> places) {
  if (places == draining_) return;
  draining_ = std::move(places);
  choose_deputies();
}

/// A job that fails before it has joined should leave no folders, so the agents keep its first
/// lines. And the first in line should be chosen, and not the first to come.
bool FolderCopies::needs_deputies() {
  if (needs_deputies_) return true;
  std::uint64_t bytes = 0;
  for (const auto& [file, size] : deputies_.own_sizes) bytes += size;
  bool is_pressed = bytes > most_bytes_without_deputies;
  for (Place place = 0; is_pressed && place < agents_.places(); ++place)
    is_pressed = !agents_.is_awaited(place);
  // The join may wait for a restart, and that for a leaving agent's lines.
  return needs_deputies_ = is_pressed || (bytes > 0 && !leaving_.empty()) || has_joined_();
}

void FolderCopies::choose_deputies() {
  deputies_.going = draining_;
  deputies_.going.insert(told_to_end_.begin(), told_to_end_.end());
  if (!needs_deputies()) return;
  std::vector<Place> heard;
  for (Place place = 0; place < agents_.places(); ++place) {
    if (agents_.is_heard(place)) heard.push_back(place);
  }
  const bool is_seeking = deputies_.earlier() != Deputies::Earlier::found;
  for (const Place place : deputies_.note().holders.ranks()) {
    if (is_seeking && agents_.is_heard(place)) deputies_.all[place].is_heard = true;
  }
  const bool was_alone = deputies_.all.size() == deputies_.all.count(agents_.setup().place);
  deputies_.choose(std::move(heard));
  if (!was_alone || deputies_.all.size() > deputies_.all.count(agents_.setup().place)) return;
  // A silence proves nothing, so the output waits for a host that may only have a hiccup.
  for (Place place = 0; place < agents_.places(); ++place) {
    if (place == agents_.setup().place || !agents_.is_present(place) ||
        deputies_.going.contains(place))
      continue;
    deputies_.all[place];
    return;
  }
}

void FolderCopies::run(const std::stop_token& stop) {
  for (std::unique_lock lock(agents_.mutex());
       woken_.wait(lock, stop, [this] { return has_work_; });) {
    has_work_ = false;
    keep_fetched(lock);
    measure(lock);
    if (deputies_.all.empty()) choose_deputies();
    std::vector<Place> places;
    places.reserve(deputies_.all.size());
    for (const auto& [place, deputy] : deputies_.all) places.push_back(place);
    for (const Place place : places) send_errand(place, lock);
    serve_waiters();
    dismiss_leavers();
    warn();
  }
}

void FolderCopies::measure(std::unique_lock<std::mutex>& lock) {
  const std::size_t earlier = waiters_.size();
  const bool lists = std::exchange(must_list_files_, false) && deputies_.can_fetch;
  lock.unlock();
  OutputSizes all = lists ? found_in(folder_) : OutputSizes{};
  OutputSizes own{{{term_, 0}, 0}, {{term_, 1}, 0}};
  for (auto& [file, size] : own) {
    const Synced synced = sync_stream(file.stream == 0 ? stdout : stderr);
    size = synced.size;
    // What follows a cut is at the wrong offsets, and must not be taken for a copy.
    std::error_code ignored;
    if (synced.is_cut) fs::rename(folder_ / file.name(), folder_ / (file.name() + ".cut"), ignored);
  }
  lock.lock();
  if (lists) deputies_.own_sizes = std::move(all);
  for (const auto& [file, size] : own) deputies_.own_sizes[file] = size;
  for (std::size_t i = earlier; i > 0 && !waiters_[i - 1].sizes; --i) waiters_[i - 1].sizes = own;
}

void FolderCopies::keep_fetched(std::unique_lock<std::mutex>& lock) {
  for (const Message& piece : std::exchange(fetched_, {})) {
    lock.unlock();
    std::optional<std::uint64_t> size;
    try {
      size = write_piece(folder_, piece);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): there is no size then.
    }
    lock.lock();
    if (!size || *size == piece.number) deputies_.can_fetch = false;
    if (size) deputies_.own_sizes[{piece.process, piece.stream}] = *size;
  }
}

void FolderCopies::send_errand(Place place, std::unique_lock<std::mutex>& lock) {
  if (!deputies_.all.contains(place)) return;
  Deputies::Deputy& deputy = deputies_.all.at(place);
  if (!deputy.is_prompt() || deputy.busy_for) return;
  const auto errand = deputy.is_surveyed ? deputies_.next_errand(deputy) : std::nullopt;
  if (!errand && deputy.is_surveyed && !deputy.is_owed_a_word) return;
  Message message{Kind::copy, survey};
  if (errand) {
    const auto& [is_fetch, file, offset, bytes] = *errand;
    message = {Kind::copy, is_fetch ? fetch : store, file.term, file.stream,
               offset,     wire::pack(bytes)};
  }
  if (errand && !errand->is_fetch) {
    lock.unlock();
    std::optional<std::string> bytes =
        read_piece(folder_ / errand->file.name(), errand->offset, errand->offset + errand->bytes);
    lock.lock();
    must_list_files_ |= !bytes;
    if (!bytes || !deputies_.all.contains(place)) return;
    message.text = std::move(*bytes);
  }
  Deputies::Deputy& same = deputies_.all.at(place);
  same.busy_for.emplace();
  same.is_fetching = message.rank == fetch;
  same.is_owed_a_word = false;
  agents_.send(place, message);
}

void FolderCopies::serve_waiters() {
  const auto is_any = [this](auto holds) {
    return std::ranges::any_of(waiters_, holds, &Waiter::wait);
  };
  if (needs_deputies() || is_any([](Wait wait) { return wait != Wait::lines; }))
    deputies_.advance(is_any([](Wait wait) { return wait == Wait::failure; }));
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const auto& [then, wait, sizes] = waiters_.front();
    if (!sizes) return;
    // A file that has been cut since will never have that size again.
    OutputSizes wanted = *sizes;
    for (auto& [file, size] : wanted) size = std::min(size, size_in(deputies_.own_sizes, file));
    if (!covers(deputies_.confirmed(), wanted)) return;
    if (wait >= Wait::success && !deputies_.are_level()) return;
    if (wait == Wait::success && deputies_.earlier() == Deputies::Earlier::sought) return;
    if (wait != Wait::lines) deputies_.update_note();
    then();
  }
}

void FolderCopies::dismiss_leavers() {
  for (const Place place : leaving_) {
    if (deputies_.dismissed.contains(place)) continue;
    if (!can_do_without(place) && deputies_.may_one_stay()) continue;
    deputies_.dismissed.insert(place);
    agents_.send(place, {Kind::copy, dismiss});
  }
}

void FolderCopies::warn() {
  if (!has_failed() && is_any_lost() && !std::exchange(has_told_of_a_loss_, true))
    say_("some of the earlier output was only on hosts that are lost, or has been removed");
  if (deputies_.have_all_failed() && !std::exchange(has_told_of_one_copy_, true))
    say_("no other host can keep a copy of the output, which would be lost with this one");
}

void FolderCopies::on_arrival(Place place, const Hello&) {
  if (deputies_.all.contains(place)) deputies_.all[place] = {.is_heard = true};
  for (std::set<Place>* const each : {&told_to_end_, &leaving_, &deputies_.dismissed})
    each->erase(place);
  if (deputies_.all.size() < Deputies::usual_count) choose_deputies();
}

void FolderCopies::on_message(Place place, const Message& message) {
  if (message.kind == Kind::notice || message.kind == Kind::leaving) {
    told_to_end_.insert(place);
    if (message.kind == Kind::leaving) leaving_.insert(place);
    choose_deputies();
    return wake();
  }
  if (message.kind != Kind::copied || !deputies_.all.contains(place)) return;
  Deputies::Deputy& deputy = deputies_.all.at(place);
  deputy.has_failed |= message.number == FolderCopy::cannot_write;
  if (!deputy.has_failed && message.rank == fetch) fetched_.push_back(message);
  if (!deputy.has_failed && (message.rank == store || message.rank == survey)) {
    deputy.sizes = wire::unpack<OutputSizes>(message.text).value_or(OutputSizes{});
    deputy.is_surveyed = true;
  }
  deputy.end_errand();
  wake();
}

void FolderCopies::on_tick(Clock::duration since_last) {
  const bool is_pulse = (since_pulse_ += since_last) >= pulse_period;
  const bool is_retry = is_pulse && ++pulses_ % pulses_between_tries == 0;
  bool has_changed = std::erase_if(deputies_.all, [this](const auto& each) {
                       return !agents_.is_present(each.first);
                     }) > 0;
  for (auto& [place, deputy] : deputies_.all) {
    if (is_retry && deputy.has_failed) deputy = {};
    has_changed |=
        std::exchange(deputy.is_heard, agents_.is_heard(place)) != agents_.is_heard(place);
    deputy.is_owed_a_word |= is_pulse;
    if (deputy.busy_for && deputy.is_heard) *deputy.busy_for += since_last;
  }
  if (is_pulse || has_changed) choose_deputies();
  if (is_pulse) {
    since_pulse_ = {};
    must_list_files_ = true;
    deputies_.update_note();
  }
  wake();
}

}  // namespace landfall::launch
