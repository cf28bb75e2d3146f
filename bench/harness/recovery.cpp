#include "bench/harness/recovery.hpp"

#include <csignal>
#include <stdexcept>

#include "landfall/block_on.hpp"
#include "replay/messaging/view_messenger.hpp"

namespace landfall::bench {
namespace {

View view_without_the_last_rank(const Node& node) {
  while (true) {
    const auto next = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (!next.ok()) throw std::runtime_error(next.error.message);
    if (node.rank() == node.size() - 1) std::raise(SIGKILL);
    if (next.view.members().size() < node.size()) return next.view;
  }
}

class Survivor final : public replay::Messenger {
 public:
  explicit Survivor(ReadyQueue& queue)
      : node_(queue), view_(node_, view_without_the_last_rank(node_.node())) {}

  [[nodiscard]] Rank rank() const override { return node_.rank(); }
  [[nodiscard]] Rank size() const override { return node_.size() - 1; }
  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    view_.send(destination, tag, block, priority, std::move(callback));
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    view_.receive(source, tag, buffer, priority, std::move(callback));
  }
  [[nodiscard]] const Channel* store_channel() override { return view_.store_channel(); }
  [[nodiscard]] std::string host() override { return node_.host(); }

 private:
  replay::LandfallMessenger node_;
  replay::ViewMessenger view_;
};

}  // namespace

System after_a_recovery(System landfall) {
  if (!landfall.is_landfall) throw std::invalid_argument("only Landfall recovers from a lost rank");
  landfall.join = [](ReadyQueue& queue) { return std::make_unique<Survivor>(queue); };
  return landfall;
}

}  // namespace landfall::bench
