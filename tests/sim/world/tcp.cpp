#include "tests/sim/world/tcp.hpp"

#include <cerrno>
#include <cstring>

#include "tests/sim/world/describe.hpp"
#include "tests/sim/world/network.hpp"

namespace landfall::sim {
namespace {

using protocol::Moved;

// Linux's defaults.
constexpr Duration first_retransmission = 200ms;
constexpr Duration first_redial = 1s;

std::size_t total_bytes(std::span<const iovec> parts) {
  std::size_t bytes = 0;
  for (const iovec& part : parts) bytes += part.iov_len;
  return bytes;
}

}  // namespace

Tcp::Tcp(Network& network, Station& station, unsigned number)
    : network_(network), world_(network.world), station_(station), number_(number) {}

void Tcp::connect(const wire::Endpoint& endpoint) {
  card_ = network_of(endpoint);
  if (network_.machine(station_.rank).is_proxied) {
    Station* const listener = network_.listener_at(endpoint);
    // With no listener, it is reset when it has spoken.
    return attach(
        listener != nullptr ? *listener : network_.add_station(rank_at(endpoint), "nobody"),
        endpoint);
  }
  const Duration queues = network_.path(station_.rank, rank_at(endpoint)).queue_at(world_.now()) +
                          network_.path(rank_at(endpoint), station_.rank).queue_at(world_.now());
  world_.after(queues + travel_time(station_.rank) + travel_time(rank_at(endpoint)),
               [this, endpoint] { try_to_connect(endpoint, first_redial); });
}

void Tcp::try_to_connect(const wire::Endpoint& endpoint, Duration backoff) {
  if (closed_) return;
  const Rank rank = rank_at(endpoint);
  Duration wait = network_.wait_for_path(station_.rank, rank);
  if (wait == Duration{}) wait = network_.wait_for_path(rank, station_.rank);
  if (wait > Duration{})
    return world_.after(wait, [=, this] { try_to_connect(endpoint, backoff); });
  Station* const listener = network_.listener_at(endpoint);
  const Path& out = network_.path(station_.rank, rank);
  if (out.rejecting_cuts > 0 || out.calls.kind == Harm::Kind::refuse) return fail(ECONNREFUSED);
  if (out.cuts + network_.path(rank, station_.rank).cuts > 0 || !has_cards_to(rank) ||
      out.calls.kind == Harm::Kind::drop_syn ||
      (listener != nullptr && listener->state == Station::State::dark) ||
      !network_.admits_syn(rank)) {
    return world_.after(backoff, [=, this] { try_to_connect(endpoint, 2 * backoff); });
  }
  if (listener == nullptr) return fail(ECONNREFUSED);
  attach(*listener, endpoint);
}

void Tcp::attach(Station& listener, const wire::Endpoint& endpoint) {
  far_ = &network_.add_socket(listener);
  far_->far_ = this;
  far_->dialled_ = endpoint;
  far_->card_ = card_;
  far_->is_deferred_ = true;
  (path().calls.is_of_callee ? far_ : this)->suffer(path().calls);
  const bool is_early = world_.random.one_in(network_.machine(listener.rank).early_accept_odds);
  if (is_early && !network_.machine(station_.rank).is_proxied && is_connected())
    far_->enter_backlog();
  report();
}

void Tcp::suffer(const Harm& harm) {
  if (harm.kind == Harm::Kind::none || is_harmed_) return;
  harm_ = harm;
  // A proxy has taken the call, and passes on what becomes of its own.
  if (harm.kind == Harm::Kind::drop_syn) harm_ = {.kind = Harm::Kind::drop, .until = harm.until};
  if (harm.kind == Harm::Kind::refuse) harm_ = {.kind = Harm::Kind::reset};
  if (harm_.spared_bytes == 0) begin_harm();
}

void Tcp::begin_harm() {
  is_harmed_ = true;
  if (harm_.kind == Harm::Kind::swallow) swallow();
  if (harm_.kind == Harm::Kind::reset) abort();
  if (harm_.kind == Harm::Kind::forget) fail(ECONNRESET);
}

bool Tcp::suffers(Harm::Kind kind) const {
  return is_harmed_ && harm_.kind == kind && world_.now() < harm_.until;
}

bool Tcp::has_cards_to(Rank rank) const {
  return rank == station_.rank || !(network_.machine(station_.rank).has_dead_card.at(card_) ||
                                    network_.machine(rank).has_dead_card.at(card_));
}

bool Tcp::leads_to(Rank rank) const { return is_connected() && far_->station_.rank == rank; }

/// A listener hears of a caller only when it has spoken, as under TCP_DEFER_ACCEPT.
void Tcp::enter_backlog() {
  if (!std::exchange(is_deferred_, false)) return;
  if (network_.listener_at(dialled_) != &station_) return abort();
  station_.backlog.push_back(this);
  if (station_.on_call) station_.on_call();
}

Moved Tcp::read(std::span<const iovec> into) {
  if (closed_) return {.error = ECONNRESET};
  if (read_bytes_ == arrived_bytes_) return {.error = error_ == 0 && ended_ ? ECONNRESET : error_};
  const std::size_t bytes = shorten(std::min(total_bytes(into), arrived_bytes_ - read_bytes_));
  const std::size_t end = read_bytes_ + bytes;
  for (const iovec& part : into) {
    const std::size_t length = std::min(part.iov_len, end - read_bytes_);
    if (length == 0) continue;
    network_.on_touch(part);
    std::memcpy(part.iov_base, &far_->written_[read_bytes_], length);
    read_bytes_ += length;
  }
  far_->report();
  return {.bytes = bytes};
}

Moved Tcp::write(std::span<const iovec> from) {
  if (closed_ || error_ != 0) return {.error = error_ == ECONNREFUSED ? error_ : EPIPE};
  const std::size_t start = written_.size();
  const std::size_t end = start + shorten(std::min(total_bytes(from), room()));
  if (end == start) return {};
  for (const iovec& part : from) {
    const std::size_t length = std::min(part.iov_len, end - written_.size());
    if (length == 0) continue;
    network_.on_touch(part);
    const auto* const bytes = static_cast<const std::byte*>(part.iov_base);
    written_.insert(written_.end(), bytes, bytes + length);
  }
  if (world_.is_traced()) trace_write(start);
  damage(start);
  if (path().writes_to_mishap > 0 && --path().writes_to_mishap == 0) mishandle(start);
  const std::size_t counted_bytes = path().spares_small_writes ? end - start : end;
  if (path().swallows > 0 && counted_bytes > path().relayed_bytes) swallow();
  if (harm_.kind != Harm::Kind::none && !is_harmed_ && end > harm_.spared_bytes) begin_harm();
  if (error_ != 0) return {.bytes = end - start};
  // A slow link shows its progress, in packets of at most 50 ms.
  const std::uint64_t queue_rate = path().queue_bytes_per_second;
  const std::uint64_t rate = queue_rate > 0 ? queue_rate : world_.physics.bytes_per_second;
  for (std::size_t left = written_.size() - start; left > 0;) {
    const std::size_t bytes = std::min(left, rate / 20);
    send({Packet::Kind::data, bytes});
    left -= bytes;
  }
  return {.bytes = end - start};
}

/// Also charges for the copy, so that movers have a cost to measure.
std::size_t Tcp::shorten(std::size_t bytes) {
  if (bytes > 1 && world_.random.one_in(world_.physics.short_io_odds)) {
    bytes =
        world_.random.one_in(2) ? world_.random.spread(1, bytes) : world_.random.between(1, bytes);
  }
  world_.spend(1ns * bytes / 2);
  return bytes;
}

void Tcp::damage(std::size_t first_new_byte) {
  Path& faults = path();
  std::size_t place = written_.size();
  if (faults.noises > 0) {
    place = faults.spares_small_writes ? first_new_byte + faults.clean_bytes
                                       : std::max(first_new_byte, faults.clean_bytes);
  } else if (faults.flips > 0 && world_.random.one_in(3)) {
    --faults.flips;
    place = world_.random.between(first_new_byte, written_.size() - 1);
  }
  if (place >= written_.size()) return;
  written_[place] ^= std::byte{1} << world_.random.below(8);
  world_.trace("     a bit flips in byte {} of that", place - first_new_byte);
}

void Tcp::mishandle(std::size_t first_new_byte) {
  world_.trace("     a relay forwards that {} times", path().copies);
  const std::vector bytes(written_.begin() + std::ptrdiff_t(first_new_byte), written_.end());
  written_.resize(first_new_byte);
  for (unsigned copy = 0; copy < path().copies; ++copy)
    written_.insert(written_.end(), bytes.begin(), bytes.end());
}

void Tcp::close() {
  if (closed_) return;
  if (is_connected()) {
    world_.trace("     {} closes #{}", station_.name, std::min(number_, far_->number_));
    if (resets_on_close_ || read_bytes_ < arrived_bytes_) {
      abort();
    } else {
      send({Packet::Kind::fin});
    }
  }
  closed_ = true;
  report();
}

void Tcp::abort() {
  if (!written_.empty() || !far_->written_.empty()) {
    world_.trace("     {} resets #{}", station_.name, std::min(number_, far_->number_));
  }
  // What had not left the send buffer is lost.
  const std::size_t waiting = packets_.size() - packets_arrived_;
  for (std::size_t i = world_.random.between(0, waiting); i < waiting; ++i) {
    packets_[packets_arrived_ + i].kind = Packet::Kind::reset;
  }
  send({Packet::Kind::reset});
  fail(ECONNRESET);
}

void Tcp::fail(int error) {
  if (std::exchange(error_, error) == 0 && world_.random.one_in(2)) arrived_bytes_ = read_bytes_;
  report();
}

Duration Tcp::travel_time(Rank from) {
  return world_.physics.latency + network_.machine(from).delay +
         world_.random.between(0us, world_.physics.jitter);
}

protocol::Duration Tcp::round_trip() const { return 2 * world_.physics.latency; }

Path& Tcp::path() const { return network_.path(station_.rank, far_->station_.rank); }

bool Tcp::gets_through(bool is_bulk) const {
  const Path& faults = path();
  return faults.cuts == 0 && (faults.bulk_cuts == 0 || !is_bulk) &&
         has_cards_to(far_->station_.rank) && station_.state != Station::State::dark &&
         far_->station_.state != Station::State::dark;
}

bool Tcp::gets_through(const Packet& packet) const {
  const bool is_dropped = suffers(Harm::Kind::drop) || suffers(Harm::Kind::drop_data);
  return gets_through(packet.is_bulk) && !(packet.is_harmed && is_dropped);
}

std::uint64_t Tcp::acknowledged_bytes() {
  if (far_ != nullptr && far_->gets_through()) acknowledged_bytes_ = far_->arrived_bytes_;
  return is_swallowed_ ? written_.size() : acknowledged_bytes_;
}

std::size_t Tcp::room() {
  if (far_ == nullptr) return 0;
  if (is_swallowed_) return world_.physics.socket_bytes;
  if (far_->gets_through()) freed_bytes_ = far_->read_bytes_;
  const std::size_t limit = world_.physics.socket_bytes;
  return limit - std::min(written_.size() - freed_bytes_, limit);
}

void Tcp::send(Packet packet) {
  if (station_.state == Station::State::dark || is_swallowed_) return;
  const Time free_at = packets_.empty() ? world_.now() : packets_.back().due;
  packet.is_bulk = is_bulk_;
  packet.is_harmed = is_harmed_;
  const bool is_late = suffers(Harm::Kind::delay) && packets_.size() < 2;
  packet.queued_for = wait_in_queues(packet.bytes);
  const Duration delay = packet.queued_for + (is_late ? harm_.delay : Duration{});
  packet.due = std::max(free_at, world_.now() + delay + travel_time(station_.rank)) +
               Duration(1s) * packet.bytes / world_.physics.bytes_per_second;
  if (packets_arrived_ == packets_.size()) {
    world_.at(packet.due, [this] { transmit(first_retransmission); });
  }
  packets_.push_back(packet);
}

/// A queue that builds up the other way makes TCP time out. It then sends one burst at a time, and
/// waits for its acknowledgement to pass that queue.
Duration Tcp::wait_in_queues(std::size_t bytes) {
  const Time now = world_.now();
  if (now > burst_at_) {
    burst_at_ = std::max(now, burst_acknowledged_at_);
    burst_acknowledged_at_ = burst_at_ + far_->path().queue_at(now);
  }
  Path& out = path();
  if (out.queue_bytes_per_second == 0) return burst_at_ - now;
  out.queue_empty_at = now + out.queue_at(now) + Duration(1s) * bytes / out.queue_bytes_per_second;
  return out.queue_at(now);
}

void Tcp::transmit(Duration backoff) {
  if (!gets_through(packets_[packets_arrived_])) {
    if (path().rejecting_cuts > 0 && error_ == 0) fail(ECONNRESET);
    // Nothing sends a reset a second time.
    if (error_ == 0 && station_.state != Station::State::dark) {
      return world_.after(backoff, [this, backoff] { transmit(2 * backoff); });
    }
    packets_arrived_ = packets_.size();
    return;
  }
  const Packet packet = packets_[packets_arrived_++];
  if (packets_arrived_ < packets_.size()) {
    world_.at(packets_[packets_arrived_].due, [this] { transmit(first_retransmission); });
  }
  queueing_delay_ = packet.queued_for;
  far_->receive(packet);
}

void Tcp::receive(const Packet& packet) {
  if (packet.kind == Packet::Kind::reset) return fail(ECONNRESET);
  if (packet.kind == Packet::Kind::fin) {
    ended_ = true;
  } else if (closed_ || error_ != 0) {
    abort();
  } else {
    arrived_bytes_ += packet.bytes;
    taken_bytes_ += packet.bytes;
    network_.machine(station_.rank).bytes_received.at(card_) += packet.bytes;
    enter_backlog();
  }
  report();
}

void Tcp::watch(Loop* loop, protocol::Token token, bool writable) {
  if (loop != loop_) {
    if (loop_ != nullptr) loop_->remove(*this);
    if (loop != nullptr) loop->add(*this);
  }
  loop_ = loop;
  token_ = token;
  wants_writable_ = writable;
  report();
}

void Tcp::wake_at(std::size_t bytes) {
  wake_at_bytes_ = std::min(bytes, world_.physics.socket_bytes);
  report();
}

Loop::Event Tcp::event() {
  const bool is_broken = error_ != 0 || closed_;
  const bool has_input = ended_ || arrived_bytes_ - read_bytes_ >= wake_at_bytes_;
  return {.token = token_,
          .readable = is_broken || (has_input && !ignores_input_),
          .writable = wants_writable_ && (is_broken || room() > 0)};
}

void Tcp::report() {
  if (loop_ == nullptr) return;
  if (const Loop::Event ready = event(); ready.readable || ready.writable) loop_->wake();
}

void Tcp::trace_write(std::size_t first_new_byte) {
  world_.trace("     {} > {} #{}: {}", station_.name, far_->station_.name,
               std::min(number_, far_->number_),
               describe_stream(written_, first_new_byte, number_ < far_->number_));
}

}  // namespace landfall::sim
