#include "receiver.hpp"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "joining.hpp"
#include "landfall/adapters/detail/starpu_layout.hpp"

namespace landfall::starpu_mpi {
namespace {

using starpu::detail::bytes_of;
using starpu::detail::moves_in_place;
using starpu::detail::pieces_of;

/// What a kept message costs beyond its bytes.
constexpr std::uint64_t overhead_bytes = 320;

template <typename Key, typename Value>
auto find_oldest(std::multimap<Key, Value>& all, const Key& key) {
  const auto oldest = all.lower_bound(key);
  return oldest != all.end() && oldest->first == key ? oldest : all.end();
}

template <typename Key, typename Value>
std::optional<Value> take_oldest(std::multimap<Key, Value>& all, const Key& key) {
  const auto oldest = find_oldest(all, key);
  if (oldest == all.end()) return std::nullopt;
  return std::move(all.extract(oldest).mapped());
}

void unpack(Packed packed, const Request& receive) {
  if (!moves_in_place(receive.handle)) return datatypes().unpack(std::move(packed), receive.handle);
  const std::size_t expected = bytes_of(receive.handle);
  if (packed.bytes().size() != expected) {
    fail("rank {} sent {} bytes on tag {} for a handle of {}", receive.peer, packed.bytes().size(),
         receive.tag, expected);
  }
  const std::byte* next = packed.bytes().data();
  for (const MutableBuffer& piece : pieces_of<MutableBuffer>(receive.handle)) {
    std::copy_n(next, piece.bytes().size(), piece.bytes().data());
    next += piece.bytes().size();
  }
}

}  // namespace

struct Receiver::Arrival {
  Key key;
  std::uint64_t size;
  std::uint64_t number;
  bool is_synchronous;
  std::optional<Request> receive{};
  std::optional<Packed> memory{};          ///< Unless its bytes go straight into the handle.
  OperationId parked = OperationId::none;  ///< The receive that waits for a buffer.
  std::uint64_t charge = 0;
  bool has_bytes = false;

  [[nodiscard]] Stream stream() const { return {std::get<0>(key), std::get<1>(key)}; }
  [[nodiscard]] Key parked_key() const {
    const auto [peer, parking, tag] = key;
    return {peer, parking + (is_synchronous ? synchronous : 0), tag};
  }

  std::vector<MutableBuffer> make_buffer() {
    if (receive && moves_in_place(receive->handle) && bytes_of(receive->handle) == size) {
      return pieces_of<MutableBuffer>(receive->handle);
    }
    return {MutableBuffer(memory.emplace(size).bytes())};
  }
};

void Receiver::serve(const Channel& offers) {
  offers_ = offers;
  offers.on_offer({}, [this](Offer offer) { handle_offer(std::move(offer)); }, {},
                  {.at_once = true});
}

void Receiver::receive(Request request, bool keeps_task_order) {
  starpu_data_handle_t handle = request.handle;
  transfers_.begin(
      handle, STARPU_W, keeps_task_order,
      [this, request = std::move(request)]() mutable { handle_ready(std::move(request)); });
}

void Receiver::handle_left(Rank peer) {
  const std::lock_guard lock(mutex_);
  left_.insert(peer);
  check_has_not_left(peer);
}

// StarPU-MPI reads a communicator only while a receive waits, and fails if it has read a message in
// vain. A program that leaves only a sender's last ones succeeds there.
void Receiver::report_leftovers(bool may_fail) {
  const std::lock_guard lock(mutex_);
  if (early_.empty()) return;
  const auto passed = std::ranges::find_if(early_, [&](const auto& early) {
    return early.second->number < newest_matched_[early.second->stream()];
  });
  const auto [peer, parking, tag] = (passed != early_.end() ? passed : early_.begin())->first;
  const std::string text = fmt::format(
      "rank {} ends without a receive for {} of its messages, such as the one from rank {} on tag "
      "{}",
      offers_->rank(), early_.size(), peer, tag);
  if (may_fail && passed != early_.end()) fail("{}", text);
  fmt::print(stderr, "landfall-starpu-mpi: {}\n", text);
}

bool Receiver::lacks_budget() {
  const std::lock_guard lock(mutex_);
  return !awaiting_budget_.empty();
}

void Receiver::raise_budget(bool is_sure) {
  const std::size_t sharers = ranks_on_this_host();
  const std::uint64_t most = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 4 / sharers;
  const std::lock_guard lock(mutex_);
  if (awaiting_budget_.empty()) return;
  const std::uint64_t needed =
      charged_bytes_ + awaiting_budget_.begin()->second->size + overhead_bytes;
  const std::string cause = fmt::format(
      "rank {}'s early budget is full, and the ranks wait for each other", offers_->rank());
  if (needed > most && !is_sure) return;
  if (needed > most)
    fail("{}. The program needs a LANDFALL_EARLY_BUDGET of over {} MiB", cause, needed >> 20);
  budget_bytes_ = std::min(2 * needed, most);
  fmt::print(stderr,
             "landfall-starpu-mpi: {}. It now keeps up to {} KiB, and never over 1/{} of the "
             "host's memory. Raise LANDFALL_EARLY_BUDGET to avoid this pause\n",
             cause, budget_bytes_ >> 10, 4 * sharers);
  unpark_what_fits();
}

void Receiver::check_has_not_left(Rank peer) const {
  if (!left_.contains(peer)) return;
  const auto first = receives_.lower_bound({peer, 0, 0});
  if (first != receives_.end() && first->second.peer == peer)
    fail("rank {} has left without sending the message on tag {}", peer, first->second.tag);
}

void Receiver::handle_offer(Offer offer) {
  const ChannelId parking = offer.header() & ~synchronous;
  if (!is_parking_channel(parking))
    fail("rank {} sent a message whose header {} names no communicator", offer.source(),
         offer.header());
  const Key key{offer.source(), parking, offer.tag()};
  const std::lock_guard lock(mutex_);
  const bool is_synchronous = (offer.header() & synchronous) != 0;
  const auto arrival = std::make_shared<Arrival>(
      Arrival{key, offer.size(), ++arrivals_, is_synchronous, take_oldest(receives_, key)});
  if (arrival->receive) {
    add_matched(arrival);
    transfers_.add_resting(offer.source(), -1);
  } else {
    early_.emplace(key, arrival);
  }
  if (arrival->receive || (!is_synchronous && try_to_charge(*arrival))) {
    return offer.accept_scatter(arrival->make_buffer(), on_bytes_of(arrival), {.at_once = true});
  }
  // Sends fail in their order, so the sender parks those of a tag in the order of these receives.
  arrival->parked = offers_->channel(offer.header())
                        .receive_scatter(offer.source(), offer.tag(), {}, on_bytes_of(arrival),
                                         {.label = why_parked(is_synchronous),
                                          .exact_size = true,
                                          .buffer_follows = true,
                                          .at_once = true});
  offer.reject();
  parked_.emplace(arrival->parked_key(), arrival);
  await_budget(arrival->parked_key());
}

void Receiver::handle_ready(Request request) {
  const Rank peer = request.peer;
  const Key key{peer, request.parking, request.tag};
  const std::lock_guard lock(mutex_);
  const ArrivalRef arrival = take_oldest(early_, key).value_or(nullptr);
  if (!arrival) {
    receives_.emplace(key, std::move(request));
    transfers_.add_resting(peer, 1);
    return check_has_not_left(peer);
  }
  arrival->receive = std::move(request);
  add_matched(arrival);
  if (arrival->parked == OperationId::none) return deliver_in_order(key);
  unpark(*arrival);
  unpark_what_fits();
}

void Receiver::add_matched(const ArrivalRef& arrival) {
  matched_.emplace(arrival->key, arrival);
  if (early_.empty()) return newest_matched_.clear();
  std::uint64_t& newest = newest_matched_[arrival->stream()];
  newest = std::max(newest, arrival->number);
}

Callback Receiver::on_bytes_of(ArrivalRef arrival) {
  return [this, arrival = std::move(arrival)](const Completion& done) {
    check(done);
    const std::lock_guard lock(mutex_);
    arrival->has_bytes = true;
    deliver_in_order(arrival->key);
  };
}

void Receiver::deliver_in_order(const Key& key) {
  auto next = matched_.lower_bound(key);
  while (next != matched_.end() && next->first == key && next->second->has_bytes) {
    transfers_.run_aside([this, arrival = std::move(next->second)] { deliver(*arrival); });
    next = matched_.erase(next);
  }
}

void Receiver::deliver(Arrival& arrival) {
  if (arrival.memory) {
    unpack(*std::move(arrival.memory), *arrival.receive);
    const std::lock_guard lock(mutex_);
    charged_bytes_ -= arrival.charge;
    unpark_what_fits();
  }
  if (arrival.receive->received_bytes != nullptr) *arrival.receive->received_bytes = arrival.size;
  transfers_.finish(std::move(arrival.receive->then));
}

bool Receiver::try_to_charge(Arrival& arrival) {
  const std::uint64_t charge = arrival.size + overhead_bytes;
  if (charged_bytes_ > 0 && charged_bytes_ + charge > budget_bytes_) return false;
  charged_bytes_ += arrival.charge = charge;
  return true;
}

/// It is always the oldest parked one of its key, which is how the sender knows which is meant.
void Receiver::unpark(Arrival& arrival) {
  const auto [peer, parking, tag] = arrival.parked_key();
  offers_->channel(parking).supply_buffer(std::exchange(arrival.parked, OperationId::none),
                                          arrival.make_buffer());
  transfers_.add_pending(1);  // Until the sender knows, it passes for resting.
  const auto on_asked = [this](const Completion& done) {
    check(done);
    transfers_.add_pending(-1);
  };
  offers_->channel(asking_channel(parking)).send(peer, tag, {}, on_asked, {.at_once = true});
  awaiting_budget_.erase({arrival.size, arrival.number});
  take_oldest(parked_, arrival.parked_key());
  await_budget(arrival.parked_key());
}

void Receiver::await_budget(const Key& key) {
  const auto oldest = find_oldest(parked_, key);
  if (oldest == parked_.end() || oldest->second->is_synchronous) return;
  awaiting_budget_.try_emplace({oldest->second->size, oldest->second->number}, oldest->second);
}

void Receiver::unpark_what_fits() {
  while (!awaiting_budget_.empty()) {
    const ArrivalRef smallest = awaiting_budget_.begin()->second;
    if (!try_to_charge(*smallest)) return;
    unpark(*smallest);
  }
}

}  // namespace landfall::starpu_mpi
