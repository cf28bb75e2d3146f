#include "bench/peers/peer_messenger.hpp"

#include "bench/harness/greetings.hpp"

namespace landfall::bench {

PeerMessenger::PeerMessenger(Endpoint endpoint, const Setup& setup, ReadyQueue& queue)
    : endpoint_(std::move(endpoint)), setup_(setup) {
  for (std::unique_ptr<Transport>& transport : endpoint_.transports) {
    const std::size_t lane = lanes_.size();
    const bool only_bulk = setup.record_lane_bytes > 0 && lane > 0;
    std::optional<unsigned> own_core;
    if (lane < setup.reserve && setup.reserve < setup.cores.size()) {
      own_core = setup.cores[setup.cores.size() - 1 - lane];
    }
    const Wait wait = only_bulk && !own_core ? Wait::sleep : setup.wait;
    lanes_.push_back(std::make_unique<Lane>(std::move(transport), queue, setup, wait, own_core));
  }
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    greet_all(*this, [&lane](bool is_send, Rank peer, Tag tag, Callback callback) {
      auto* const greeting = new Operation(is_send, peer, tag, {});
      greeting->callback = std::move(callback);
      lane->post(*greeting);
    });
  }
}

void PeerMessenger::send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
                         Callback callback) {
  const std::span bytes(const_cast<std::byte*>(block.bytes().data()), block.bytes().size());
  post(*new Operation(true, destination, tag, bytes), priority, std::move(callback));
}

void PeerMessenger::receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
                            Callback callback) {
  post(*new Operation(false, source, tag, buffer.bytes()), priority, std::move(callback));
}

void PeerMessenger::post(Operation& operation, std::int32_t priority, Callback callback) {
  operation.priority = priority;
  operation.callback = std::move(callback);
  const bool is_record =
      setup_.record_lane_bytes > 0 && operation.bytes.size() <= setup_.record_lane_bytes;
  const std::uint64_t key = setup_.by_peer ? rank() + operation.peer : operation.tag;
  lanes_[is_record ? 0 : lanes_.size() - 1 - key % setup_.lanes]->post(operation);
}

}  // namespace landfall::bench
