// Two partitions that the network alone cannot tell from crashes. In each, once a replacement's
// `join` has returned, no rank may complete a receive from the old process.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <optional>
#include <stdexcept>

#include "tests/cluster/stopping_queue.hpp"
#include "tests/cluster/traffic.hpp"
#include "tests/support/by_hosts.hpp"

namespace landfall::test::partitions {

inline constexpr std::size_t size = 100;

/// Empty if `join` has waited in vain.
inline std::optional<Node> join_within(std::chrono::seconds time, Options options,
                                       ReadyQueue& queue) {
  options.join_timeout = time;
  try {
    return Node::join(options, queue);
  } catch (const Exception& error) {
    if (error.code() != ErrorCode::join_failed) throw;
    return std::nullopt;
  }
}

/// Given a process's number and its options, it says how that finds the job.
using Meeting = std::function<Options(Rank process, Options)>;

inline Options by_folder(Rank /*process*/, Options options) { return options; }

/// Process N has the address 198.18.0.N+1, and lists itself there.
inline Options by_hosts(Rank process, Options options) {
  std::string hosts;
  for (Rank rank = 0; rank < options.size; ++rank)
    hosts += fmt::format("198.18.0.{}\n", 1 + (rank == options.rank ? process : rank));
  return by_host_list(std::move(options), hosts);
}

// Each returns whether a rank took the old process's message.

/// Processes 2 and 3 replace ranks 0 and 1. Each reaches only the other rank's old process.
inline bool replace_each_side_from_the_other(const Meeting& meet) {
  Scenario job({.ranks = 4, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    const Rank process = options.rank;
    if (process >= 2) job.await("fault");
    options.restarted = process >= 2;
    options.rank %= 2;
    options.size = 2;
    const auto node = join_within(15s, meet(process, options), queue);
    if (!node && process < 2) throw std::runtime_error("the job did not start");
    const Inbox<PeerEvent> events;
    if (node) node->on_peer_event(events);
    if (node && process >= 2) job.mark("replaced");
    job.mark(process < 2 ? "joined" : "join ended");
    job.await("join ended", 2);
    if (job.count("replaced") < 2 || process % 3 == 0) job.linger("checked");
    if (process == 1) {
      const Completions readmitted;
      node->readmit(0, readmitted);
      readmitted.next();
      const auto sent = send(*node, 0, tag, pattern(size));
      job.linger("checked");
    }
    const auto received = receive(*node, 1, tag, size);
    if (!received.stays_pending(3s) && received.wait().ok()) job.mark("taken");
    job.linger("checked");
  });
  job.await("joined", 2);
  job.cut_both_ways({0, 3}, {1, 2});
  job.await("checked", 4);
  job.kill({0, 1, 2, 3});
  return job.count("taken") > 0;
}

/// The receiver stops inside a completion, and then its host refuses every call.
inline bool replace_beside_a_firewall(const Meeting& meet) {
  constexpr Rank sender = 1;
  constexpr Rank receiver = 2;
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& given, ReadyQueue& pool) {
    const Options options = meet(given.rank, given);
    StoppingQueue queue(pool, [&] {
      if (job.count("replaced") > 0) job.mark("taken");
    });
    if (job.count("fault") > 0) {
      const auto replacement = join_within(12s, options, queue);
      if (replacement) job.mark("replaced");
      job.linger("join ended");
    }
    const Node node = Node::join(options, queue);
    if (node.rank() == 0) job.linger("ready");
    catch_up(node, sender + receiver - node.rank());
    if (node.rank() == sender) {
      job.await("armed");
      const auto sent = send(node, receiver, tag, pattern(size));
      job.linger("ready");
    }
    const auto received = receive(node, sender, tag, size);
    queue.stop_at_next_push();
    job.mark("armed");
    received.wait();
    job.linger("checked");
  });
  job.await("ready", 2);
  await_stop(job, receiver);
  filter_input(job, receiver, "meta l4proto tcp reject with tcp reset");
  job.kill(sender);
  job.restart(sender);
  job.await("join ended");
  job.resume(receiver);
  job.await("checked");
  job.kill({0, sender, receiver});
  return job.count("taken") > 0;
}

}  // namespace landfall::test::partitions
