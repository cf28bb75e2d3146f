// No turn of the control thread grows with the number of pending operations, sources or ranks.
// Each case prints its longest turn, in CPU time.

#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "node/core.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"
#include "tests/cluster/turn_meter.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

struct Size {
  Rank ranks;
  std::size_t depth;
};

enum class From { one_rank, a_set, many_sets, any_rank };
constexpr std::array every_kind_of_source{From::one_rank, From::a_set, From::many_sets,
                                          From::any_rank};
constexpr std::array names_of_sources{"one rank", "a set", "many sets", "any rank"};

/// Counts completions by their outcome, on any thread.
class Outcomes {
 public:
  void operator()(const Completion& done) const {
    ++counts_->at(static_cast<std::size_t>(done.error.code));
  }
  [[nodiscard]] bool reach(std::size_t count, ErrorCode code) const {
    return eventually([&] { return counts_->at(static_cast<std::size_t>(code)) == count; });
  }

 private:
  using Counts = std::array<std::atomic<std::size_t>, 32>;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

/// What a rank has to work with. Rank 0 is the one that is measured.
struct Bench {
  Scenario& job;
  Node& node;
  TurnMeter& meter;
  std::size_t depth;

  /// Runs `work`, which must wait for its effects, and expects every turn meanwhile to be short.
  void measure(const std::string& what, const std::function<void()>& work) const {
    // The target is 10 ms. A busy host charges its interrupts and page faults to the thread too.
    const TurnMeter::Milliseconds limit = sanitized ? 500ms : 20ms;
    meter.start(node);
    const auto start = Clock::now();
    work();
    const TurnMeter::Milliseconds took = Clock::now() - start;
    const TurnMeter::Milliseconds longest = meter.stop();
    fmt::print("{:>6.2f} ms of {:>5.0f}: {}\n", longest.count(), took.count(), what);
    EXPECT_LT(longest.count(), limit.count()) << what;
  }

  /// Calls `post` for each of `count`, and returns once the node has run them all.
  void repeat(std::size_t count, const std::function<void(std::size_t)>& post) const {
    for (std::size_t i = 0; i < count; ++i) {
      post(i);
      if (node.rank() == 0 && i % 64 == 0) TurnMeter::mark_turn(node);
    }
    inspect(node);
  }

  /// All of them include rank 1, and only `any_rank` includes the last rank.
  [[nodiscard]] std::vector<Sources> sources_of(From from) const {
    if (from == From::one_rank) return {1};
    if (from == From::any_rank) return {Sources::any()};
    if (from == From::a_set) return {Sources::of(ranks_between(1, node.size() - 1))};
    std::vector<Sources> sets;
    for (Rank one = 2; one < node.size() - 1; ++one) {
      for (Rank other = one; other < node.size() - 1; ++other) {
        sets.push_back(Sources::of({1, one, other}));
      }
    }
    return sets;
  }

  std::vector<OperationId> post_receives(const Channel& channel, From from, bool on_one_tag,
                                         const Outcomes& outcomes) const {
    const std::vector<Sources> sources = sources_of(from);
    std::vector<OperationId> ids(depth);
    measure(fmt::format("post receives from {} on {}", name_of(from),
                        on_one_tag ? "one tag" : "many tags"),
            [&] {
              repeat(depth, [&](std::size_t i) {
                ids[i] =
                    channel.receive(sources[i % sources.size()], on_one_tag ? 0 : i, {}, outcomes);
              });
            });
    return ids;
  }

  static std::string name_of(From from) { return names_of_sources.at(std::size_t(from)); }
};

class Depth : public testing::TestWithParam<Size> {
 protected:
  void SetUp() override {
    if (GetParam().ranks > 64) {
      SKIP_UNLESS_MACHINE_HAS(8, 12);
    }
  }

  /// `others` runs on every other rank. They stay until `measured` is over. `direct` runs
  /// in the director.
  static void play(Scenario& job, const std::function<void(const Bench&)>& measured,
                   const std::function<void(const Bench&)>& others = {},
                   const std::function<void()>& direct = {}) {
    job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
      TurnMeter meter;
      Node node = Node::join(options, options.rank == 0U ? meter : pool);
      const Bench bench{job, node, meter, GetParam().depth};
      job.meet("joined", node.size());
      if (node.rank() == 0) {
        measured(bench);
        std::fflush(stdout);
        job.mark("over");
      } else if (others) {
        others(bench);
      }
      job.await("over");
      std::ignore = Error(node.close());  // Some sends without a callback are never received.
    });
    if (direct) direct();
    job.await("over");
    fmt::print("{}", job.processes().output(0));
  }

  static Cast cast() {
    return {.ranks = GetParam().ranks,
            .configure = [](Options& options) { options.log_level = LogLevel::error; },
            .patience = 500s};
  }
};

std::string name_of_size(const testing::TestParamInfo<Size>& info) {
  return fmt::format("{}On{}Ranks", info.param.depth, info.param.ranks);
}

// Side by side, these slow each other enough to multiply the CPU time of a turn.
INSTANTIATE_TEST_SUITE_P(Serial, Depth, testing::Values(Size{8, sanitized ? 5'000U : 200'000U}),
                         name_of_size);
INSTANTIATE_TEST_SUITE_P(Heavy, Depth, testing::Values(Size{512, 50'000}, Size{512, 500'000}),
                         name_of_size);

TEST_P(Depth, CancellingReceives) {
  Scenario job(cast());
  play(job, [](const Bench& bench) {
    for (const From from : every_kind_of_source) {
      for (const bool newest_first : {true, false}) {
        const Outcomes outcomes;
        auto ids = bench.post_receives(bench.node, from, true, outcomes);
        if (newest_first) std::ranges::reverse(ids);
        bench.measure(newest_first ? "cancel newest first" : "cancel oldest first", [&] {
          bench.repeat(ids.size(), [&](std::size_t i) { bench.node.cancel(ids[i]); });
          EXPECT_TRUE(outcomes.reach(ids.size(), ErrorCode::cancelled));
        });
      }
    }
  });
}

TEST_P(Depth, InspectingDrainingAndRevoking) {
  Scenario job(cast());
  play(job, [](const Bench& bench) {
    for (const From from : every_kind_of_source) {
      const Channel channel = bench.node.channel(1 + ChannelId(from));
      const Outcomes outcomes;
      bench.post_receives(channel, from, false, outcomes);
      bench.measure("inspect", [&] {
        bench.repeat(100, [&](std::size_t) { bench.node.inspect([](const Snapshot&) {}); });
      });
      bench.measure("post drains", [&] {
        bench.repeat(bench.depth, [&](std::size_t) { bench.node.drain(outcomes); });
      });
      bench.measure("revoke", [&] {
        channel.revoke("enough");
        EXPECT_TRUE(outcomes.reach(bench.depth, ErrorCode::revoked));
        EXPECT_TRUE(outcomes.reach(bench.depth, ErrorCode::ok));
      });
    }
  });
}

TEST_P(Depth, LosingAPeer) {
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    const Outcomes outcomes;
    Bench quarter = bench;
    quarter.depth /= 4;
    for (const From from : every_kind_of_source) {
      quarter.post_receives(bench.node, from, false, outcomes);
    }
    bench.repeat(bench.depth, [&](std::size_t i) { bench.node.send(1, i % 64, {}, outcomes); });
    catch_up(bench.node, 1);
    const Inbox<Clock::time_point> verdict;
    bench.node.on_peer_event([verdict](const PeerEvent&) { verdict(Clock::now()); });
    bench.measure("lose a peer", [&] {
      bench.job.mark("deep");
      EXPECT_TRUE(outcomes.reach(2 * bench.depth, ErrorCode::peer_lost));
      fmt::print("the errors took {} ms\n", (Clock::now() - verdict.next()) / 1ms);
    });
  };
  play(
      job, measured,
      [](const Bench& bench) {
        if (bench.node.rank() != 1) return;
        bench.repeat(bench.depth, [&](std::size_t i) { bench.node.channel(1).send(0, i, {}, {}); });
        catch_up(bench.node, 0);
      },
      [&] {
        job.await("deep");
        job.kill(1);
      });
}

TEST_P(Depth, Closing) {
  Scenario job(cast());
  play(job, [](const Bench& bench) {
    const Outcomes outcomes;
    Bench quarter = bench;
    quarter.depth /= 4;
    for (const From from : every_kind_of_source) {
      quarter.post_receives(bench.node, from, false, outcomes);
    }
    bench.repeat(bench.depth, [&](std::size_t i) {
      bench.node.send(1 + i % (bench.node.size() - 1), i, {}, [outcomes](const Completion& done) {
        if (!done.ok()) outcomes({.error = {ErrorCode::closed, {}}});
      });
    });
    std::jthread closer;
    bench.measure("close", [&] {
      closer = std::jthread([&] { bench.node.close(); });
      EXPECT_TRUE(outcomes.reach(2 * bench.depth, ErrorCode::closed));
    });
  });
}

/// Rank 0 is first the sender and then the receiver, since either end had a walk for each.
TEST_P(Depth, CancellingSends) {
  const auto send_and_cancel = [](const Bench& bench, bool newest_first) {
    const Rank peer = 1 - bench.node.rank();
    const Outcomes outcomes;
    std::vector<OperationId> ids;
    bench.repeat(bench.depth,
                 [&](std::size_t) { ids.push_back(bench.node.send(peer, 0, {}, outcomes)); });
    catch_up(bench.node, peer);
    if (newest_first) std::ranges::reverse(ids);
    bench.repeat(ids.size(), [&](std::size_t i) { bench.node.cancel(ids[i]); });
    EXPECT_TRUE(outcomes.reach(ids.size(), ErrorCode::cancelled));
  };
  const auto take_part = [&](const Bench& bench, unsigned round) {
    const bool is_sender = bench.node.rank() == round / 2;
    is_sender ? send_and_cancel(bench, round % 2 == 0)
              : catch_up(bench.node, 1 - bench.node.rank());
    bench.job.meet(fmt::format("cancelled {}", round), 2);
    EXPECT_EQ(inspect(bench.node).early_bytes, 0U);
    bench.job.meet(fmt::format("inspected {}", round), 2);
  };
  const auto both = [&](const Bench& bench) {
    for (unsigned round = 0; round < 4 && bench.node.rank() < 2; ++round) {
      const auto work = [&] { take_part(bench, round); };
      const std::string what = fmt::format("rank {} cancels its sends, {} first", round / 2,
                                           round % 2 == 0 ? "newest" : "oldest");
      bench.node.rank() == 0 ? bench.measure(what, work) : work();
    }
  };
  Scenario job(cast());
  play(job, both, both);
}

TEST_P(Depth, MatchingAmongTheMessagesOfAnOutsider) {
  static const Bytes block(16 * kib);
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    const Rank outsider = bench.node.size() - 1;
    const auto naming_it = receive(bench.node, Sources::of({1, outsider}), never_sent, 0);
    catch_up(bench.node, outsider);
    const Outcomes outcomes;
    bench.post_receives(bench.node, From::a_set, true, outcomes);
    bench.post_receives(bench.node, From::many_sets, true, outcomes);
    bench.measure("hold an outsider's messages", [&] {
      bench.job.mark("posted");
      catch_up(bench.node, outsider);
    });
    bench.measure("match", [&] {
      bench.job.mark("held");
      EXPECT_TRUE(outcomes.reach(2 * bench.depth, ErrorCode::ok));
    });
    EXPECT_TRUE(has_lost_nobody(bench.node));
  };
  play(job, measured, [](const Bench& bench) {
    const auto send_to_0 = [&](std::size_t count, ConstBuffer message) {
      bench.repeat(count, [&](std::size_t) { bench.node.send(0, 0, message, {}); });
    };
    if (bench.node.rank() == bench.node.size() - 1) {
      send_to_0(std::min<std::size_t>(bench.depth, 50'000), block);
      catch_up(bench.node, 0);
      bench.job.await("posted");
      send_to_0(bench.depth, {});
      catch_up(bench.node, 0);
    } else if (bench.node.rank() == 1) {
      bench.job.await("held");
      send_to_0(2 * bench.depth, {});
    }
  });
}

/// Every other rank sends its share of `depth` records on tags of its own, before any receive.
void run_ahead(const Bench& bench) {
  static const Bytes record(4 * kib);
  const Rank senders = bench.node.size() - 1;
  catch_up(bench.node, 0);
  bench.job.await("measuring");
  const Tally sent(bench.depth / senders);
  bench.repeat(bench.depth / senders, [&](std::size_t i) {
    bench.node.send(0, i * senders + bench.node.rank() - 1, record, sent);
  });
  catch_up(bench.node, 0);
  EXPECT_TRUE(sent.all_succeed());
}

void be_run_ahead_of(const Bench& bench) {
  // A mark would wait for the whole rush of new connections, and show it as one turn.
  for (Rank rank = 1; rank < bench.node.size(); ++rank) catch_up(bench.node, rank);
  bench.measure("hold and refuse", [&] {
    bench.job.mark("measuring");
    for (Rank rank = 1; rank < bench.node.size(); ++rank) catch_up(bench.node, rank);
  });
}

std::size_t records_ahead(const Bench& bench) {
  return bench.depth - bench.depth % (bench.node.size() - 1);
}

TEST_P(Depth, ReceivingFromAnyOfManyRefusedSenders) {
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    std::vector<Bytes> buffers(records_ahead(bench), Bytes(4 * kib));
    const std::size_t before = resident_bytes();
    be_run_ahead_of(bench);
    const Outcomes outcomes;
    bench.measure("receive from any rank", [&] {
      bench.repeat(records_ahead(bench), [&](std::size_t i) {
        bench.node.receive(Sources::any(), records_ahead(bench) - 1 - i, buffers[i], outcomes);
      });
      EXPECT_TRUE(outcomes.reach(records_ahead(bench), ErrorCode::ok));
    });
    // As docs/reference/sizing.md counts: the budget, each operation, and each connection.
    const std::size_t allowed =
        Options{}.early_budget_bytes + bench.depth * kib + bench.node.size() * (96 * kib) + 8 * mib;
    fmt::print("memory grew by {} MiB\n", (peak_resident_bytes() - before) / mib);
    EXPECT_TRUE(sanitized || peak_resident_bytes() < before + allowed);
    EXPECT_TRUE(has_lost_nobody(bench.node));
  };
  play(job, measured, run_ahead);
}

TEST_P(Depth, SubscribingToEveryTag) {
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    be_run_ahead_of(bench);
    const Outcomes outcomes;
    const Channel channel = bench.node;
    bench.measure("subscribe", [&] {
      bench.repeat(records_ahead(bench), [&](std::size_t i) {
        channel.subscribe(
            i, {}, [outcomes](const Message&) { outcomes({}); }, outcomes);
      });
      EXPECT_TRUE(outcomes.reach(records_ahead(bench), ErrorCode::ok));
    });
    bench.measure("revoke subscriptions", [&] {
      channel.revoke("enough");
      EXPECT_TRUE(outcomes.reach(records_ahead(bench), ErrorCode::revoked));
    });
  };
  play(job, measured, run_ahead);
}

TEST_P(Depth, HandlingOffers) {
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    std::vector<Bytes> buffers(records_ahead(bench), Bytes(4 * kib));
    be_run_ahead_of(bench);
    const Outcomes outcomes;
    std::atomic<std::size_t> accepted = 0;
    bench.measure("accept offers", [&] {
      bench.node.on_offer({}, [&](Offer offer) { offer.accept(buffers.at(accepted++), outcomes); });
      EXPECT_TRUE(outcomes.reach(records_ahead(bench), ErrorCode::ok));
    });
  };
  play(job, measured, run_ahead);
}

TEST_P(Depth, CompletingAllThatWaitedBehindOneMessage) {
  Scenario job(cast());
  const auto measured = [](const Bench& bench) {
    const Inbox<Offer> offers;
    bench.node.on_offer({0, 0}, offers);
    Offer first = offers.next();
    const Outcomes outcomes;
    bench.post_receives(bench.node, From::one_rank, true, outcomes);
    bench.job.mark("posted");
    catch_up(bench.node, 1);
    bench.measure("complete a line", [&] {
      first.accept({}, outcomes);
      EXPECT_TRUE(outcomes.reach(bench.depth + 1, ErrorCode::ok));
    });
  };
  play(job, measured, [](const Bench& bench) {
    if (bench.node.rank() != 1) return;
    bench.node.send(0, 0, {}, {});
    bench.job.await("posted");
    bench.repeat(bench.depth, [&](std::size_t) { bench.node.send(0, 0, {}, {}); });
    catch_up(bench.node, 0);
  });
}

/// All sets include rank 1, so the cancel takes every one. A message that rank 1 sends meanwhile
/// must pass them all, and reach the receive that was posted after the cancel.
TEST(ManySets, OnOneTagLetNoCancelHoldUpARecord) {
  constexpr Rank size = 18;
  constexpr std::size_t sets = sanitized ? 5'000 : 50'000;
  constexpr Tag crowded = 1;
  constexpr Tag other = 2;
  TurnMeter meter;
  Nodes nodes(size, {}, 1, {{0, &meter}});
  const Transfer oldest = receive(nodes[0], 1, crowded, 0);
  const Outcomes outcomes;
  for (unsigned set = 1; set <= sets; ++set) {
    std::vector<Rank> ranks{1};
    for (Rank rank = 2; rank < size; ++rank) {
      if (((set >> (rank - 2)) & 1U) != 0) ranks.push_back(rank);
    }
    nodes[0].receive(Sources::of(ranks), crowded, {}, outcomes);
  }
  const Transfer record = receive(nodes[0], 2, other, 0);
  inspect(nodes[0]);

  meter.start(nodes[0]);
  nodes[0].cancel(oldest.id());
  const Transfer spared = receive(nodes[0], Sources::of({1, 2}), crowded, 100);
  const Transfer sent = send(nodes[1], 0, crowded, pattern(100));
  EXPECT_THAT(send(nodes[2], 0, other, {}).wait(), Succeeded());
  EXPECT_THAT(oldest.wait(), FailedWith(ErrorCode::cancelled));
  EXPECT_TRUE(outcomes.reach(sets, ErrorCode::cancelled));
  EXPECT_TRUE(spared.holds(100));
  EXPECT_LT(meter.stop().count(), sanitized ? 500 : 20);
}

/// The new session begins while most of the sends still wait to be run.
TEST(DeepMailbox, CarriesNoSendToALostPeerIntoItsNextSession) {
  constexpr std::size_t sends = sanitized ? 50'000 : 200'000;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    TurnMeter runs_callbacks_inline;
    Node node = Node::join(options, options.rank == 0U ? runs_callbacks_inline : pool);
    if (node.rank() == 1) {
      if (node.generation() == 0) job.linger("joined");
      node.subscribe(0, {}, [](const Message&) {});
      job.mark("replaced");
      return job.await("over");
    }
    job.mark("joined");
    job.await("replaced");
    const Outcomes readmitted;
    const Outcomes sent;
    node.inspect([&](const Snapshot&) {
      node.readmit(1, readmitted);
      for (std::size_t i = 0; i < sends; ++i) node.send(1, 0, {}, sent);
    });
    EXPECT_TRUE(readmitted.reach(1, ErrorCode::ok));
    EXPECT_TRUE(sent.reach(sends, ErrorCode::peer_lost));
    EXPECT_THAT(send(node, 1, 0, {}).wait(), Succeeded());
    job.mark("over");
  });
  job.await("joined", 2);
  job.kill(1);
  job.restart(1);
}

/// The queue makes every turn as long as one on a crowded core. Posts must then get more than their
/// usual millisecond, or they pile up.
TEST(DeepMailbox, IsNotStarvedByLongTurns) {
  struct : ReadyQueue {
    void push(Batch batch) noexcept override {
      std::this_thread::sleep_for(100ms);
      ++turns;
      batch.run_all();
    }
    std::atomic<int> turns = 0;
  } slow;
  struct Inside : Channel {
    using Channel::core_;
  };
  const Node node = Node::join({}, slow);
  const Inbox<int> turns;
  node.drain([&](const Completion&) {
    for (int post = 0; post < 400; ++post) {
      (node.*&Inside::core_)->command([](auto&) { std::this_thread::sleep_for(500us); });
      TurnMeter::mark_turn(node);
    }
    node.drain([&](const Completion&) { turns(slow.turns); });
  });
  EXPECT_LT(turns.next(), 40);
}

TEST(Turns, TakeOnlyAPartOfAFullWindowOfSmallFrames) {
  static constexpr std::uint64_t sends = 4096;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    TurnMeter runs_callbacks_inline;
    Node node = Node::join(options, options.rank == 0U ? runs_callbacks_inline : pool);
    catch_up(node, 1 - node.rank());
    if (node.rank() == 1) {
      job.await("held");
      for (Tag tag = 0; tag < sends; ++tag) node.channel(1).send(0, tag, {}, {});
      inspect(node);
      job.mark("sent");
      catch_up(node, 0);
      job.await("over");
      std::ignore = Error(node.close());  // Its sends are never received.
      return;
    }
    // Each look asks for the next, so at most two turns lie between them.
    std::vector<std::uint64_t> early_bytes;
    std::atomic<bool> is_wanted = true;
    std::function<void(const Snapshot&)> look = [&](const Snapshot& now) {
      if (early_bytes.empty()) {
        job.mark("held");
        job.await("sent");
      }
      early_bytes.push_back(now.early_bytes);
      is_wanted ? node.inspect(look) : job.mark("over");
    };
    node.inspect(look);
    job.await("sent");
    catch_up(node, 1);
    is_wanted = false;
    job.await("over");
    std::vector<std::uint64_t> steps;
    std::adjacent_difference(early_bytes.begin(), early_bytes.end(), std::back_inserter(steps));
    EXPECT_LT(std::ranges::max(steps), early_bytes.back() / 3);
  });
}

}  // namespace
}  // namespace landfall::test
