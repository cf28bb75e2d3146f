#include "bench/peers/peer_messenger.hpp"

#include "bench/harness/session.hpp"

namespace landfall::bench {
namespace {

/// In a larger job, connecting a full mesh in advance would hurt the peer's results.
constexpr Rank connect_all_up_to = 32;

}  // namespace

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
  if (size() <= connect_all_up_to) connect_all();
}

/// Spares the measurement the cost of connecting, as a user who preconnects would.
void PeerMessenger::connect_all() {
  Countdown pending(lanes_.size() * (size() - 1) * 2);
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    for (Rank step = 1; step < size(); ++step) {
      for (const bool is_send : {false, true}) {
        auto* const greeting =
            new Operation(is_send, (rank() + step) % size(), replay::Team::first_tag + 1, {});
        greeting->callback = [&pending](const Completion&) { pending.arrive(); };
        lane->post(*greeting);
      }
    }
  }
  pending.wait();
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
  lanes_[is_record ? 0 : lanes_.size() - 1 - operation.tag % setup_.lanes]->post(operation);
}

}  // namespace landfall::bench
