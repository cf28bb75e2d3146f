#pragma once

#include <memory>
#include <utility>

#include "landfall/node.hpp"
#include "replay/messenger.hpp"

namespace landfall::timing {

/// For a host whose adapter is a ready queue, and so needs nothing of a post.
struct PlainPosts {
  static void send(const Channel& channel, Rank destination, Tag tag, ConstBuffer block,
                   std::int32_t priority, Callback callback) {
    channel.send(destination, tag, block, std::move(callback), {.priority = priority});
  }
  static void receive(const Channel& channel, Rank source, Tag tag, MutableBuffer buffer,
                      std::int32_t priority, Callback callback) {
    channel.receive(source, tag, buffer, std::move(callback), {.priority = priority});
  }
};

/// A messenger whose callbacks run as tasks of a host runtime. `Host` gives the node its queue,
/// and posts each operation in the way that its adapter is meant to be used.
template <typename Host>
class Hosted final : public replay::Messenger {
 public:
  template <typename... Arguments>
  explicit Hosted(Arguments... arguments) : host_(arguments...) {}

  [[nodiscard]] Rank rank() const override { return node_.rank(); }
  [[nodiscard]] Rank size() const override { return node_.size(); }

  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    host_.send(node_, destination, tag, block, priority, std::move(callback));
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    host_.receive(node_, source, tag, buffer, priority, std::move(callback));
  }

 private:
  Host host_;
  Node node_ = Node::join(Options::from_environment(), host_.queue());
};

std::unique_ptr<replay::Messenger> join_on_onetbb(int workers);
std::unique_ptr<replay::Messenger> join_on_openmp(int workers);
std::unique_ptr<replay::Messenger> join_on_starpu(int workers);

}  // namespace landfall::timing
