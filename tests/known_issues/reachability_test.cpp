// On a network where some rank cannot be called, either `join` refuses or the job works.

#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"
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

/// Hosts `a` and `b`, which are 10.9.0.1 and 10.9.0.2 on a cable between them.
struct TwoHosts {
  void connect() const {
    a.connect(b, "cable");
    a.ip("addr add 10.9.0.1/24 dev cable");
    b.ip("addr add 10.9.0.2/24 dev cable");
  }

  std::future<std::optional<Node>> join(const Host& host, Options options) {
    options.interface.clear();
    options.join_timeout = 10s;
    return host.start([this, options] { return try_join(options, pool); });
  }

  Host a;
  Host b;
  JobFiles files;
  ThreadPool pool{1, WorkerClass::normal};
};

/// Three hosts, with a network of its own for each pair.
TEST(Unreachable, AnAddressThatOnlySomeRanksReachIsRefusedOrWorks) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.connect();
  const Host c;
  hosts.a.connect(c, "second");
  hosts.a.ip("addr add 10.9.1.1/24 dev second");
  c.ip("addr add 10.9.1.3/24 dev second");
  hosts.b.connect(c, "third");
  hosts.b.ip("addr add 10.9.2.2/24 dev third");
  c.ip("addr add 10.9.2.3/24 dev third");
  std::vector<std::future<std::optional<Node>>> joins;
  for (const Host* host : {&std::as_const(hosts.a), &std::as_const(hosts.b), &c}) {
    joins.push_back(hosts.join(*host, hosts.files.by_folder(joins.size(), 3)));
  }
  expect_refusal_or_tiles(std::move(joins));
}

}  // namespace
}  // namespace landfall::test
