// On a network where some rank cannot be called, either `join` refuses or the job works.

#include "tests/bootstrap/two_hosts.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t tile_bytes = 8 * mib;

/// Sends a tile each way between the two last ranks, if all have joined.
void expect_refusal_or_tiles(std::vector<std::future<std::optional<Node>>> joins) {
  std::vector<std::optional<Node>> nodes;
  nodes.reserve(joins.size());
  for (auto& join : joins) nodes.push_back(join.get());
  if (!std::ranges::all_of(nodes, [](const auto& node) { return node.has_value(); })) return;
  const Node& one = *nodes.at(nodes.size() - 2);
  const Node& other = *nodes.back();
  const std::array transfers{receive(one, other.rank(), tag, tile_bytes),
                             receive(other, one.rank(), tag, tile_bytes),
                             send(one, other.rank(), tag, pattern(tile_bytes)),
                             send(other, one.rank(), tag, pattern(tile_bytes))};
  const KnownIssue issue("peer_lost");
  for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.wait(), Succeeded());
}

struct Network : ThreeHosts {
  std::future<std::optional<Node>> join(const Host& host, Options options) {
    options.interface.clear();
    options.join_timeout = 10s;
    return host.start([this, options] { return try_join(options, pool); });
  }

  ThreadPool pool{1, WorkerClass::normal};
};

/// Three hosts, of which two have no link.
TEST(Unreachable, HostsThatOnlyTheRootReachesAreRefusedOrWork) {
  if (!isolate()) return;
  Network hosts;
  std::vector<std::future<std::optional<Node>>> joins;
  for (const Host* host : {&hosts.a, &hosts.b, &hosts.c}) {
    joins.push_back(hosts.join(*host, hosts.files.by_folder(joins.size(), 3)));
  }
  expect_refusal_or_tiles(std::move(joins));
}

}  // namespace
}  // namespace landfall::test
