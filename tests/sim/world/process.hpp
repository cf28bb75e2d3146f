#pragma once

#include <deque>
#include <list>
#include "protocol/engine.hpp"
#include "tests/sim/world/health_loop.hpp"
#include "tests/sim/world/movers.hpp"
#include "tests/sim/world/network.hpp"
#include "tests/sim/world/urgent_readers.hpp"

namespace landfall::sim {

/// One process of the job: it drives the production Engine as net::ControlLoop does. Callbacks run
/// the moment that they enter the ready queue.
class Process final : public protocol::EngineHost {
 public:
  Process(Network& network, Station& station, const protocol::Config& config,
          std::span<const wire::Member> roster);

  void post(protocol::Operation& operation);
  /// With a `peer`, the command concerns no other, and may run in its shard.
  void post(Function<void(protocol::Engine&)> command, Rank peer = protocol::no_peer);
  void make_urgent(ChannelId channel);
  /// For a cancel, a revocation or a close, which no urgent message may overtake.
  void post_ending(Function<void(protocol::Engine&)> command);
  /// Runs `action` now, or when the process is no longer paused.
  void when_awake(Function<void()> action);
  void set_paused(bool paused);
  /// Lets one thread of a paused process go on.
  void resume_health() { health_.loop().set_paused(false); }

  /// Whether `close` has returned.
  [[nodiscard]] bool has_ended() const { return ended_; }
  [[nodiscard]] bool is_asleep() const { return sleep_ != Sleep::awake; }
  [[nodiscard]] bool is_writing() const { return stalled_writers_ > 0; }
  protocol::Engine& engine() { return engine_; }
  [[nodiscard]] Station& station() const { return station_; }

  Function<void()> after_each_turn = [] {};
  Function<void(Rank, Duration)> on_stalled_writer = [](Rank, Duration) {};

  // EngineHost.
  protocol::Opened dial(const wire::Endpoint& endpoint) override {
    return network_.dial(station_, loops_, endpoint);
  }
  protocol::Opened accept() override { return Network::accept(station_, loops_); }
  void set_accepting(bool accepting) override { accepting_ = accepting; }
  [[nodiscard]] std::uint32_t open_sockets() const override { return 1 + station_.open_sockets; }
  [[nodiscard]] std::uint32_t peak_sockets() const override { return 1 + station_.peak_sockets; }
  void run_posted() override;
  [[nodiscard]] bool has_posts_for_the_node() const override { return !mailbox_.empty(); }
  void deliver(Batch batch) override { batch.run_all(); }
  Time clock() override { return world_.now(); }
  void tell_bulk(Function<void(protocol::Bulk&)> command) override {
    movers_.submit(std::move(command));
  }
  void tell_health(Function<void(protocol::Health&)> command, bool is_urgent) override {
    health_.submit(std::move(command), is_urgent);
  }
  bool is_resident(std::span<const iovec> memory) override;
  void copy_aside(protocol::Operation& operation) override;
  void withdraw_copy(protocol::Operation& /*operation*/) override {}
  wire::Nonce random_nonce() override { return HealthLoop::nonce_from(world_.random); }
  std::string status_report(const Snapshot& /*snapshot*/) override { return "{}"; }

 private:
  struct Parcel : protocol::ExpressLane::Parcel {
    std::vector<std::byte> copy;
  };

  enum class Sleep { awake, asleep, sound_asleep };

  using Commands = std::vector<Function<void(protocol::Engine&)>>;
  struct Shard {
    Loop loop;
    Commands mailbox{};
    bool is_in_turn = false;
    bool has_waited = false;  ///< For the node to lend it again.
    Time last_turn_at{};
  };

  void take_turn(const Loop::Events& events);
  void take_turn_of(protocol::ShardIndex index, const Loop::Events& events);
  /// False if one is in its turn, which has let other threads run.
  bool recall_shards();
  void cover_for_late_shards();
  [[nodiscard]] bool has_callers() const { return accepting_ && !station_.backlog.empty(); }
  bool send_express(protocol::Operation& send);

  Network& network_;
  World& world_;
  Station& station_;
  Loop loop_;
  std::vector<Loop*> loops_{&loop_};
  UrgentReaders urgent_readers_{world_, *this};
  protocol::SharedState shared_;
  protocol::Engine engine_;
  Movers movers_;
  HealthLoop health_;

  Commands mailbox_;
  std::deque<Shard> shards_;
  bool awaits_shards_ = false;
  std::vector<Function<void()>> on_waking_;
  Sleep sleep_ = Sleep::awake;
  unsigned stalled_writers_ = 0;
  std::list<Parcel> parcels_;
  bool runs_posts_ = false;
  bool accepting_ = true;
  bool paused_ = false;
  bool ended_ = false;
};

}  // namespace landfall::sim
