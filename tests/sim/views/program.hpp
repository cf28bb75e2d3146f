#pragma once

#include <optional>

#include "membership/desk.hpp"
#include "membership/follower.hpp"
#include "tests/sim/scenario/stage.hpp"
#include "tests/sim/views/witness.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {

/// The keeper, and the ways to it. Calls to it do not cross the simulated network.
struct KeeperHost {
  std::optional<membership::Desk> desk{};
  Time paused_until{};
  std::map<Rank, Time> cut_until{};
  unsigned loss_odds = 0;  ///< Of an answer, and of the report that follows one.
};

/// A process that passes messages round each view, commits now and then, and asks for the next view
/// when that fails. It also does what the thread `lf-views` does, with the library's `Follower`.
class Program {
 public:
  /// It takes up to `longest_task` to ask for the next view.
  Program(Stage& stage, Station& station, const protocol::Config& config,
          const membership::Job& job, KeeperHost& keeper, Witness& witness, Duration longest_task);

  void close();
  void crash(Station::State state);

  [[nodiscard]] const wire::Member& self() const { return self_; }
  Process& process() { return process_; }
  /// It has neither ended, nor heard that it is retired.
  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] bool was_retired() const { return was_retired_; }
  [[nodiscard]] const membership::ViewStart& view() const { return view_; }
  [[nodiscard]] Time view_began() const { return view_began_; }
  /// When it last finished a round.
  [[nodiscard]] Time progressed_at() const { return progressed_at_; }
  /// When it last took a message from another process, on any channel.
  [[nodiscard]] Time received_at() const { return received_at_; }

  /// Whether it waits for nothing but a message, in a view that has not ended.
  [[nodiscard]] bool only_receives() const;
  void ask_if_its_source_has_closed();

 private:
  /// Runs `action` after `delay` and any pause, unless the process has ended by then.
  void later(Duration delay, Function<void()> action);
  protocol::Config asking_this(protocol::Config config);
  void take_stock();
  void call_keeper(const wire::ViewReport& report);
  void take_answer(const membership::Reply& answer, Time asked_at);
  void begin_round(std::uint64_t round);
  void ask_after_a_task(std::uint64_t failed_view);
  void chat();
  /// `view` is 0 for the node's own channel.
  void send(std::uint64_t view, Rank to, Tag tag);
  void receive(std::uint64_t view, const Sources& from, Tag tag, Function<void(bool)> then);
  protocol::Operation& make_operation(protocol::Operation::Kind kind, std::uint64_t view,
                                      const Sources& peers, Tag tag, Stamp& stamp);

  World& world_;
  Network& network_;
  KeeperHost& keeper_;
  Witness& witness_;
  Duration longest_task_;
  wire::Member self_;
  Rank size_;
  Process process_;
  membership::Follower follower_;
  membership::ViewStart view_;
  wire::ViewReport reported_;
  Time view_began_{};
  Time progressed_at_{};
  Time received_at_{};
  Time next_call_{};
  std::optional<wire::Commit> commit_;
  bool is_running_ = true;
  bool was_retired_ = false;
  unsigned pending_sends_ = 0;
  bool is_asking_ = true;
  bool may_regroup_ = false;
};

}  // namespace landfall::sim
