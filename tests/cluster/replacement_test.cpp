// A replacement beside a survivor that misses its arrival, or that does not act on it.

#include <fmt/format.h>

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

enum class Absence : std::uint8_t { paused, cut_off };
enum class OldBytes : std::uint8_t { in_a_socket, early_arrival };
enum class OldProcess : std::uint8_t { killed, woken };

/// A handler then runs at the moment at which its message is queued.
class InlineQueue final : public ReadyQueue {
  void push(Batch batch) noexcept override { batch.run_all(); }
};

/// Rank 1 is absent for some seconds, during which a replacement for rank 0 starts.
class AbsentRank : public testing::TestWithParam<std::tuple<Absence, int, OldBytes, OldProcess>> {
 protected:
  // Processes. The last one is a spare host, on which rank 0 starts again.
  static constexpr Rank old_sender = 0;
  static constexpr Rank absentee = 1;
  static constexpr Rank bystander = 2;
  static constexpr Rank spare = 3;
  static constexpr Tag subscribed_tag = tag + 1;
  static constexpr std::size_t size = 100;
  static constexpr std::size_t late_size = 101;

  /// Then the absentee may take the old bytes when it returns, while `join` still waits for it.
  [[nodiscard]] bool is_posted_early() const { return bytes_ == OldBytes::in_a_socket; }

  void play_old_sender(const Node& node) {
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    catch_up(node, absentee);
    if (bytes_ == OldBytes::in_a_socket) {
      job_.mark("ready");
      job_.await("fault");
    }
    std::vector sends{send(node, absentee, tag, pattern(size)),
                      send(node, absentee, subscribed_tag, pattern(size))};
    if (bytes_ == OldBytes::early_arrival) {
      catch_up(node, absentee);
      job_.mark("ready");
    }
    EXPECT_TRUE(sends.front().stays_pending());  // Time for the bytes to reach the kernel.
    job_.mark("sent");
    job_.await("replacement joined");
    EXPECT_FALSE(send(node, absentee, subscribed_tag, pattern(late_size)).wait().ok());
    for (const auto& sent : sends) EXPECT_TRUE(!sent.wait().ok() || is_posted_early());
    await_event(events, PeerEvent::Kind::replaced, 0);
  }

  void play_absentee(const Node& node) {
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const Inbox<std::size_t> messages;
    const auto post = [&] {
      node.subscribe(subscribed_tag, {}, [this, messages](Message message) {
        EXPECT_EQ(job_.count("replacement joined"), 0U) << "the subscription took it too late";
        messages(message.bytes().size());
      });
      return receive(node, 0, tag, size);
    };
    catch_up(node, old_sender);
    std::optional<Transfer> received;
    if (bytes_ == OldBytes::in_a_socket) {
      received = post();
    } else {
      catch_up(node, old_sender);
    }
    EXPECT_EQ(inspect(node).early_bytes > 0, bytes_ == OldBytes::early_arrival);
    job_.mark("ready");

    job_.await("replacement joined");
    const Clock::time_point running_since = Clock::now();
    if (!received) received = post();
    if (!is_posted_early() || !received->wait().ok()) {
      EXPECT_THAT(received->wait(), FailedWith(ErrorCode::peer_lost));
    } else {
      EXPECT_LT(job_.since_fault(received->wait().ready_at), 0s);
    }
    EXPECT_LE(received->wait().ready_at - running_since, 10s);
    while (await_event(events, PeerEvent::Kind::ready, 0).generation == 0) {
    }
    if (is_posted_early() && !messages.stays_empty(1s)) {
      EXPECT_EQ(messages.next(), size);
    }
    EXPECT_TRUE(messages.stays_empty(1s)) << "the subscription took the old process's message";
  }

  void play(Options options, ReadyQueue& queue) {
    const Rank process = options.rank;
    if (process == spare) job_.await("vacant");
    options.restarted |= process == spare;
    options.rank = process % spare;
    options.size = spare;
    InlineQueue at_once;
    const Node node = Node::join(options, process == absentee ? at_once : queue);
    if (process == old_sender) play_old_sender(node);
    if (process == absentee) play_absentee(node);
    if (process == bystander) job_.mark("ready");
    if (process == spare) {
      job_.inject([] {});  // The clock starts here.
      job_.mark("replacement joined");
    }
    job_.meet("checked", old_ == OldProcess::killed ? 3 : 4);
  }

  const Absence absence_ = std::get<Absence>(GetParam());
  const std::chrono::seconds length_{std::get<int>(GetParam())};
  const OldBytes bytes_ = std::get<OldBytes>(GetParam());
  const OldProcess old_ = std::get<OldProcess>(GetParam());
  Scenario job_{{.ranks = 4, .own_networks = true}};
};

std::string name_of_absence(const testing::TestParamInfo<AbsentRank::ParamType>& info) {
  const auto [absence, seconds, bytes, old] = info.param;
  return fmt::format("{}_{}s_{}_{}", absence == Absence::paused ? "paused" : "cut_off", seconds,
                     bytes == OldBytes::in_a_socket ? "in_a_socket" : "early_arrival",
                     old == OldProcess::killed ? "killed" : "woken");
}

INSTANTIATE_TEST_SUITE_P(
    , AbsentRank,
    testing::Combine(testing::Values(Absence::paused, Absence::cut_off), testing::Values(4, 30),
                     testing::Values(OldBytes::in_a_socket, OldBytes::early_arrival),
                     testing::Values(OldProcess::killed, OldProcess::woken)),
    name_of_absence);

TEST_P(AbsentRank, TakesNothingFromTheOldProcessOnceItsReplacementHasJoined) {
  job_.start_unjoined([this](const Options& options, ReadyQueue& queue) { play(options, queue); });
  job_.await("ready", 3);
  if (absence_ == Absence::paused) job_.stop(absentee);
  if (absence_ == Absence::cut_off) job_.cut_both_ways({absentee}, {old_sender, bystander, spare});
  const Clock::time_point end = Clock::now() + length_;
  job_.await("sent");
  old_ == OldProcess::killed ? job_.kill(old_sender) : job_.stop(old_sender);
  job_.mark("vacant");
  std::this_thread::sleep_until(end);
  EXPECT_EQ(job_.count("replacement joined"), 0U);
  if (absence_ == Absence::cut_off) {
    // The old host's kernel gets time to retransmit, before anybody can bring the news.
    job_.processes().heal({old_sender}, {absentee});
    job_.processes().heal({absentee}, {old_sender});
    std::this_thread::sleep_for(3s);
    EXPECT_EQ(job_.count("replacement joined"), 0U);
    job_.processes().heal();
  }
  job_.resume(absentee);
  job_.await("replacement joined");
  if (old_ == OldProcess::woken) job_.resume(old_sender);
}

/// Replaces rank 1, whose new process sends to rank 0 at once. The survivor marks "ready", and
/// the mark "posted" tells it of that send.
void send_from_a_replacement(const std::function<void(Scenario&, const Node&)>& survivor,
                             const std::function<void(Scenario&, const Transfer&)>& check) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 0) {
      survivor(job, node);
    } else if (node.generation() == 0) {
      job.linger("ready");
    } else {
      job.inject([] {});  // The clock starts at the post.
      const auto sent = send(node, 0, tag, pattern(100));
      job.mark("posted");
      check(job, sent);
    }
    job.meet("checked", 2);
  });
  job.await("ready", 2);
  job.kill(1);
  job.restart(1);
}

void readmit_after(std::chrono::seconds delay, Scenario& job, const Node& node) {
  job.mark("ready");
  job.await("posted");
  std::this_thread::sleep_for(delay);
  const Completions readmitted;
  node.readmit(1, readmitted);
  EXPECT_THAT(readmitted.next(), Succeeded());
  EXPECT_TRUE(receive(node, 1, tag, 100).holds(100));
}

void expect_success(Scenario& /*job*/, const Transfer& sent) {
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST(ReplacementsSend, FailsAndSaysWhyIfTheSurvivorHasNoHandlerAndNeverReadmits) {
  send_from_a_replacement([](Scenario& job, const Node&) { job.mark("ready"); },
                          [](Scenario& job, const Transfer& sent) {
                            const Completion& done = sent.wait(20s);
                            EXPECT_TRUE(job.fails_in_time(done));
                            EXPECT_THAT(done.error.message, HasSubstr("readmit"));
                            EXPECT_NE(done.delivery, Delivery::delivered);
                          });
}

TEST(ReplacementsSend, WaitsForASurvivorThatHasAHandler) {
  send_from_a_replacement(
      [](Scenario& job, const Node& node) {
        node.on_peer_event([](const PeerEvent&) {});
        readmit_after(15s, job, node);
      },
      expect_success);
}

TEST(ReplacementsSend, ReachesASurvivorWithoutAHandlerThatReadmitsSoon) {
  send_from_a_replacement([](Scenario& job, const Node& node) { readmit_after(4s, job, node); },
                          expect_success);
}

}  // namespace
}  // namespace landfall::test
