#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "replay/messenger.hpp"
#include "replay/plan/plan.hpp"

namespace landfall::bench {

/// Spreads the blocks that the plan marks for relays over fixed trees of plain sends, as a task
/// runtime does over a system that has no relays. A rank passes a block on once it has all of it.
///
/// A rank's own tasks get the block only when its children have it, since the runner may free it
/// then. So every receive must be posted early. The leaves are no later for that.
class BroadcastTrees final : public replay::Messenger {
 public:
  /// `shape` is "direct", "binomial" or "chain". The callbacks of `inner` go to `queue`.
  BroadcastTrees(std::unique_ptr<Messenger> inner, ReadyQueue& queue, const replay::Plan& plan,
                 std::string_view shape);

  [[nodiscard]] Rank rank() const override { return inner_->rank(); }
  [[nodiscard]] Rank size() const override { return inner_->size(); }
  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override;
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override;

  void on_failure(std::function<void(const Error&)> handler) override {
    inner_->on_failure(std::move(handler));
  }
  void abort(std::string_view reason) override { inner_->abort(reason); }
  [[nodiscard]] std::unique_ptr<IdleWait> make_idle_wait() override {
    return inner_->make_idle_wait();
  }
  [[nodiscard]] std::uint32_t peak_sockets() override { return inner_->peak_sockets(); }
  [[nodiscard]] std::string host() override { return inner_->host(); }

 private:
  struct Place {
    Rank parent = 0;
    std::vector<Rank> children{};
  };

  void add_trees_of(const replay::Part& owner, std::string_view shape);

  std::unique_ptr<Messenger> inner_;
  ReadyQueue& queue_;
  std::map<Tag, Place> places_;  ///< This rank's, in the tree of each block that it owns or needs.
};

}  // namespace landfall::bench
