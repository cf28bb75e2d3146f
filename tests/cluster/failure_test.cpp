// Promise 3: when a peer crashes, stops or is cut off, every operation that involves it fails
// within 10 s, and none reports a false outcome.

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

enum class Fault { kill, stop, cut_inbound, cut_outbound, cut_both_ways };

/// Where the victim's protocol stands when the fault strikes.
enum class Stage { idle, unmatched, handshake, unconfirmed, receiving_tile, sending_tile, count };

constexpr Rank pairs = static_cast<Rank>(Stage::count);
constexpr std::size_t tile_bytes = 48 * mib;

/// One job covers every stage at once: survivor N and victim `pairs + N` play stage N. Idle
/// bystanders make the job large enough to have ranks that have never been in contact.
class AtEveryStage : public testing::TestWithParam<Fault> {
 protected:
  static constexpr Rank ranks = 2 * pairs + 4;

  static bool is_victim(Rank rank) { return rank >= pairs && rank < 2 * pairs; }

  /// Holds the thread that first sees `reached` come true until the fault is in force.
  auto hold_when(std::function<bool(std::span<const std::byte>)> reached) {
    return [this, reached = std::move(reached)](std::span<const std::byte> bytes) {
      if (reached(bytes) && !held_.exchange(true)) job_.mark("in place");
      if (held_) job_.await("fault");
    };
  }

  void arm(Stage stage) {
    const auto mid_tile = [this](auto bytes) { return (moved_bytes_ += bytes.size()) > 2 * mib; };
    const auto holding = [](const Bytes& part) {
      return [part](auto bytes) { return contains(bytes, part); };
    };
    const auto magic = std::as_bytes(std::span(std::string_view("LANDFALL")));
    switch (stage) {
      case Stage::handshake:
        return install({.received = hold_when(holding({magic.begin(), magic.end()}))});
      case Stage::unconfirmed:
        return install({.received = hold_when(holding(pattern(16)))});
      case Stage::receiving_tile:
        return install({.received = hold_when(mid_tile)});
      case Stage::sending_tile:
        return install({.sent = hold_when(mid_tile)});
      default:
        return job_.mark("in place");
    }
  }

  /// The stages up to `unmatched` have no message of their own.
  static Bytes message_of(Stage stage) {
    return pattern(stage <= Stage::unmatched ? 0 : stage == Stage::unconfirmed ? 100 : tile_bytes);
  }

  void play_pair(const Node& node) {
    const bool victim = is_victim(node.rank());
    const Rank peer = (node.rank() + pairs) % (2 * pairs);
    const auto stage = static_cast<Stage>(node.rank() % pairs);
    const bool sends = victim == (stage == Stage::sending_tile);
    std::optional<Transfer> half;
    // Made now, since the victims that are held must not wait long for the others.
    Bytes message = message_of(stage);
    if (!sends && !message.empty()) half = receive(node, peer, tag, message.size());
    if (stage != Stage::idle) {
      doomed_.push_back(send(node, peer, never_received, pattern(100, 1)));
      doomed_.push_back(send(node, peer, never_received, pattern(mib, 1)));
      catch_up(node, peer);
    }
    doomed_.push_back(receive(node, peer, never_sent, 1));
    job_.meet("prepared", ranks);
    if (victim) arm(stage);
    job_.meet("armed", 2 * pairs);
    if (sends && !message.empty()) half = send(node, peer, tag, std::move(message));
    if (victim && GetParam() <= Fault::stop) job_.await("over");
    if (half) record_outcome(*half, stage, sends, victim);
  }

  /// A one-way cut may still let a message or its confirmation through, so the ends are compared.
  void record_outcome(const Transfer& half, Stage stage, bool sends, bool victim) {
    const Completion& done = half.wait();
    if (!done.ok() && !victim) {
      EXPECT_TRUE(job_.fails_in_time(done));
    }
    const auto number = static_cast<int>(stage);
    if (!sends && done.ok() && is_pattern(half.buffer())) job_.mark(fmt::format("held {}", number));
    if (done.ok()) job_.mark(fmt::format("succeeded {}", number));
    if (sends && done.delivery == Delivery::not_delivered) {
      job_.mark(fmt::format("denied {}", number));
    }
  }

  void play(const Node& node) {
    const bool victim = is_victim(node.rank());
    if (!victim) {
      doomed_.push_back(receive(node, Sources::any(), never_sent, 1));
      for (Rank each = pairs; each < 2 * pairs; ++each) {
        doomed_.push_back(receive(node, each, never_sent, 1));
      }
    }
    node.rank() < 2 * pairs ? play_pair(node) : job_.meet("prepared", ranks);
    job_.await("fault");
    if (!victim) doomed_.push_back(send(node, pairs, never_received, {}));
    for (const auto& each : doomed_) {
      if (victim && GetParam() == Fault::stop) {
        EXPECT_THAT(each.wait(), FailedWith(ErrorCode::peer_lost));
      } else {
        EXPECT_TRUE(job_.fails_in_time(each));
      }
    }
    if (!victim) trade(node, node.rank() ^ 1U, records_and_tiles);
    job_.mark(victim ? "victim done" : "survivor done");
    job_.await("end");
  }

  void strike() {
    const auto victims = ranks_between(pairs, 2 * pairs);
    auto survivors = ranks_between(0, ranks);
    std::erase_if(survivors, is_victim);
    if (GetParam() == Fault::kill) job_.kill(victims);
    if (GetParam() == Fault::stop) job_.stop(victims);
    if (GetParam() == Fault::cut_inbound) job_.cut(survivors, victims);
    if (GetParam() == Fault::cut_outbound) job_.cut(victims, survivors);
    if (GetParam() == Fault::cut_both_ways) job_.cut_both_ways(victims, survivors);
  }

  void undo() {
    if (GetParam() == Fault::kill) return;
    if (GetParam() == Fault::stop) {
      for (Rank rank = pairs; rank < 2 * pairs; ++rank) job_.resume(rank);
    }
    job_.mark("over");
    job_.await("victim done", pairs);
    if (GetParam() != Fault::stop) job_.processes().heal();
    std::this_thread::sleep_for(1s);  // Time for anything to complete a second time.
  }

  Scenario job_{{.ranks = ranks, .own_networks = GetParam() > Fault::stop}};
  std::vector<Transfer> doomed_;
  std::atomic<bool> held_ = false;
  std::atomic<std::size_t> moved_bytes_ = 0;
};

std::string name_of_fault(const testing::TestParamInfo<Fault>& info) {
  return std::array{"kill", "stop", "cut_inbound", "cut_outbound", "cut_both_ways"}.at(info.index);
}

INSTANTIATE_TEST_SUITE_P(, AtEveryStage,
                         testing::Values(Fault::kill, Fault::stop, Fault::cut_inbound,
                                         Fault::cut_outbound, Fault::cut_both_ways),
                         name_of_fault);

TEST_P(AtEveryStage, EveryOperationFailsInTimeOnceAndTruthfully) {
  job_.start([this](Node& node) { play(node); });
  job_.await("in place", pairs);
  strike();
  job_.await("survivor done", ranks - pairs);
  undo();
  job_.mark("end");
  for (Rank stage = 0; stage < pairs; ++stage) {
    const auto was = [&](const char* what) {
      return job_.count(fmt::format("{} {}", what, stage)) > 0;
    };
    // A victim that is killed cannot say what it held, but it was held up before it could confirm.
    EXPECT_EQ(was("succeeded"), was("held")) << "stage " << stage;
    EXPECT_FALSE(was("denied") && was("held")) << "stage " << stage;
  }
}

TEST(Failure, IsExplainedAndSticky) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const std::string address = inspect(node).peers.at(1).address;
    const auto sent = send(node, 1, tag, pattern(10), {.label = "halo"});
    job.mark("ready");
    EXPECT_TRUE(job.fails_in_time(sent));
    const PeerEvent lost = await_event(events, PeerEvent::Kind::lost, 1);
    EXPECT_THAT(sent.wait().error.message, AllOf(HasSubstr("rank 1"), HasSubstr(address),
                                                 HasSubstr("7001"), HasSubstr(lost.cause)));
    const auto later = send(node, 1, tag, {});
    EXPECT_THAT(later.wait(), UndeliveredWith(ErrorCode::peer_lost));
    EXPECT_THAT(barrier(node), FailedWith(ErrorCode::peer_lost));
    const Completions readmitted;
    node.readmit(1, readmitted);
    EXPECT_FALSE(readmitted.next().ok());
  });
  job.await("ready", 2);
  job.kill(1);
}

TEST(Failure, OfAWatchedPeerIsNoticedByEveryRank) {
  constexpr Rank ranks = 20;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    if (node.rank() == 7) job.linger("ready");
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    node.watch(7);
    job.mark("ready");
    await_event(events, PeerEvent::Kind::lost, 7);
    EXPECT_LE(job.since_fault(), 10s);
    job.meet("noticed", ranks - 1);
  });
  job.await("ready", ranks);
  job.stop(7);
}

TEST(Failure, OfAPeerDoesNotMakeCloseHang) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    if (node.rank() == 1) job.linger("ready");
    job.mark("ready");
    job.await("fault");
    const auto sent = send(node, 1, tag, pattern(10));
    node.close();
    EXPECT_LE(job.since_fault(), 10s);
    EXPECT_FALSE(sent.wait().ok());
  });
  job.await("ready", 2);
  job.stop(1);
}

TEST(Failure, OfAProcessOnTheSameHostIsNoticedAtOnce) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    if (node.rank() == 1) job.linger("ready");
    const auto received = receive(node, 1, never_sent, 0);
    job.mark("ready");
    EXPECT_THAT(received.wait().error.message, HasSubstr("its process is gone"));
    EXPECT_LT(job.since_fault(received.wait().ready_at).count(), 1);
  });
  job.await("ready", 2);
  job.kill(1);
}

TEST(Failure, OfOneLinkEvictsNeitherEndElsewhere) {
  constexpr Rank ranks = 14;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = without_relays});
  job.start([&](Node& node) {
    node.watch(Sources::any());
    if (node.rank() < 2) {
      const auto sent = send(node, 1 - node.rank(), never_received, {});
      job.mark("ready");
      job.await("fault");
      EXPECT_TRUE(job.fails_in_time(send(node, 1 - node.rank(), never_received, {})));
      EXPECT_TRUE(job.fails_in_time(sent));
      job.mark("noticed");
      for (Rank other = 2; other < ranks; ++other) trade(node, other, records);
    } else {
      job.mark("ready");
      job.await("noticed", 2);
      for (const Rank end : {0, 1}) trade(node, end, records);
      EXPECT_TRUE(has_lost_nobody(node));
    }
  });
  job.await("ready", ranks);
  job.cut_both_ways({0}, {1});
}

TEST(Failure, OfAPathThatSwallowsTilesButPassesHeartbeatsIsNoticed) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    trade(node, 1 - node.rank(), records_and_tiles);
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(node.rank() == 0 ? send(node, 1, tag, pattern(8 * mib))
                                                   : receive(node, 0, tag, 8 * mib)));
    job.meet("noticed", 2);
  });
  job.await("ready", 2);
  job.inject([&] {
    job.run_on(1, {"/usr/sbin/nft",
                   "table inet hole { chain large { type filter hook input priority 0; "
                   "meta length > 1000 drop; }; }"});
  });
}

/// On waking, the peer answers what it was sent before the cut, which proves nothing about now.
TEST(Failure, OfOneDirectionDuringAShortPauseIsNoticedInTime) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    job.mark("ready");
    if (node.rank() == 1) return job.await("noticed");
    job.await("fault");
    const auto before_the_cut = send(node, 1, never_received, pattern(10));
    job.mark("sent");
    job.await("fault", 2);
    EXPECT_TRUE(job.fails_in_time(send(node, 1, never_received, pattern(10))));
    job.mark("noticed");
  });
  job.await("ready", 2);
  job.stop(1);
  job.await("sent");
  job.cut({0}, {1});
  std::this_thread::sleep_for(4'500ms);
  job.resume(1);
}

TEST(Failure, OfASenderMidTileHoldsUpNoOtherSender) {
  std::atomic<std::size_t> sent_bytes = 0;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 2) {
      install({.sent = [&](auto bytes) {
        if ((sent_bytes += bytes.size()) > 2 * mib) job.linger("mid-tile");
      }});
      send(node, 0, tag, pattern(32 * mib), {.priority = 1}).wait();
    }
    std::optional<Transfer> stuck;
    if (node.rank() == 0) stuck = receive(node, 2, tag, 32 * mib, {.priority = 1});
    job.await("fault");
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_TRUE(has_lost_nobody(node)) << "the healthy pair had to wait for the loss";
    EXPECT_TRUE(!stuck || job.fails_in_time(*stuck));
  });
  job.await("mid-tile");
  job.stop(2);
}

TEST(Failure, OfHalfTheRanksStopsNeitherARevocationNorAnOrderlyEnd) {
  constexpr Rank ranks = 24;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    const auto received = receive(node.channel(1), node.rank(), never_sent, 0);
    job.mark("ready");
    job.await("fault");
    if (node.rank() == 0) node.channel(1).revoke("rolling back");
    EXPECT_TRUE(job.fails_in_time(received.wait(), ErrorCode::revoked));
  });
  job.await("ready", ranks);
  auto odd = ranks_between(0, ranks);
  std::erase_if(odd, [](Rank rank) { return rank % 2 == 0; });
  job.stop(odd);
}

}  // namespace
}  // namespace landfall::test
