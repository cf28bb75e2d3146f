// Small cases that the random load has led to, or cannot reach. cases.py says what each shows.
// Usage: history_cases NAME
#include <algorithm>
#include <mutex>
#include <numeric>
#include <vector>

#include "harness/forked_ranks.hpp"
#include "wire/greeting.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

std::array<char, 4 * kib> record;

MutableBuffer bytes(u64 count) { return {record.data(), count}; }

void filter_loopback(const std::string& rules) {
  shell(
      "nft 'flush ruleset; table ip faults { set cut { type ipv4_addr; flags dynamic; }; "
      "chain input { type filter hook input priority 0; " +
      rules + " }; }'");
}

void each_drain_reports_its_own_sends() {
  enum Step { may_receive, victim_joined, victim_died };
  start(0, [](const Node& node) {
    Outcome first;
    Outcome second;
    node.send(1, 1, record, {}, {.label = "step 1"});
    node.drain(first.callback());
    if (is_control) {
      reach(may_receive);
      first.wait(5);
    }
    await_step(victim_died);
    node.send(2, 2, record, {}, {.label = "step 2"});
    node.drain(second.callback());
    sleep_for(10);
    reach(may_receive);
    const bool holds = first.is_ok() && second.is(ErrorCode::peer_lost);
    judge(holds, "the first drain is {}, and the second {}", first.text(), second.text());
  });
  start(1, [](const Node& node) {
    await_step(may_receive);
    node.receive(0, 1, record, {});
  });
  const pid_t victim = start(2, [](const Node&) { reach(victim_joined); });
  await_step(victim_joined);
  sleep_for(1);
  crash(victim);
  reach(victim_died);
}

void a_held_drain_reports_a_failed_send() {
  enum Step { victim_joined, victim_died };
  start(0, [](const Node& node) {
    await_step(victim_died);
    Outcome drained;
    {
      const DrainHold hold = node.hold_drains();
      node.send(1, 1, record, {});
      node.drain(drained.callback());
    }
    const bool holds = drained.is(ErrorCode::peer_lost);
    judge(holds, "the drain is {}", drained.text());
  });
  const pid_t victim = start(1, [](const Node&) { reach(victim_joined); });
  await_step(victim_joined);
  sleep_for(1);
  crash(victim);
  reach(victim_died);
}

void every_long_wait_is_explained() {
  static std::atomic<bool> is_explained;
  const auto wait_in_vain = [](const Node& node) {
    if (!is_control) node.receive(Sources::any(), 99, {}, {}, {.label = "stop"});
    sleep_for(3);
    node.send(1, 7, record, {}, {.label = "halo"});
    sleep_for(12);
    judge(is_explained, "after 12 s, the log explains the send: {}", is_explained.load());
  };
  const auto read_the_log = [](Options& options) {
    options.warn_after = std::chrono::seconds(2);
    options.log_sink = [](LogLevel, std::string_view line) {
      if (line.find("halo") != std::string_view::npos) is_explained = true;
    };
  };
  start(0, wait_in_vain, {.adjust = read_the_log});
  start(1, stay_idle);
}

void half_the_copy_budget_is_accepted() {
  start(0, [](const Node& node) {
    const std::vector<char> block(32 * mib - (is_control ? 4 * kib : 0));
    Outcome sent;
    const ErrorCode code = node.send_copy(1, 1, block, sent.callback());
    judge(code == ErrorCode::ok && sent.is_ok(), "send_copy returned {}", name_of(code));
  });
  start(1, [](const Node& node) { node.subscribe(1, {.bytes = 64 * mib}, [](Message) {}); });
}

void no_message_slips_past_a_cancel() {
  enum Step { has_cancelled };
  start(0, [](const Node& node) {
    static std::array<std::array<char, 8>, 2> inboxes;
    Outcome first;
    Outcome second;
    const OperationId id = node.receive(1, 5, inboxes[0], first.callback());
    node.receive(is_control ? Sources(1) : Sources::of({1, 2}), 5, inboxes[1], second.callback());
    node.cancel(id);
    first.wait(5);
    reach(has_cancelled);
    const bool holds = first.is(ErrorCode::cancelled) && second.is(ErrorCode::cancelled, 3);
    judge(holds, "the first receive is {}, and the second {}", first.text(), second.text());
  });
  start(1, [](const Node& node) {
    await_step(has_cancelled);
    node.send(0, 5, {"first", 6}, {});
    node.send(0, 5, {"second", 7}, {});
  });
  start(2, stay_idle);
}

constexpr int restarts_of_rank_2 = 12;

void post_around_each_readmit(const Node& node) {
  static std::atomic<int> replacements;
  static std::atomic<u64> failed;
  static std::atomic<u64> misplaced;
  node.on_peer_event([](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) ++replacements;
  });
  reach(0);
  const Sources sources = is_control ? Sources(2) : Sources::of({1, 2});
  Tag tag = 0;
  for (int round = 1; round <= restarts_of_rank_2; ++round) {
    if (!until([=] { return replacements >= round; }, 20)) give_up("no replacement is ready");
    Outcome readmitted;
    for (int index = 0; index < 40'000; ++index) {
      if (index == 20'000) node.readmit(2, readmitted.callback());
      node.receive(sources, ++tag, {}, [](Completion done) {
        ++failed;
        if (done.peer != 2) ++misplaced;
      });
    }
    readmitted.wait(10);
    sleep_for(0.5);
    reach(round);
  }
  judge(misplaced == 0, "{} of {} errors name another rank", misplaced.load(), failed.load());
}

void errors_name_the_lost_source() {
  start(3, post_around_each_readmit);
  start(0, readmit_on_ready);
  start(1, readmit_on_ready);
  pid_t victim = start(2, stay_idle);
  for (int round = 0; round < restarts_of_rank_2; ++round) {
    await_step(round);
    sleep_for(0.3);
    crash(victim);
    victim = start(2, stay_idle);
  }
}

void close_under_four_senders(const Node& node) {
  static std::atomic<i64> open;
  static std::atomic<u64> overtaken;
  static std::array<u64, 4> newest;
  const auto keep_sending = [&node, deadline = now() + 4](Tag tag) {
    for (u64 number = 1; now() < deadline; ++number) {
      while (open > 2000) sleep_for(50e-6);
      ++open;
      node.send(1, tag, {record.data(), 64}, [tag, number](Completion) {
        if (number < newest[tag]) ++overtaken;
        newest[tag] = std::max(newest[tag], number);
        --open;
      });
    }
  };
  std::vector<std::jthread> senders;
  while (senders.size() < newest.size()) senders.emplace_back(keep_sending, senders.size());
  sleep_for(1);
  if (!is_control) (void)node.close();
  senders.clear();
  if (!until([] { return open == 0; }, 12)) give_up("sends are still pending");
  judge(overtaken == 0, "{} sends entered the queue behind a later one", overtaken.load());
}

void sends_stay_in_order_across_close() {
  // With one worker, callbacks run in the order of the queue.
  start(0, close_under_four_senders, {.workers = 1});
  start(1, [](const Node& node) {
    for (Tag tag = 0; tag < 4; ++tag) node.subscribe(tag, {}, [](Message) {});
  });
}

void a_cut_at_the_answer_to_readmit_hangs_nothing() {
  enum Step { survivor_joined, replacement_joined, cut_is_armed, cut_has_healed };
  start(0, [](const Node& node) {
    static std::atomic<int> readies;
    static Outcome first_readmit;
    node.on_peer_event([&node](const PeerEvent& event) {
      if (event.kind != PeerEvent::Kind::ready) return;
      await_step(cut_is_armed);
      if (readies++ == 0) return node.readmit(1, first_readmit.callback());
      node.readmit(1, [&node](Completion) { node.send(1, 1, {record.data(), 8}, {}); });
    });
    reach(survivor_joined);
    await_step(cut_is_armed);
    if (!first_readmit.is(ErrorCode::peer_lost, 11)) give_up("the cut missed the answer");
  });
  const pid_t victim = start(1, readmit_on_ready);
  await_step(survivor_joined);
  sleep_for(0.5);
  crash(victim);
  start(1, [](const Node& node) {
    readmit_on_ready(node);
    reach(replacement_joined);
    await_step(cut_has_healed);
    sleep_for(3);
    Outcome received;
    node.receive(0, 1, bytes(8), received.callback());
    const bool holds = received.wait(30);
    judge(holds, "the replacement's receive is {}", received.text());
  });
  await_step(replacement_joined);
  sleep_for(1);
  // The answer is a greeting behind 52 bytes of IP and TCP headers, and may have a frame with it.
  const u64 answer = 52 + sizeof(wire::Greeting);
  const std::string sizes =
      fmt::format("ip length {{ {}, {} }}", answer, answer + sizeof(wire::Frame));
  filter_loopback(fmt::format("tcp sport 7001 {} add @cut {{ ip saddr }}; ip saddr @cut drop;",
                              is_control ? "" : sizes));
  reach(cut_is_armed);
  sleep_for(12);
  filter_loopback("");
  reach(cut_has_healed);
}

void expect_revoke_from_a_leaver(void (*revoke)(const Channel&), const char* reason) {
  constexpr Rank others = 29;
  enum Step { has_subscribed };
  start(0, [=](const Node& node) {
    await_step(has_subscribed, others);
    revoke(node.channel(7));
    (void)node.close();
    ::_exit(0);
  });
  for (Rank rank = 1; rank <= others; ++rank) {
    start(rank, [=](const Node& node) {
      Outcome ended;
      node.channel(7).subscribe(
          1, {}, [](Message) {}, ended.callback());
      reach(has_subscribed);
      const bool holds =
          ended.is(ErrorCode::revoked) && ended.text().find(reason) != std::string::npos;
      judge_together(others, holds, ended.text());
    });
  }
}

void a_revoke_outlives_its_revoker() {
  expect_revoke_from_a_leaver([](const Channel& channel) { channel.revoke("why"); }, "why");
}

void a_close_revokes_on_request() {
  expect_revoke_from_a_leaver(
      [](const Channel& channel) { channel.receive(0, 1, {}, {}, {.revoke_on_close = true}); },
      "closed its node");
}

void a_restart_revokes_on_request() {
  enum Step { has_subscribed };
  static const auto try_barriers = [](const Node& node) {
    Outcome old;
    Outcome fresh;
    node.barrier(old.callback());
    Collectives group(node.channel(9));
    group.barrier(fresh.callback());
    const bool holds = old.is(ErrorCode::revoked) && fresh.is_ok();
    judge_together(4, holds, old.text() + ", and on a new channel " + fresh.text());
  };
  const auto outlive_the_restart = [](const Node& node) {
    static Outcome readmitted;
    node.on_peer_event([&node](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer, readmitted.callback());
    });
    Outcome met;
    Outcome ended;
    node.barrier(met.callback());
    met.wait();
    if (node.rank() == 0) node.channel(7).revoke_on_restart(3);
    node.channel(7).subscribe(
        1, {}, [](Message) {}, ended.callback());
    reach(has_subscribed);
    if (ended.is(ErrorCode::revoked) && readmitted.is_ok()) return try_barriers(node);
    judge(false, "the subscription is {}, and readmit {}", ended.text(), readmitted.text());
  };
  for (Rank rank = 0; rank < 3; ++rank) start(rank, outlive_the_restart);
  const pid_t victim = start(3, outlive_the_restart);
  await_step(has_subscribed, 4);
  sleep_for(0.2);
  crash(victim);
  start(3, try_barriers);
}

void a_member_closes_inside_a_barrier() {
  constexpr Rank leaver = 24;
  const auto play = [](const Node& node) {
    const bool enters = node.rank() != 1;
    Outcome barrier;
    Collectives all(node.channel(5));
    if (enters) all.barrier(barrier.callback());
    if (node.rank() == leaver) {
      sleep_for(0.5);
      (void)node.close();
      ::_exit(0);
    }
    if (enters && !barrier.is(ErrorCode::revoked, 3))
      judge(false, "the barrier is {}", barrier.text());
    std::vector<Rank> stayers(leaver);
    std::iota(stayers.begin(), stayers.end(), 0);
    std::vector<double> values(100'000, 1);
    Outcome sum;
    Collectives rest(node.channel(6), Sources::of(stayers));
    rest.allreduce(values, Reduce::sum, sum.callback());
    const bool holds = sum.is_ok() && values.back() == leaver;
    (void)node.close();
    judge_together(leaver, holds, "the others' sum is " + sum.text());
    ::_exit(0);
  };
  for (Rank rank = 0; rank <= leaver; ++rank) start(rank, play);
}

void disagree_in_four_ways(const Node& node) {
  const bool is_first = node.rank() == 0;
  std::vector<int> other_count(is_first ? 100'000 : 10);
  std::vector<int> integers(10);
  std::vector<float> floats(10);
  std::array<Outcome, 4> outcomes;
  std::vector<Collectives> groups;
  while (groups.size() < outcomes.size()) groups.emplace_back(node.channel(1 + groups.size()));

  groups[0].allreduce(other_count, Reduce::sum, outcomes[0].callback());
  is_first ? groups[1].allreduce(floats, Reduce::sum, outcomes[1].callback())
           : groups[1].allreduce(integers, Reduce::sum, outcomes[1].callback());
  outcomes[1].wait(5);
  groups[2].allreduce(integers, is_first ? Reduce::max : Reduce::min, outcomes[2].callback());
  is_first ? groups[3].multicast(1, 1, {record.data(), 10}, outcomes[3].callback())
           : groups[3].receive_multicast(0, 1, 1, bytes(9), outcomes[3].callback());

  for (const Outcome& outcome : outcomes) {
    const auto right =
        &outcome == &outcomes[3] ? ErrorCode::too_large : ErrorCode::invalid_argument;
    const bool holds = outcome.is(right) || (!is_first && outcome.is(ErrorCode::revoked));
    judge_together(2 * outcomes.size(), holds, outcome.text());
  }
}

void members_that_disagree_get_errors() {
  start(0, disagree_in_four_ways);
  start(1, disagree_in_four_ways);
}

}  // namespace

int main(int, char** argv) {
  play_case(argv[1], {
                         NAMED_CASE(each_drain_reports_its_own_sends),
                         NAMED_CASE(a_held_drain_reports_a_failed_send),
                         NAMED_CASE(every_long_wait_is_explained),
                         NAMED_CASE(half_the_copy_budget_is_accepted),
                         NAMED_CASE(no_message_slips_past_a_cancel),
                         NAMED_CASE(errors_name_the_lost_source),
                         NAMED_CASE(sends_stay_in_order_across_close),
                         NAMED_CASE(a_cut_at_the_answer_to_readmit_hangs_nothing),
                         NAMED_CASE(a_revoke_outlives_its_revoker),
                         NAMED_CASE(a_close_revokes_on_request),
                         NAMED_CASE(a_restart_revokes_on_request),
                         NAMED_CASE(a_member_closes_inside_a_barrier),
                         NAMED_CASE(members_that_disagree_get_errors),
                     });
}
