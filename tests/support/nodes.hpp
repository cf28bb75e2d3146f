#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "landfall/landfall.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {

using Configure = std::function<void(Options&)>;

/// A whole job in this process, over loopback. Each rank has its own pool.
///
///     Nodes nodes(2);
///     const auto received = receive(nodes[1], 0, tag, 100);
///     EXPECT_THAT(send(nodes[0], 1, tag, pattern(100)).wait(), Succeeded());
///     EXPECT_TRUE(received.holds(100));
class Nodes {
 public:
  /// `configure` sees each rank's options, with `rank` set, before it joins. The ranks in `queues`
  /// use those in place of their pools.
  explicit Nodes(Rank size, Configure configure = {}, unsigned workers = 1,
                 std::map<Rank, ReadyQueue*> queues = {});
  /// A test may leave sends without a callback pending.
  ~Nodes();

  Node& operator[](Rank rank) { return nodes_.at(rank).value(); }
  ThreadPool& pool(Rank rank) { return *pools_.at(rank); }

  /// Views need one. A second call restarts it.
  void start_keeper();
  void stop_keeper() { keeper_.reset(); }
  [[nodiscard]] const std::filesystem::path& job_dir() const { return folder_.path(); }

  /// Destroys the rank's node. Its pool stays.
  void destroy(Rank rank) { nodes_.at(rank).reset(); }
  /// Joins a replacement, and hands back the rank's old node if it is still there.
  std::optional<Node> replace(Rank rank);

 private:
  void join(Rank rank);

  TemporaryFolder folder_;
  std::shared_ptr<void> keeper_;
  Configure configure_;
  std::map<Rank, ReadyQueue*> queues_;
  std::vector<std::unique_ptr<ThreadPool>> pools_;
  std::vector<std::optional<Node>> nodes_;
};

}  // namespace landfall::test
