// Built with the sources of an earlier commit, so it may use only what the first one had.

#include "landfall/node.hpp"
#include "replay/messenger.hpp"

// Today's callbacks refer to this, and the earlier library does not define it.
constinit thread_local const landfall::TaskGroups* landfall::TaskGroups::innermost_ = nullptr;

namespace landfall::bench {
namespace {

class EarlierMessenger final : public replay::Messenger {
 public:
  explicit EarlierMessenger(ReadyQueue& queue)
      : node_(Node::join(Options::from_environment(), queue)) {}

  [[nodiscard]] Rank rank() const override { return node_.rank(); }
  [[nodiscard]] Rank size() const override { return node_.size(); }
  void send(Rank to, Tag tag, ConstBuffer block, std::int32_t priority, Callback then) override {
    node_.send(to, tag, block, std::move(then), {.priority = priority});
  }
  void receive(Rank from, Tag tag, MutableBuffer into, std::int32_t priority,
               Callback then) override {
    node_.receive(from, tag, into, std::move(then), {.priority = priority});
  }

 private:
  Node node_;
};

}  // namespace

extern "C" replay::Messenger* join_earlier_landfall(ReadyQueue& queue) {
  return new EarlierMessenger(queue);
}

}  // namespace landfall::bench
