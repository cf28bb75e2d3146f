#include <future>
#include <map>
#include <thread>

#include "tests/fuzz/tampering.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr Rank ranks = 3;

class Members {
 public:
  explicit Members(std::span<const std::byte> script) : script_(script) {
    nodes_.start_keeper();
    const CheckpointOptions options{script_.one_in(2) ? nodes_.job_dir() / "saved" : "", "fuzzing"};
    for (Rank rank = 0; rank < ranks; ++rank) members_.try_emplace(rank, nodes_[rank], options);
  }

  void play() {
    const std::array<std::function<void()>, 6> steps{[this] { restore(); }, [this] { save(1); },
                                                     [this] { save(2); },   [this] { leave(); },
                                                     [this] { restore(); }, [this] { finish(); }};
    const unsigned spoilt = script_.below(steps.size());
    for (unsigned step = 0; step < steps.size() && !has_stalled_; ++step) {
      if (step == spoilt) tamper_with_one_of(script_.pick({16, 128}), script_);
      steps.at(step)();
    }
    close_the_first(ranks);
  }

 private:
  void restore() {
    const auto views =
        on_all<NextView>([this](Rank rank, auto then) { nodes_[rank].next_view(then); });
    if (!std::ranges::all_of(views, &NextView::ok)) return;
    on_all<Restored>([&](Rank rank, auto then) {
      std::vector<PartId> parts;
      for (PartId part = 0; const Rank owner : deal_parts(views[rank].view, ranks)) {
        if (owner == rank) parts.push_back(part);
        ++part;
      }
      members_.at(rank).restore(views[rank].view, parts, then);
    });
  }

  void save(std::uint64_t step) {
    on_all([&](Rank rank, auto then) { members_.at(rank).save(step, {{rank, 0, block_}}, then); });
  }

  void leave() {
    auto closed = std::async(std::launch::async, [this] { nodes_[ranks - 1].close(); });
    if (closed.wait_for(1s) != std::future_status::ready) close_the_first(ranks - 1);
    closed.get();
    members_.erase(ranks - 1);
  }

  void finish() {
    on_all([this](Rank rank, auto then) { members_.at(rank).finish(then); });
  }

  template <typename Result = Completion>
  std::vector<Result> on_all(const auto& post) {
    const std::vector<Inbox<Result>> inboxes(members_.size());
    for (Rank rank = 0; rank < inboxes.size(); ++rank) post(rank, inboxes[rank]);
    std::vector<Result> results;
    for (const Inbox<Result>& inbox : inboxes) {
      if (inbox.stays_empty(1s)) close_the_first(ranks);
      results.push_back(inbox.next());
    }
    return results;
  }

  /// All at once, since one that closes may wait for those that stay.
  void close_the_first(Rank count) {
    has_stalled_ = true;
    std::vector<std::jthread> closers(count);
    for (Rank rank = 0; rank < count; ++rank)
      closers[rank] = std::jthread([this, rank] { nodes_[rank].close(); });
  }

  sim::Choices script_;
  const std::vector<std::byte> block_{script_.pick<std::size_t>({100, 100'000})};
  Nodes nodes_{ranks, [](Options& options) { options.log_sink = [](auto...) {}; }};
  std::map<Rank, Checkpoints> members_;
  bool has_stalled_ = false;
};

}  // namespace
}  // namespace landfall::test

/// The input chooses a change to one message of a save, a handover, a restore or a finish. Each
/// callback must run, at the latest when the nodes close.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  landfall::test::Members({data, size}).play();
  return 0;
}
