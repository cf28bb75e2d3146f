#pragma once

#include <fmt/format.h>

#include "launch/base/launch_log.hpp"
#include "tests/bootstrap/joining.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

/// Waits until `node` knows these generations of all ranks.
inline bool learns(const Node& node, const std::vector<std::uint32_t>& generations) {
  return eventually([&] {
    return std::ranges::equal(inspect(node).peers, generations, {}, &PeerSnapshot::generation);
  });
}

/// Nodes in this process that join by a hosts file, and their keeper.
struct HostsJob {
  explicit HostsJob(Rank size) : nodes(size) {
    files.write_hosts(fmt::format("localhost slots={}\n", size));
    log.emplace(files.by_hosts(0, size));
    std::vector<std::future<Node>> joinings;
    for (Rank rank = 0; rank < size; ++rank)
      joinings.push_back(start_anew(files.by_hosts(rank, size)));
    for (Rank rank = 0; rank < size; ++rank) nodes[rank].emplace(joinings[rank].get());
  }

  /// As a replacement.
  std::future<Node> start(const Options& options, const char* job_id = "12.0") {
    return start_anew(replacing(options), job_id);
  }

  std::future<Node> start_anew(Options options, const char* job_id = "12.0") {
    options.job_id = job_id;
    if (log) options.keeper = log->address();
    return std::async(std::launch::async, [this, options] { return Node::join(options, pool); });
  }

  JobFiles files;
  std::optional<launch::LaunchLog> log;
  ThreadPool pool{1, WorkerClass::normal};
  std::vector<std::optional<Node>> nodes;
};

}  // namespace landfall::test
