#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "store/machine.hpp"
#include "tests/sim/world/random.hpp"

namespace landfall::test {

/// Runs the stores of a job in one thread, under virtual time. The boundary is the channel: it
/// keeps the promises of sends and receives, and takes every liberty that they leave.
class SimulatedNetwork {
 public:
  SimulatedNetwork(sim::Random& random, Rank size, Rank ranks_on_a_host);
  ~SimulatedNetwork();

  store::Machine& machine(Rank rank);
  std::shared_ptr<const void> on_release(Function<void()> step);

  void after(sim::Duration delay, Function<void()> event);
  void run_for(sim::Duration duration);
  /// Runs one event. False if there is none.
  bool run_next();

  /// Fails all that is pending between two ranks, and all that is posted until they have readmitted
  /// each other.
  void end_session(Rank one, Rank other, sim::Duration until_readmitted);
  /// Closes the rank's process, and starts the next.
  void restart(Rank rank);

  /// Sends, receives and guards.
  [[nodiscard]] std::size_t pending_operations() const { return posts_.size(); }

  /// Asked of each chunk's source. If it says yes, the chunk is damaged in the sender's memory.
  std::function<bool(std::span<const std::byte>)> should_damage;
  /// How long the operations of an ended session take to fail, as behind a deep queue.
  sim::Duration failure_delay{};
  /// How long a step that a store leaves for later waits beyond its time.
  sim::Duration turn_delay{};
  /// Otherwise a store that revokes its channel fails the test.
  bool ignores_revoking = false;

 private:
  class Process;
  struct Post {
    OperationId id{};
    bool is_send = false;
    Rank from = 0;
    Rank to = 0;
    Tag tag = 0;
    std::vector<ConstBuffer> pieces{};
    MutableBuffer buffer{};
    Callback done;
    bool is_matched = false;
  };

  OperationId post(Post post);
  void deliver_control(OperationId id);
  void move_chunk(OperationId send_id, OperationId receive_id);
  void complete(OperationId id, ErrorCode code, std::uint64_t size = 0);
  sim::Duration latency();

  sim::Random& random_;
  Rank ranks_on_a_host_;
  sim::Duration now_{};
  std::multimap<sim::Duration, Function<void()>> events_;
  std::uint64_t last_id_ = 0;
  std::map<OperationId, Post> posts_;
  std::map<std::pair<Rank, Rank>, sim::Duration> last_control_at_;
  std::map<std::pair<Rank, Rank>, sim::Duration> lost_until_;
  std::vector<std::unique_ptr<Process>> processes_;  ///< Those that have ended too.
  std::vector<Process*> current_;
};

}  // namespace landfall::test
