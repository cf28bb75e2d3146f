#include "protocol/base/ledger.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

#include "memory/streaming.hpp"
#include "protocol/base/forwarder.hpp"
#include "protocol/base/resumer.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall::protocol {

namespace {

using Kind = Operation::Kind;

constexpr int max_drains_at_once = 256;
constexpr long max_log_jobs = 2048;

bool has_any_before(const auto& oldest_first, const Operation& drain) {
  return !oldest_first.empty() && oldest_first.front().order < drain.order;
}

CauseRef failure_of(const Operation& operation, const Cause& cause) {
  return make_cause(cause.code, fmt::format("{} failed: {}", operation.describe(), cause.text));
}

bool must_be_heard(const Operation& operation) {
  if (operation.kind != Kind::receive) return operation.kind == Kind::send;
  if (operation.is_in_collective()) return false;  // The collective has a hold.
  return is_more_than_an_ended_wait(operation.failure->code, operation.channel);
}

bool is_transfer(Kind kind) { return kind == Kind::send || kind == Kind::receive; }

/// Whether a cancel that names the operation, even one that comes too late, excuses its failure. A
/// program that cancels a spare receive cannot help it if the source has left a moment before.
bool is_excusable(const Operation& operation) {
  return operation.failure->code == ErrorCode::cancelled || !must_be_heard(operation);
}

/// Whether the program learns of the operation's failure from its callback, once that runs.
bool has_listener(const Operation& operation) {
  if (!operation.callback || operation.callback.target<Disowned>() != nullptr) return false;
  if (!operation.by_age.is_linked() || operation.is_in_collective()) return true;
  if (const auto awaited = Resumer::state_of(operation.callback)) return !awaited->is_dropped();
  return !Forwarder::may_be_in(operation.callback, operation.newest_forwarder);
}

/// The first operations of all pages together, given each page's in that order.
std::vector<const Operation*> first_of(const auto& pages, std::size_t most, auto goes_before,
                                       auto operations_of) {
  std::vector<const Operation*> found;
  for (const auto& page : pages) {
    auto [next, end] = operations_of(page);
    for (std::size_t n = 0; n < most && next != end; ++n) found.push_back(&*next++);
  }
  std::ranges::stable_sort(found, goes_before, &Operation::order);
  found.resize(std::min(found.size(), most));
  return found;
}

bool is_dropped(const Hold& hold) { return hold.awaited && hold.awaited->is_dropped(); }

}  // namespace

[[gnu::noinline]] void Ledger::Page::switch_to(ChannelId channel) {
  if (!by_channel) by_channel = std::make_unique<Table<OnChannel>>();
  if (last_used != nullptr && last_used->operations.empty()) by_channel->erase(*last_used);
  last_used = &by_channel->find_or_add({.channel = channel});
}

Operation* Ledger::find(std::uint64_t id) const {
  const auto offset = reinterpret_cast<std::uintptr_t>(Operation::claimant_of(id)) -
                      reinterpret_cast<std::uintptr_t>(pages_.get());
  if (offset >= page_count_ * sizeof(Page)) return nullptr;
  if (shards_.are_lent()) {
    const auto page = static_cast<unsigned>(offset / sizeof(Page));
    if (page == shards_.slices() || !shards_.may_touch_slice(page)) return nullptr;
  }
  return Operation::find(id);
}

void Ledger::lend_shards() {
  turn_.for_each([this](Turn& turn) { turn.opened = turn_.of_node().opened; });
  undrained_pages_ = std::ranges::count_if(pages(), [this](const Page& page) {
    return !drains_.empty() && has_any_before(page.pending, *drains_.front());
  });
}

/// Only a shard whose turn was cut short has completions left.
void Ledger::recall_shards() {
  Turn& own = turn_.of_node();
  turn_.for_each([&own, lent_at = own.opened](Turn& turn) {
    own.opened += turn.opened - lent_at;
    own.last_ready_at = std::max(own.last_ready_at, turn.last_ready_at);
    own.ready.append(std::move(turn.ready));
    own.inner.append(std::move(turn.inner));
    std::ranges::copy(turn.at_once, std::back_inserter(own.at_once));
    std::ranges::copy(turn.unstamped, std::back_inserter(own.unstamped));
    std::ranges::move(turn.urgent, std::back_inserter(own.urgent));
    turn.at_once.clear();
    turn.unstamped.clear();
    turn.urgent.clear();
  });
}

std::uint64_t Ledger::open_count() const {
  std::uint64_t count = 0;
  for (const Page& page : pages()) count += page.open_count;
  return count;
}

std::vector<const Operation*> Ledger::oldest_pending(std::size_t most) const {
  return first_of(pages(), most, std::less{}, [](const Page& page) {
    return std::pair(page.pending.begin(), page.pending.end());
  });
}

std::vector<const Operation*> Ledger::newest_pending(std::size_t most) const {
  return first_of(pages(), most, std::greater{}, [](const Page& page) {
    return std::pair(page.pending.rbegin(), page.pending.rend());
  });
}

bool Ledger::is_any_pending(absl::FunctionRef<bool(const Operation&)> is_wanted) const {
  return std::ranges::any_of(
      pages(), [&](const Page& page) { return std::ranges::any_of(page.pending, is_wanted); });
}

bool Ledger::has_untaken_on(ChannelId channel) {
  return std::ranges::any_of(
      pages(), [=](Page& page) { return !page.use_channel(channel).operations.empty(); });
}

bool Ledger::is_any_on(ChannelId channel, absl::FunctionRef<bool(const Operation&)> is_wanted) {
  return std::ranges::any_of(pages(), [&](Page& page) {
    return std::ranges::any_of(page.use_channel(channel).operations, is_wanted);
  });
}

Operation* Ledger::take_next_on(ChannelId channel) {
  Operation* oldest = nullptr;
  for (Page& page : pages()) {
    if (page.open_count == 0) continue;
    auto& operations = page.use_channel(channel).operations;
    if (!operations.empty() && (oldest == nullptr || operations.front().order < oldest->order))
      oldest = &operations.front();
  }
  if (oldest != nullptr) oldest->by_channel.unlink();
  return oldest;
}

const Operation* Ledger::take_next_posted_by(Time time) {
  for (Page& page : pages()) {
    if (page.not_taken != page.pending.end() && page.not_taken->posted_at <= time)
      return &*page.not_taken++;
  }
  return nullptr;
}

void Ledger::open(Operation& operation) {
  const bool is_for_a_peer = is_transfer(operation.kind) && operation.names_one_peer();
  operation.page = is_for_a_peer ? shards_.slice_of(operation.peer()) : page_count_ - 1;
  assert(is_for_a_peer ? shards_.may_touch(operation.peer()) : !shards_.are_lent());
  Page& page = pages_[operation.page];
  operation.set_claimant(&page);
  operation.order = ++turn_->opened;
  ++page.open_count;
  if (operation.kind != Kind::drain && operation.kind != Kind::readmit) {
    page.use_channel(operation.channel).operations.push_back(operation);
  }
  if (operation.revoke_on_close) {
    const Shards::Guard guard(shards_);
    ++to_revoke_on_close_[operation.channel];
  }
  if (operation.unannounced || operation.is_hidden() || operation.kind == Kind::standing ||
      operation.kind == Kind::readmit) {
    return;
  }
  if (operation.kind != Kind::drain) {
    page.pending.push_back(operation);
    if (page.not_taken == page.pending.end()) --page.not_taken;
    return;
  }
  operation.failure = unreported_ ? unreported_ : unreported_in_view_;
  unreported_ = unreported_in_view_ = nullptr;
  drains_.push_back(&operation);
  if (drains_.size() == 1) complete_drains();
}

void Ledger::complete(Operation& operation) {
  const Shards::Guard guard(
      shards_, operation.failure || operation.revoke_on_close || is_on_the_common_page(operation));
  if (operation.failure) note_failure(operation);
  const AgeList& pending = pages_[operation.page].pending;
  const bool held_a_drain = !drains_.empty() && has_any_before(pending, *drains_.front());
  queue(operation);
  if (held_a_drain && !has_any_before(pending, *drains_.front())) note_page_drained();
}

void Ledger::note_page_drained() {
  if (!shards_.are_lent()) return complete_drains();
  const Shards::Guard guard(shards_);
  if (--undrained_pages_ == 0) shards_.call_node();
}

void Ledger::note_failure(Operation& operation) {
  const std::uint64_t view = view_of(operation.channel);
  if (operation.is_hidden() || (view != 0 && view < present_view_)) return;
  const bool is_cancelled = operation.failure->code == ErrorCode::cancelled;
  if (has_listener(operation)) {
    const auto awaited = Resumer::state_of(operation.callback);
    if (awaited && operation.by_age.is_linked() && (is_reporting_ || is_cancelled)) {
      awaited->keep(keep_failure_of(operation));
    } else if (is_reporting_) {
      operation.untold = untold_of(operation);
    } else if (operation.kind == Kind::send) {
      note_unheard(operation, *operation.failure);
    }
    return;
  }
  if (!operation.by_age.is_linked()) return;
  if (!is_cancelled || !operation.callback) {
    if (CauseRef& error = error_of_drain_after(operation.order, view != 0); !error)
      error = failure_of(operation, *operation.failure);
  }
  if (!is_excusable(operation) || (!operation.callback && operation.kind == Kind::send))
    return note_unheard(operation, *operation.failure);
  if (Function<void()> leave = keep_failure_of(operation)) leave();
}

Untold Ledger::untold_of(const Operation& operation) const {
  const bool is_cancelled = operation.failure->code == ErrorCode::cancelled;
  // Whoever cancels an operation and then walks away has no question left.
  if (is_cancelled && operation.is_named_in_cancel) return {};
  if (!is_transfer(operation.kind)) return {};
  if (operation.failure->code == ErrorCode::peer_left && !must_be_heard(operation) &&
      !operation.is_in_collective() && view_of(operation.channel) == 0)
    return {unheard_, operation.is_named_in_cancel ? nullptr : operation.failure, operation.id};
  return {unheard_, must_be_heard(operation) ? operation.failure : nullptr,
          is_cancelled ? operation.id : 0};
}

Function<void()> Ledger::keep_failure_of(const Operation& operation) const {
  const CauseRef cause = failure_of(operation, *operation.failure);
  if (is_excusable(operation) && operation.is_named_in_cancel) return {};
  Untold untold(unheard_, must_be_heard(operation) ? cause : nullptr,
                is_excusable(operation) ? operation.id : 0);
  return std::move(untold).keep(
      cause, {.tally = {1, cause, operation.kind == Kind::receive ? 1U : 0U},
              .view = view_of(operation.channel),
              .first_drain = drains_completed_ + drains_before(operation.order)});
}

void Ledger::refuse(Operation& operation) {
  open(operation);
  if (gaps_ != nullptr) gaps_->note_refused(operation);
  complete(operation);
}

void Ledger::complete_early(Operation& operation, CauseRef failure) {
  Operation& report = *Operation::allocate_beyond_limit(operation.kind);
  report.order = operation.order;
  report.channel = operation.channel;
  report.tag = operation.tag;
  report.sources = operation.sources;
  report.header = operation.header;
  report.label = operation.label;
  report.callback = std::exchange(operation.callback, {});
  report.newest_forwarder = operation.newest_forwarder;
  report.revoke_on_close = std::exchange(operation.revoke_on_close, false);
  report.on_completion = operation.on_completion;
  report.failure = std::move(failure);
  report.page = operation.page;
  Page& page = pages_[operation.page];
  if (page.not_taken != page.pending.end() && &*page.not_taken == &operation) ++page.not_taken;
  report.by_age.swap_nodes(operation.by_age);
  operation.is_inner = true;
  ++page.open_count;
  complete(report);
}

void Ledger::excuse_views_before(std::uint64_t view) {
  present_view_ = view;
  unreported_in_view_ = nullptr;
  unheard_->excuse_views_before(view);
}

void Ledger::open(Hold& hold) {
  hold.order = ++turn_->opened;
  if (!hold.holds_drains) return holds_beside_drains_.push_back(hold);
  (hold.borrows_buffer ? holds_with_buffers_ : holds_).push_back(hold);
}

void Ledger::complete(Hold& hold, const CauseRef& unheard) {
  hold.by_age.unlink();
  if (!unheard || hold.is_reported) return;
  unheard_->add(drains_completed_ + drains_before(hold.order), view_of(hold.channel),
                [&] { return unheard; });
}

void Ledger::note_refusal(const CauseRef& cause, Kind kind) {
  if (!unreported_) unreported_ = cause;
  if (is_transfer(kind))
    unheard_->add(
        drains_completed_ + drains_.size(), 0, [&] { return cause; }, kind == Kind::receive);
}

void Ledger::note_unheard(const Operation& transfer, const Cause& cause) {
  unheard_->add(
      drains_completed_ + drains_before(transfer.order), view_of(transfer.channel),
      [&] { return failure_of(transfer, cause); }, transfer.kind == Kind::receive);
}

void Ledger::give_up_transfers() {
  const Cause exited{ErrorCode::closed, "the process exited while it was pending"};
  for (const Operation* const each : oldest_pending(SIZE_MAX)) {
    const Operation& operation = *each;
    const bool has_succeeded = operation.stage == Operation::Stage::decided && !operation.failure;
    if (!has_succeeded && (operation.kind == Kind::send || !has_listener(operation)))
      note_unheard(operation, exited);
  }
}

void Ledger::note_alarms() {
  const auto note = [this](Hold& hold) {
    if (hold.alarm == nullptr || !*hold.alarm || (hold.awaited && !is_dropped(hold)) ||
        drains_before(hold.order) < drains_.size() || std::exchange(hold.is_reported, true))
      return;
    unheard_->add(UnheardFailures::next_drain, view_of(hold.channel), [&] {
      return make_cause(
          ErrorCode::closed,
          fmt::format(
              "a collective, commit or save on channel {} had not succeeded when the node closed",
              hold.channel));
    });
  };
  std::ranges::for_each(holds_with_buffers_, note);
  std::ranges::for_each(holds_beside_drains_, note);
}

void Ledger::give_up_work() {
  const auto give_up = [this](const Hold& hold) {
    if (hold.is_reported) return;
    unheard_->add(UnheardFailures::next_drain, view_of(hold.channel), [] {
      return make_cause(ErrorCode::closed,
                        "the process exited while a collective or a save was pending");
    });
  };
  std::ranges::for_each(holds_with_buffers_, give_up);
  std::ranges::for_each(holds_beside_drains_, give_up);
}

std::size_t Ledger::drains_before(std::uint64_t order) const {
  return std::ranges::upper_bound(drains_, order, {}, &Operation::order) - drains_.begin();
}

CauseRef& Ledger::error_of_drain_after(std::uint64_t order, bool is_in_a_view) {
  const std::size_t place = drains_before(order);
  if (place < drains_.size()) return drains_[place]->failure;
  return is_in_a_view ? unreported_in_view_ : unreported_;
}

void Ledger::discard(Operation& operation) {
  assert(operation.unannounced);
  close(operation);
  operation.recycle();
}

void Ledger::close(Operation& operation) {
  assert(operation.stage != Operation::Stage::completed && !operation.with_movers);
  operation.stage = Operation::Stage::completed;
  operation.set_claimant(nullptr);
  Page& page = pages_[operation.page];
  --page.open_count;
  if (page.not_taken != page.pending.end() && &*page.not_taken == &operation) ++page.not_taken;
  operation.by_age.unlink();
  page.use_channel(operation.channel);
  operation.by_channel.unlink();
  operation.by_peer.unlink();
  operation.by_tag.unlink();
  if (operation.revoke_on_close && --to_revoke_on_close_[operation.channel] == 0) {
    to_revoke_on_close_.erase(operation.channel);
  }
}

void Ledger::queue(Operation& operation) {
  close(operation);
  if (operation.failure && operation.delivery == Delivery::delivered) {
    operation.delivery = Delivery::not_delivered;
  }
  operation.action = operation.on_completion;
  Turn& turn = *turn_;
  (operation.is_inner ? turn.inner : turn.ready).push(&operation);
  if (operation.is_urgent) turn.urgent.push_back(std::move(operation.urgent));
  if (operation.at_once && !operation.failure) turn.at_once.push_back(&operation);
  if (!operation.is_inner || observer() != nullptr) turn.unstamped.push_back(&operation);
}

bool Ledger::has_due_drains() const {
  const auto holds_it = [this](const Page& page) {
    return has_any_before(page.pending, *drains_.front());
  };
  if (drains_.empty() || std::ranges::any_of(pages(), holds_it)) return false;
  if (has_any_before(holds_with_buffers_, *drains_.front())) return false;
  for (const Hold& hold : holds_beside_drains_) {
    if (hold.order < drains_.front()->order && is_dropped(hold)) return false;
  }
  // A post that was made under a hold may still be pending, and its callback must be queued first.
  return !has_any_before(holds_, *drains_.front()) ||
         (holds_end_ && !is_any_pending([](const Operation&) { return true; }));
}

void Ledger::complete_drains() {
  for (int n = 0; n < max_drains_at_once && has_due_drains(); ++n) {
    Operation& drain = *drains_.front();
    drains_.pop_front();
    if (!drain.failure && has_any_before(holds_, drain)) drain.failure = holds_end_;
    const bool is_fatal = is_reporting_ && unheard_->report_by(drains_completed_, drain.failure);
    if (is_reporting_ && drain.failure) {
      Untold untold(unheard_, is_fatal ? drain.failure : nullptr);
      if (const auto awaited = Resumer::state_of(drain.callback)) {
        awaited->keep(std::move(untold).keep(drain.failure, {{is_fatal ? 1U : 0U, drain.failure}}));
      } else {
        drain.untold = std::move(untold);
      }
    }
    ++drains_completed_;
    queue(drain);
  }
}

std::vector<ChannelId> Ledger::channels_to_revoke_on_close() const {
  std::vector<ChannelId> channels;
  channels.reserve(to_revoke_on_close_.size());
  for (const auto& [channel, count] : to_revoke_on_close_) channels.push_back(channel);
  return channels;
}

void Ledger::add_log_job(absl::FunctionRef<Function<void()>(std::uint64_t dropped)> make) {
  const Shards::Guard guard(shards_);
  if (log_jobs_.use_count() > max_log_jobs) {
    ++dropped_log_jobs_;
    return;
  }
  add_job([counted = log_jobs_, write = make(std::exchange(dropped_log_jobs_, 0))]() mutable {
    write();
  });
}

void Ledger::stamp(Time now) {
  Turn& turn = *turn_;
  if (observer() != nullptr) {
    const Shards::Guard guard(shards_);
    if (observer() != nullptr) observer()->note_completions(turn.unstamped);
  }
  turn.last_ready_at = now;
  for (Operation* operation : turn.unstamped) operation->ready_at = now;
  turn.unstamped.clear();
}

void Ledger::deliver(EngineHost& host) {
  memory::finish_streaming();
  Turn& turn = *turn_;
  if (!is_reporting_ || (turn.inner.empty() && turn.ready.empty())) return;
  if (!turn.unstamped.empty()) stamp(host.clocks().application);
  if (!turn.inner.empty() || !turn.at_once.empty()) {
    turn.is_calling_back = shards_.are_lent();
    if (turn.is_calling_back) shards_.callback_mutex().lock();
    Batch(std::move(turn.inner)).run_all();
    run_jobs_at_once(turn, host);
    if (std::exchange(turn.is_calling_back, false)) shards_.callback_mutex().unlock();
  }
  if (!turn.ready.empty()) host.deliver(std::move(turn.ready));
  for (const auto& place : turn.urgent) place->leave();
  turn.urgent.clear();
}

bool Ledger::abandon_delivery(EngineHost& host) {
  Turn& turn = *turn_;
  if (turn.is_in_a_job_at_once && !turn.ready.empty()) host.deliver(std::move(turn.ready));
  if (!turn.ready.empty()) return false;
  turn.at_once.clear();
  if (std::exchange(turn.is_calling_back, false)) shards_.callback_mutex().unlock();
  return true;
}

/// Whatever completed before one of them enters the ready queue first, which keeps each tag's
/// order.
void Ledger::run_jobs_at_once(Turn& turn, EngineHost& host) {
  for (Job* const job : turn.at_once) {
    Batch earlier;
    for (Job* next = turn.ready.pop(); next != job; next = turn.ready.pop()) earlier.push(next);
    if (!earlier.empty()) host.deliver(std::move(earlier));
    turn.is_in_a_job_at_once = true;
    job->run();
    turn.is_in_a_job_at_once = false;
  }
  turn.at_once.clear();
}

}  // namespace landfall::protocol
