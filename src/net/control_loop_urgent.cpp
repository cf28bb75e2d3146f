// Urgent channels on real threads. None of it exists until a channel is declared urgent.

#include <fmt/format.h>

#include <system_error>

#include "net/control_loop.hpp"
#include "net/progress_thread.hpp"
#include "net/urgent_readers.hpp"

namespace landfall::net {

using namespace std::chrono_literals;
using protocol::Engine;
using protocol::Operation;
using protocol::UrgentLane;

struct ControlLoop::Urgency final : protocol::UrgentHost {
  explicit Urgency(ControlLoop& its_loop)
      : loop(its_loop),
        readers(loop.network_, loop.queue_, loop.engine_.usher(), [this] { return cores(); }) {}

  /// The control thread has the process's, unless it is pinned.
  [[nodiscard]] std::vector<unsigned> cores() const {
    return loop.is_pinned_ ? loop.first_cores_ : os::allowed_cores(loop.crowding_.control_thread());
  }

  Clocks clocks() override { return loop.clocks(); }
  void call_engine() override {
    loop.mailbox_.end_pause();
    loop.mailbox_.post_notice(Job::from({}));
  }
  void hurry_engine(Rank peer) override { loop.hurry(peer); }

  ControlLoop& loop;
  UrgentReaders readers;
};

void ControlLoop::make_urgent(ChannelId channel) {
  bool is_left_to_the_engine = false;
  {
    const std::lock_guard lock(urgency_mutex_);
    if (!urgency_) {
      if (!may_start_readers_) return;
      auto urgency = std::make_unique<Urgency>(*this);
      // A background worker's threads would stay in the background for good.
      is_left_to_the_engine = !runs_as_promptly_as(nice_);
      if (!is_left_to_the_engine) urgency->readers.start();
      engine_.usher().make_lane(*urgency);
      urgency_ = {urgency.release(), [](Urgency* own) { delete own; }};
    }
  }
  if (is_left_to_the_engine)
    abort_on_exception([&] { post([this](Engine&) { start_urgent_readers(); }); });
  if (!is_urgent(channel))
    abort_on_exception([&] { declare_urgent(*engine_.usher().lane(), channel); });
}

void ControlLoop::declare_urgent(UrgentLane& lane, ChannelId channel) {
  lane.declare(channel);
  post([channel](Engine& engine) { engine.usher().review(channel); });
}

void ControlLoop::start_urgent_readers() try {
  const std::lock_guard lock(urgency_mutex_);
  urgency_->readers.start();
} catch (const std::system_error& error) {
  engine_.log(LogLevel::warning,
              fmt::format("urgent messages arrive no sooner than others, since their readers "
                          "cannot be started: {}",
                          error.what()));
}

void ControlLoop::stop_urgent_readers() {
  const std::lock_guard lock(urgency_mutex_);
  may_start_readers_ = false;
  if (urgency_) urgency_->readers.stop();
}

bool ControlLoop::is_urgent(ChannelId channel) {
  UrgentLane* const lane = engine_.usher().lane();
  return lane != nullptr && lane->is_urgent(channel);
}

void ControlLoop::post_urgent(UrgentLane& lane, Operation& operation) {
  const protocol::Time now = operation.posted_at = os::ElapsedClock::now();
  const bool is_send = operation.kind == Operation::Kind::send;
  const Rank peer = is_send ? operation.peer() : 0;
  if (operation.ends_in_a_turn() || is_own_thread()) hand_offs_->note_work_without_workers(now);
  const protocol::ClearPaths& paths = engine_.messaging().clear_paths();
  const protocol::ClearPaths::Era era = paths.era();
  const bool can_wait = !is_send && paths.is_clear(operation, era);
  Mailbox::leave_trail(operation);
  operation.engine = &engine_;
  operation.action = [](Operation& posted) {
    abort_on_exception([&] { posted.engine->post(posted); });
  };
  // Nobody would stand in for a turn that met a slow page here.
  const bool may_read = is_send && operation.size <= max_urgent_bytes &&
                        (!is_own_thread() || is_resident(slices_of(operation, 0, operation.size)));
  const auto enqueue = [&] { mailbox_.add(&operation); };
  const bool is_pressing = lane.post(operation, enqueue, may_read);
  if (is_send) mailbox_.note_send_to(peer);
  if (!mailbox_.note_post(can_wait && !is_pressing && paths.era() == era))
    return run_after_end(/*may_wait=*/true);
  if (is_pressing && is_grouping_) mailbox_.end_pause();
  if (is_pressing) prompt_rescheduling(now);
}

void ControlLoop::hurry(Rank peer) {
  // The original follows its copy by a turn of the sender's engine.
  const protocol::Time now = os::ElapsedClock::now();
  hand_offs_->note_tile(now);
  mailbox_.hurry(now + 500us);
  if (Mailbox* const shard = shard_loops_.mailbox_for(peer)) shard->hurry(now + 500us);
}

void ControlLoop::post_revocation(ChannelId channel, std::string reason) {
  Function<void(Engine&)> revoke = [channel, reason = std::move(reason)](Engine& engine) {
    engine.revocations().revoke(channel, engine.self().rank(), reason);
  };
  post(is_urgent(channel) ? engine_.usher().ahead_of_copies(std::move(revoke)) : std::move(revoke));
}

void ControlLoop::post_cancel(std::uint64_t id) {
  const auto cancel = [id](Engine& engine) { engine.cancel(id); };
  UrgentLane* const lane = engine_.usher().lane();
  if (lane == nullptr || !lane->has_operation(id)) return post(cancel);
  post(engine_.usher().ahead_of_copies(cancel));
}

void ControlLoop::stop_overtaking() {
  if (UrgentLane* const lane = engine_.usher().lane()) lane->hold();
}

}  // namespace landfall::net
