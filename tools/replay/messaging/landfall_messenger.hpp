#pragma once

#include "landfall/node.hpp"
#include "replay/messenger.hpp"
#include "replay/plan/part.hpp"

namespace landfall::replay {

class LandfallMessenger final : public Messenger {
 public:
  /// Joins the job.
  explicit LandfallMessenger(ReadyQueue& queue,
                             const Options& options = Options::from_environment())
      : node_(Node::join(options, queue)) {}

  [[nodiscard]] const Node& node() const { return node_; }
  [[nodiscard]] Rank rank() const override { return node_.rank(); }
  [[nodiscard]] Rank size() const override { return node_.size(); }

  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    channel_for(priority, block.bytes().size())
        .send(destination, tag, block, std::move(callback), {.priority = priority});
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    channel_for(priority, buffer.bytes().size())
        .receive(source, tag, buffer, std::move(callback), {.priority = priority});
  }

  void on_failure(std::function<void(const Error&)> handler) override;
  void abort(std::string_view reason) override;
  void open_urgent_channel() override;
  void note_work(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent) override {
    node_.note_work(expected, spent);
  }
  [[nodiscard]] std::unique_ptr<IdleWait> make_idle_wait() override {
    return node_.make_idle_wait();
  }
  [[nodiscard]] const Channel* store_channel() override { return &store_channel_; }
  [[nodiscard]] std::uint32_t peak_sockets() override { return snapshot().sockets_peak; }
  [[nodiscard]] std::string host() override;

 private:
  [[nodiscard]] const Channel& channel_for(std::int32_t priority, std::size_t bytes) const {
    return priority == urgent_priority && bytes <= max_urgent_bytes && has_urgent_channel_
               ? urgent_channel_
               : node_;
  }
  [[nodiscard]] Snapshot snapshot() const;

  Node node_;
  Channel store_channel_ = node_.channel(1);
  Channel urgent_channel_ = node_.channel(2);
  bool has_urgent_channel_ = false;
};

}  // namespace landfall::replay
