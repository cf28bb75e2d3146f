#include "launch/output/folder_copies.hpp"

#include <algorithm>

#include "launch/output/folder_copy.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using Kind = Message::Kind;
using enum FolderCopy::Errand;

/// With the supervisor's own host, which is usually one of them.
constexpr std::size_t most_deputies = 5;
/// One whose disk takes longer holds up no rank's output.
constexpr std::chrono::seconds time_for_a_piece{5};
constexpr unsigned pulses_between_notes = 10;
constexpr const char* output_page = "output";

bool covers(const OutputSizes& copy, const OutputSizes& sizes) {
  return std::ranges::all_of(sizes, [&](const auto& file) {
    return copy.contains(file.first) && copy.at(file.first) >= file.second;
  });
}

}  // namespace

FolderCopies::FolderCopies(Agents& agents, const Notebook& kept, std::function<bool()> has_joined,
                           std::function<void()> on_loss)
    : agents_(agents),
      has_joined_(std::move(has_joined)),
      folder_(agents.setup().job_dir),
      has_failed_(!is_own_folder(agents.setup())),
      term_(static_cast<std::uint32_t>(agents.term())),
      sizes_(has_failed_ ? OutputSizes{} : output_in(folder_)),
      on_loss_(std::move(on_loss)) {
  kept.get(output_page, noted_sizes_);
  if (has_failed_) folder_ = "/dev/null";  // No file of another job must be copied.
  agents_.observe(*this);
  thread_ = std::jthread(std::bind_front(&FolderCopies::run, this));
}

bool FolderCopies::Deputy::is_awaited() const {
  return !has_failed && busy_for <= time_for_a_piece;
}

void FolderCopies::remember(Notebook& notebook) const { notebook.put(output_page, noted_sizes_); }

void FolderCopies::wake() {
  has_work_ = true;
  woken_.notify_one();
}

void FolderCopies::after_copying(std::function<void()> then, bool is_final) {
  if (deputies_.empty()) choose_deputies();
  waiters_.push_back({std::move(then), is_final});
  wake();
}

void FolderCopies::send_status(int status) {
  for (const auto& [place, deputy] : deputies_) {
    if (!deputy.is_awaited() || !deputy.has_caught_up || place == agents_.setup().place) continue;
    agents_.send(place, {Kind::copy, conclude, 0, 0, static_cast<std::uint64_t>(status)});
  }
}

/// One stays when a host that comes before it returns, since that has yet to catch up.
void FolderCopies::choose_deputies() {
  // A job that fails before it has joined leaves no folder.
  if (!has_joined_()) return;
  std::vector<Place> order;
  for (Place place = 0; place < agents_.places(); ++place) {
    if (agents_.is_heard(place)) order.push_back(place);
  }
  std::ranges::sort(order, comes_before);
  order.resize(std::min(order.size(), most_deputies));
  for (const Place place : order) deputies_.try_emplace(place);
}

void FolderCopies::run(const std::stop_token& stop) {
  for (std::unique_lock lock(agents_.mutex());
       woken_.wait(lock, stop, [this] { return has_work_; });) {
    has_work_ = false;
    keep_fetched(lock);
    measure(lock);
    std::vector<Place> places;
    places.reserve(deputies_.size());
    for (const auto& [place, deputy] : deputies_) places.push_back(place);
    for (const Place place : places) send_piece(place, lock);
    look_for_losses();
    for (; !waiters_.empty() && is_served(waiters_.front()); waiters_.pop_front())
      waiters_.front().then();
  }
}

void FolderCopies::measure(std::unique_lock<std::mutex>& lock) {
  const std::size_t earlier = waiters_.size();
  lock.unlock();
  OutputSizes own{{{term_, 0}, 0}, {{term_, 1}, 0}};
  for (auto& [file, size] : own) size = size_of(folder_ / file.name());
  lock.lock();
  for (const auto& [file, size] : own) sizes_[file] = size;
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
    has_failed_ |= size.value_or(0) <= piece.number;
    if (size) sizes_[{piece.process, piece.stream}] = *size;
  }
}

std::optional<OutputFile> FolderCopies::wanted_from(const Deputy& deputy) const {
  for (const auto& each : deputy.sizes) {
    if (!has_failed_ && each.first.term < term_ && each.second > 0 && !covers(sizes_, {each}))
      return each.first;
  }
  return std::nullopt;
}

void FolderCopies::send_piece(Place place, std::unique_lock<std::mutex>& lock) {
  if (!deputies_.contains(place)) return;
  Deputy& deputy = deputies_.at(place);
  auto next =
      std::ranges::find_if(sizes_, [&](const auto& each) { return !covers(deputy.sizes, {each}); });
  if (deputy.has_failed || deputy.busy_for) return;
  if (const std::optional<OutputFile> file = wanted_from(deputy); file || !deputy.is_surveyed) {
    deputy.busy_for.emplace();
    if (!file) return agents_.send(place, {Kind::copy, survey});
    return agents_.send(place, {Kind::copy, fetch, file->term, file->stream, sizes_[*file]});
  }
  deputy.has_caught_up |= next == sizes_.end();
  if (next == sizes_.end() && deputy.is_owed_a_word) next = sizes_.begin();
  if (next == sizes_.end()) return;
  const auto [file, size] = *next;
  const std::uint64_t offset = std::min(deputy.sizes[file], size);
  deputy.is_owed_a_word = false;
  deputy.busy_for.emplace();
  lock.unlock();
  std::optional<std::string> bytes = read_piece(folder_ / file.name(), offset, size);
  lock.lock();
  if (bytes)
    agents_.send(place, {Kind::copy, store, file.term, file.stream, offset, std::move(*bytes)});
}

/// In the earlier terms' files.
bool FolderCopies::are_all_level() const {
  const OutputSizes earlier(sizes_.begin(), sizes_.lower_bound({term_, 0}));
  return std::ranges::all_of(deputies_, [&](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_awaited() ||
           (deputy.has_caught_up && !wanted_from(deputy) && covers(deputy.sizes, earlier));
  });
}

/// It gives the agents time to come, unless the job ends first.
void FolderCopies::look_for_losses() {
  if (!on_loss_ || has_failed_) return;
  const bool is_time =
      pulses_ * pulse_period > longest_lull || std::ranges::any_of(waiters_, &Waiter::is_final);
  if (!is_time || !are_all_level()) return;
  const std::function<void()> on_loss = std::exchange(on_loss_, {});
  if (!covers(sizes_, noted_sizes_)) on_loss();
  noted_sizes_ = sizes_;
}

bool FolderCopies::is_served(const Waiter& waiter) const {
  if (!waiter.sizes || (waiter.is_final && !are_all_level())) return false;
  return std::ranges::all_of(deputies_, [&](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_awaited() || !deputy.has_caught_up || covers(deputy.sizes, *waiter.sizes);
  });
}

void FolderCopies::on_message(Place place, const Message& message) {
  if (message.kind != Kind::copied || !deputies_.contains(place)) return;
  Deputy& deputy = deputies_.at(place);
  deputy.has_failed |= message.number == FolderCopy::cannot_write;
  if (!deputy.has_failed) {
    if (message.rank == store) deputy.sizes[{message.process, message.stream}] = message.number;
    if (message.rank == fetch) fetched_.push_back(message);
    if (message.rank == survey) deputy.is_surveyed = wire::Decoder{message.text}.take(deputy.sizes);
  }
  deputy.busy_for.reset();
  wake();
}

void FolderCopies::on_tick(Clock::duration since_last) {
  const bool is_pulse = (since_pulse_ += since_last) >= pulse_period;
  if (is_pulse) since_pulse_ = {};
  if (is_pulse && pulses_++ % pulses_between_notes == 4) {
    if (!on_loss_) after_copying([this, sizes = sizes_] { noted_sizes_ = sizes; });
    // Its disk may have room again.
    std::erase_if(deputies_, [](const auto& each) { return each.second.has_failed; });
  }
  std::erase_if(deputies_, [this](const auto& each) { return !agents_.is_heard(each.first); });
  if (is_pulse || deputies_.size() < most_deputies) choose_deputies();
  for (auto& [place, deputy] : deputies_) {
    deputy.is_owed_a_word |= is_pulse;
    if (deputy.busy_for) *deputy.busy_for += since_last;
  }
  wake();
}

}  // namespace landfall::launch
