#include "tests/support/nodes.hpp"

#include <future>

#include "launch/base/launch_log.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/usual_threads.hpp"

namespace landfall::test {

Nodes::Nodes(Rank size, Configure configure, unsigned workers, std::map<Rank, ReadyQueue*> queues)
    : configure_(std::move(configure)), queues_(std::move(queues)), pools_(size), nodes_(size) {
  // Background workers would starve beside other tests on a busy machine.
  for (auto& pool : pools_) pool = std::make_unique<ThreadPool>(workers, WorkerClass::normal);
  std::vector<std::future<void>> joins;
  for (Rank rank = 0; rank < size; ++rank) {
    joins.push_back(std::async(std::launch::async, [this, rank] { join(rank); }));
  }
  for (auto& joined : joins) joined.get();
}

Nodes::~Nodes() {
  for (std::optional<Node>& node : nodes_) {
    if (node) std::ignore = Error(node->close());  // A test may leave transfers pending.
    node.reset();
  }
}

void Nodes::start_keeper() {
  stop_keeper();
  keeper_ = std::make_shared<launch::LaunchLog>(Options{.job_dir = job_dir(), .interface = "lo"},
                                                membership::KeeperSettings{});
}

std::optional<Node> Nodes::replace(Rank rank) {
  std::optional<Node> old = std::move(nodes_.at(rank));
  nodes_[rank].reset();
  join(rank);
  return old;
}

void Nodes::join(Rank rank) {
  Options options;
  options.rank = rank;
  options.size = static_cast<Rank>(nodes_.size());
  options.job_dir = folder_.path();
  options.interface = "lo";
  options.join_timeout = patience;
  options.restarted = true;  // It changes nothing until the job has started.
  if (configure_) configure_(options);
  keep_usual_threads(options);
  ReadyQueue& queue = queues_.contains(rank) ? *queues_.at(rank) : *pools_[rank];
  nodes_[rank].emplace(Node::join(options, queue));
}

}  // namespace landfall::test
