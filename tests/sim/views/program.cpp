#include "tests/sim/views/program.hpp"

#include <fmt/ranges.h>

#include "protocol/base/view_channels.hpp"
#include "protocol/health/health.hpp"

namespace landfall::sim {
namespace {

using protocol::Engine;
using protocol::Operation;

constexpr Duration round_period = 300ms;
constexpr Duration look_period = 50ms;

std::vector<Rank> members_of(const membership::ViewStart& view) {
  std::vector<Rank> members;
  for (const wire::Member& place : view.places) {
    if (!place.is_vacancy()) members.push_back(place.rank);
  }
  return members;
}

}  // namespace

Program::Program(Stage& stage, Station& station, const protocol::Config& config,
                 const membership::Job& job, KeeperHost& keeper, Witness& witness,
                 Duration longest_task)
    : world_(stage.world),
      network_(stage.network),
      keeper_(keeper),
      witness_(witness),
      longest_task_(longest_task),
      self_(job.roster()[config.rank]),
      size_(job.size()),
      process_(stage.network, station, asking_this(config), job.roster()),
      follower_(self_, membership::decode(job.transcript().bytes_from(0, SIZE_MAX), "")) {
  process_.post([](Engine& engine) { engine.views().start([] {}); });
  later(0s, [this] { take_stock(); });
  later(0s, [this] { chat(); });
}

protocol::Config Program::asking_this(protocol::Config config) {
  config.ask_keeper = [this] { next_call_ = {}; };
  return config;
}

void Program::later(Duration delay, Function<void()> action) {
  world_.after(delay, [this, action = std::move(action)]() mutable {
    process_.when_awake([this, action = std::move(action)]() mutable {
      if (is_running_) action();
    });
  });
}

void Program::close() {
  is_running_ = false;
  process_.post([](Engine& engine) { engine.sessions().begin_closing(); });
}

/// It closes, out of sight, to give its memory back.
void Program::crash(Station::State state) {
  if (!process_.has_ended()) network_.end(process_.station(), state);
  close();
  process_.set_paused(false);
}

void Program::take_stock() {
  process_.post([this](Engine& engine) {
    if (!is_running_) return;
    if (engine.sessions().end_cause()) {
      world_.trace("{} hears that it is retired", process_.station().name);
      was_retired_ = true;
      return close();
    }
    wire::ViewReport report = follower_.blank_report();
    report.commit = commit_;
    engine.views().take_stock(follower_.job().places(), may_regroup_, report);
    if (follower_.take_urge() || is_asking_ || commit_ || report.is_over ||
        world_.now() >= next_call_) {
      later(world_.random.spread(100us, 20ms), [this, report] { call_keeper(report); });
    } else {
      later(look_period, [this] { take_stock(); });
    }
  });
}

void Program::call_keeper(const wire::ViewReport& report) {
  const Time now = world_.now();
  next_call_ = now + membership::report_period;
  if (now < std::max(keeper_.paused_until, keeper_.cut_until[self_.rank]))
    return later(1s, [this] { take_stock(); });
  if (std::exchange(reported_, report) != report) {
    world_.trace("{} reports: view {}, over {}, ready {}, unreachable [{}], round {}",
                 process_.station().name, report.view, report.is_over, report.is_ready,
                 fmt::join(report.unreachable.ranks(), " "), report.answered_round);
  }
  if (world_.random.one_in(keeper_.loss_odds)) return later(look_period, [this] { take_stock(); });
  const membership::Reply answer = keeper_.desk->answer(follower_.call_with(report), now);
  if (world_.random.one_in(keeper_.loss_odds)) return later(look_period, [this] { take_stock(); });
  later(world_.random.spread(100us, 20ms), [this, answer, now] {
    take_answer(answer, now);
    later(look_period, [this] { take_stock(); });
  });
}

void Program::take_answer(const membership::Reply& answer, Time asked_at) {
  if (follower_.take(answer) >= membership::Follower::Answer::behind) return;
  if (const auto age = follower_.age_of_majority()) {
    process_.post([since = asked_at - *age](Engine& engine) {
      engine.host().tell_health(
          [since](protocol::Health& health) { health.note_keepers_word(since); }, false);
    });
  }
  process_.post([places = follower_.places_to_act_on(world_.now()), ended = follower_.ended_view(),
                 round = follower_.word().round](Engine& engine) {
    engine.views().follow_log(places);
    engine.views().end_up_to(ended, "the keeper says so");
    engine.views().follow_round(round);
  });
  if (commit_) {
    using Fate = membership::Follower::Fate;
    if (const Fate fate = follower_.fate_of(*commit_); fate != Fate::open) {
      witness_.note_commit(commit_->view, commit_->number, fate == Fate::entered);
      commit_.reset();
    }
  }
  may_regroup_ = is_asking_;
  const membership::ViewStart* const next = is_asking_ ? follower_.take_new_view() : nullptr;
  if (next == nullptr) return;
  is_asking_ = may_regroup_ = false;
  process_.post([this, view = *next](Engine& engine) {
    engine.views().enter(view.number, view.places);
    engine.ledger().add_job([this, view] {
      if (!is_running_) return;
      view_ = view;
      view_began_ = world_.now();
      world_.trace("{} has view {}: {}", process_.station().name, view.number,
                   fmt::join(members_of(view), " "));
      witness_.note_view(self_, view);
      begin_round(1);
    });
  });
}

/// It hears from the member before it, and tells the one after it.
void Program::begin_round(std::uint64_t round) {
  const std::vector<Rank> members = members_of(view_);
  const auto next = std::ranges::upper_bound(members, self_.rank);
  const std::uint64_t view = view_.number;
  send(view, next == members.end() ? members.front() : *next, round);
  receive(view, Sources::any(), round, [=, this](bool has_succeeded) {
    if (!has_succeeded) return ask_after_a_task(view);
    progressed_at_ = world_.now();
    if (self_.rank == members.front() && !commit_ && !is_asking_ && round % 3 == 0)
      commit_ = {view, round};
    later(round_period, [=, this] {
      if (view_.number == view) begin_round(round + 1);
    });
  });
}

bool Program::only_receives() const {
  return pending_sends_ == 0 && !commit_ && !is_asking_ && !reported_.is_over;
}

void Program::ask_if_its_source_has_closed() {
  const std::vector<Rank> members = members_of(view_);
  const auto own = std::ranges::find(members, self_.rank);
  const Rank source = own == members.begin() ? members.back() : *std::prev(own);
  process_.post([this, source](Engine& engine) { is_asking_ |= engine.peer(source).has_left; });
}

void Program::ask_after_a_task(std::uint64_t failed_view) {
  later(world_.random.between(0s, longest_task_),
        [=, this] { is_asking_ = is_asking_ || follower_.taken_view() == failed_view; });
}

/// Messages outside any view, of which many arrive long before their receives.
void Program::chat() {
  send(0, world_.random.below(size_), 0);
  if (world_.random.one_in(2)) receive(0, Rank(world_.random.below(size_)), 0, [](bool) {});
  later(world_.random.between(0s, 1s), [this] { chat(); });
}

Operation& Program::make_operation(Operation::Kind kind, std::uint64_t view, const Sources& peers,
                                   Tag tag, Stamp& stamp) {
  Operation& operation = *Operation::allocate(kind);
  operation.channel = view == 0 ? 0 : protocol::first_channel_of_view(view);
  operation.sources = peers;
  operation.tag = tag;
  operation.pieces.push_back(wire::writable_bytes_of(stamp));
  operation.capacity = sizeof stamp;
  return operation;
}

void Program::send(std::uint64_t view, Rank to, Tag tag) {
  auto stamp = std::make_unique<Stamp>(Stamp{self_, view});
  Operation& send = make_operation(Operation::Kind::send, view, to, tag, *stamp);
  send.size = sizeof(Stamp);
  if (view != 0) ++pending_sends_;
  send.callback = [this, view, stamp = std::move(stamp)](const Completion& done) {
    if (view != 0) --pending_sends_;
    if (!done.ok() && view != 0) ask_after_a_task(view);
  };
  process_.post(send);
}

void Program::receive(std::uint64_t view, const Sources& from, Tag tag, Function<void(bool)> then) {
  auto stamp = std::make_unique<Stamp>();
  Operation& receive = make_operation(Operation::Kind::receive, view, from, tag, *stamp);
  receive.callback = [this, view, stamp = std::move(stamp),
                      then = std::move(then)](const Completion& done) mutable {
    if (!is_running_) return;
    if (done.ok()) witness_.note_message(view_, view, *stamp);
    if (done.ok() && stamp->sender.life != self_.life) received_at_ = world_.now();
    if (!done.ok() && view != 0)
      world_.trace("{}: {}", process_.station().name, done.error.message);
    then(done.ok());
  };
  process_.post(receive);
}

}  // namespace landfall::sim
