// Once a replacement's `join` has returned, no rank may complete a receive from the old process.
// A `join` that waits for the rank in question, and gives up, keeps that promise too.

#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "tests/known_issues/frozen_clocks.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

class OldIncarnation : public testing::Test {
 protected:
  // Processes. The last one is a spare host, on which the sender starts again.
  static constexpr Rank bystander = 0;
  static constexpr Rank sender = 1;
  static constexpr Rank receiver = 2;
  static constexpr Rank spare = 3;
  static constexpr std::size_t size = 100;

  /// Only for the three first processes: the spare one plays its own part and does not return.
  Node join(Options options, ReadyQueue& queue) {
    options.size = spare;
    if (options.rank != spare) return Node::join(options, queue);
    job_.await("vacant");
    options.rank = sender;
    options.join_timeout = 10s;
    const auto replacement = try_join(options, queue);
    if (replacement) job_.mark("replaced");
    job_.linger("join ended");
  }

  void replace_sender() {
    job_.mark("vacant");
    job_.await("join ended");
  }

  void expect_rejection(const Transfer& received) {
    if (job_.count("replaced") == 0 || received.stays_pending(3s)) return;
    const KnownIssue issue("the old process's message");
    EXPECT_FALSE(received.wait().ok()) << "it took the old process's message: " << received.wait();
  }

  /// Ends the others, whose `close` would only wait for ranks that are out of reach.
  void await_check() {
    job_.await("checked");
    job_.kill({bystander, sender, spare});
  }

  Scenario job_{{.ranks = 4, .own_networks = true}};
};

TEST_F(OldIncarnation, IsRejectedOnItsOwnSideOfAPartition) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = join(options, queue);
    if (node.rank() == bystander) job_.linger("ready");
    catch_up(node, sender + receiver - node.rank());
    job_.mark("ready");
    job_.await("join ended");
    if (node.rank() == sender) {
      const auto sent = send(node, receiver, tag, pattern(size));
      job_.linger("sent");
    }
    job_.await("sent");
    expect_rejection(receive(node, sender, tag, size));
    job_.mark("checked");
  });
  job_.await("ready", 3);
  job_.cut_both_ways({sender, receiver}, {bystander, spare});
  replace_sender();
  await_check();
  job_.processes().heal();
}

/// Stops the whole process just as Landfall is about to hand it a batch.
class StoppingQueue : public ReadyQueue {
 public:
  explicit StoppingQueue(ReadyQueue& queue) : queue_(queue) {}

  void stop_at_next_push() { is_armed_ = true; }
  void push(Batch batch) noexcept override {
    if (is_armed_.exchange(false)) std::raise(SIGSTOP);
    queue_.push(std::move(batch));
  }

 private:
  ReadyQueue& queue_;
  std::atomic<bool> is_armed_ = false;
};

TEST_F(OldIncarnation, IsRejectedByARankThatWasStoppedJustBeforeItsCompletion) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    StoppingQueue queue(pool);
    const Node node = join(options, queue);
    if (node.rank() == bystander) job_.linger("ready");
    catch_up(node, sender + receiver - node.rank());
    if (node.rank() == sender) {
      job_.await("armed");
      const auto sent = send(node, receiver, tag, pattern(size));
      job_.linger("ready");
    }
    const auto received = receive(node, sender, tag, size);
    queue.stop_at_next_push();
    job_.mark("armed");
    job_.await("join ended");
    expect_rejection(received);
    job_.mark("checked");
  });
  job_.await("ready", 2);
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, job_.processes().pid(receiver), &stopped, WSTOPPED | WEXITED | WNOWAIT),
            0);
  job_.kill(sender);
  replace_sender();
  job_.resume(receiver);
  await_check();
}

TEST_F(OldIncarnation, IsRejectedAfterAPauseThatNoClockShows) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == receiver) {
      leave_out_of_clocks([&] { return std::chrono::seconds(job_.count("seconds frozen")); });
    }
    const Node node = join(options, queue);
    if (node.rank() == bystander) job_.linger("ready");
    std::optional<Transfer> early;
    if (node.rank() == sender) early = send(node, receiver, tag, pattern(size));
    catch_up(node, sender + receiver - node.rank());
    if (node.rank() == sender) job_.linger("ready");
    job_.mark("ready");
    job_.await("join ended");
    expect_rejection(receive(node, sender, tag, size));
    job_.mark("checked");
  });
  job_.await("ready", 3);
  job_.stop(receiver);
  const Clock::time_point stopped_at = Clock::now();
  job_.cut_both_ways({receiver}, {bystander, sender, spare});
  job_.kill(sender);
  replace_sender();
  const auto frozen = std::chrono::floor<std::chrono::seconds>(Clock::now() - stopped_at) + 1s;
  job_.mark("seconds frozen", frozen.count());
  std::this_thread::sleep_until(stopped_at + frozen);
  job_.resume(receiver);
  await_check();
  job_.processes().heal();
}

}  // namespace
}  // namespace landfall::test
