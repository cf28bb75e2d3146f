#pragma once

#include "landfall/node.hpp"
#include "landfall/view.hpp"
#include "replay/messaging/landfall_messenger.hpp"

namespace landfall::replay {

/// A node's messenger, on the channels of one view. The end of the view is its only failure.
class ViewMessenger final : public Messenger {
 public:
  ViewMessenger(LandfallMessenger& node, const View& view)
      : node_(node), view_(view), channel_(view.channel(0)), store_channel_(view.channel(1)) {}

  [[nodiscard]] Rank rank() const override { return node_.rank(); }
  [[nodiscard]] Rank size() const override { return node_.size(); }

  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    channel_.send(destination, tag, block, std::move(callback), {.priority = priority});
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    channel_.receive(source, tag, buffer, std::move(callback), {.priority = priority});
  }

  void on_failure(std::function<void(const Error&)> handler) override {
    // Even tasks that fill all workers are cut short.
    view_.on_end(AtOnce([handler = std::move(handler)](const Completion& ended) {
      if (ended.error.code == ErrorCode::revoked) handler(ended.error);
    }));
  }
  void abort(std::string_view reason) override { node_.abort(reason); }
  void note_work(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent) override {
    node_.note_work(expected, spent);
  }
  [[nodiscard]] const Channel* store_channel() override { return &store_channel_; }
  [[nodiscard]] std::uint32_t peak_sockets() override { return node_.peak_sockets(); }

 private:
  LandfallMessenger& node_;
  View view_;
  Channel channel_;
  Channel store_channel_;
};

}  // namespace landfall::replay
