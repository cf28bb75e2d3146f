#include "receiver.hpp"

#include <algorithm>
#include <optional>

#include "landfall/adapters/detail/starpu_layout.hpp"

namespace landfall::starpu_mpi {
namespace {

using starpu::detail::moves_in_place;
using starpu::detail::pieces_of;

/// What a kept message costs beyond its bytes.
constexpr std::uint64_t overhead_bytes = 320;
/// A longer copy would hold up the network thread.
constexpr std::uint64_t most_bytes_copied_at_once = 256 << 10;

template <typename Key, typename Value>
std::optional<Value> take_oldest(std::multimap<Key, Value>& all, const Key& key) {
  const auto oldest = all.lower_bound(key);
  if (oldest == all.end() || oldest->first != key) return std::nullopt;
  return std::move(all.extract(oldest).mapped());
}

}  // namespace

struct Receiver::Arrival {
  Channel parking;
  std::uint64_t size;
  std::uint64_t number;
  std::optional<Request> receive{};
  std::optional<Packed> memory{};          ///< Unless its bytes go straight into the handle.
  OperationId parked = OperationId::none;  ///< The receive that waits for a buffer.
  std::uint64_t charge = 0;
  bool has_bytes = false;

  std::vector<MutableBuffer> make_buffer() {
    if (receive && moves_in_place(receive->handle) &&
        starpu_data_get_size(receive->handle) == size) {
      return pieces_of<MutableBuffer>(receive->handle);
    }
    return {MutableBuffer(memory.emplace(size).bytes())};
  }
};

void Receiver::serve(const Channel& channel) {
  channel.on_offer({}, [this, channel](Offer offer) { handle_offer(channel, std::move(offer)); },
                   {}, {.at_once = true});
}

void Receiver::receive(Request request, bool keeps_task_order) {
  starpu_data_handle_t handle = request.handle;
  transfers_.begin(
      handle, STARPU_W, keeps_task_order,
      [this, request = std::move(request)]() mutable { handle_ready(std::move(request)); });
}

void Receiver::handle_offer(const Channel& channel, Offer offer) {
  const Channel parking = channel.channel(offer.header() & ~synchronous);
  const Key key{parking.id(), offer.source(), offer.tag()};
  const std::lock_guard lock(mutex_);
  const bool is_synchronous = (offer.header() & synchronous) != 0;
  const auto arrival = std::make_shared<Arrival>(
      Arrival{parking, offer.size(), ++arrivals_, take_oldest(receives_, key)});
  if (!arrival->receive) early_.emplace(key, arrival);
  if (arrival->receive || (!is_synchronous && try_to_charge(*arrival))) {
    return offer.accept_scatter(arrival->make_buffer(), on_bytes_of(arrival), {.at_once = true});
  }
  // Sends fail in their order, so the sender parks those of a tag in the order of these receives.
  arrival->parked = parking.receive_scatter(offer.source(), offer.tag(), {}, on_bytes_of(arrival),
                                            {.label = why_parked(is_synchronous),
                                             .exact_size = true,
                                             .buffer_follows = true,
                                             .at_once = true});
  offer.reject();
  if (!is_synchronous) awaiting_budget_.emplace(arrival->number, arrival);
}

void Receiver::handle_ready(Request request) {
  const Key key{request.parking.id(), request.peer, request.tag};
  std::unique_lock lock(mutex_);
  const ArrivalRef arrival = take_oldest(early_, key).value_or(nullptr);
  if (!arrival) {
    receives_.emplace(key, std::move(request));
    return;
  }
  arrival->receive = std::move(request);
  if (arrival->parked != OperationId::none) unpark(*arrival);
  if (!arrival->has_bytes) return;
  lock.unlock();
  deliver(arrival);
}

Callback Receiver::on_bytes_of(ArrivalRef arrival) {
  return [this, arrival = std::move(arrival)](const Completion& done) {
    check(done);
    std::unique_lock lock(mutex_);
    arrival->has_bytes = true;
    if (!arrival->receive) return;
    lock.unlock();
    deliver(arrival);
  };
}

void Receiver::deliver(ArrivalRef arrival) {
  if (!arrival->memory) return transfers_.finish(*std::move(arrival->receive));
  // Releasing a handle may deliver the next message into it, and that chain can be of any length.
  static thread_local bool is_delivering = false;
  if (moves_in_place(arrival->receive->handle) && arrival->size <= most_bytes_copied_at_once &&
      !std::exchange(is_delivering, true)) {
    unpack_and_finish(*arrival);
    is_delivering = false;
  } else {
    transfers_.run_aside([this, arrival = std::move(arrival)] { unpack_and_finish(*arrival); });
  }
}

void Receiver::unpack_and_finish(Arrival& arrival) {
  unpack(arrival);
  {
    const std::lock_guard lock(mutex_);
    refund(arrival);
  }
  transfers_.finish(*std::move(arrival.receive));
}

void Receiver::unpack(Arrival& arrival) {
  const Request& receive = *arrival.receive;
  Packed packed = *std::move(arrival.memory);
  if (!moves_in_place(receive.handle))
    return transfers_.datatypes().unpack(std::move(packed), receive.handle);
  const std::size_t expected = starpu_data_get_size(receive.handle);
  if (arrival.size != expected) {
    fail("rank {} sent {} bytes on tag {} for a handle of {}", receive.peer, arrival.size,
         receive.tag, expected);
  }
  const std::byte* next = packed.bytes().data();
  for (const MutableBuffer& piece : pieces_of<MutableBuffer>(receive.handle)) {
    std::copy_n(next, piece.bytes().size(), piece.bytes().data());
    next += piece.bytes().size();
  }
}

bool Receiver::try_to_charge(Arrival& arrival) {
  const std::uint64_t charge = arrival.size + overhead_bytes;
  if (charged_bytes_ > 0 && charged_bytes_ + charge > budget_bytes_) return false;
  charged_bytes_ += arrival.charge = charge;
  return true;
}

void Receiver::unpark(Arrival& arrival) {
  arrival.parking.supply_buffer(std::exchange(arrival.parked, OperationId::none),
                                arrival.make_buffer());
  awaiting_budget_.erase(arrival.number);
}

void Receiver::refund(const Arrival& arrival) {
  charged_bytes_ -= arrival.charge;
  while (!awaiting_budget_.empty()) {
    const ArrivalRef oldest = awaiting_budget_.begin()->second;
    if (!try_to_charge(*oldest)) return;
    unpark(*oldest);
  }
}

}  // namespace landfall::starpu_mpi
