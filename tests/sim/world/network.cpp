#include "tests/sim/world/network.hpp"

#include <cerrno>

namespace landfall::sim {
namespace {

using protocol::Moved;

/// A process's descriptor for a Tcp, which outlives it as a kernel's socket does.
class Descriptor final : public protocol::Socket {
 public:
  Descriptor(Tcp& tcp, std::span<Loop* const> loops) : tcp_(tcp), loops_(loops) {
    Station& station = tcp_.station();
    station.peak_sockets = std::max(station.peak_sockets, ++station.open_sockets);
  }
  ~Descriptor() override {
    Descriptor::shut_down();
    --tcp_.station().open_sockets;
  }

  Moved read(std::span<const iovec> into) override { return tcp_.read(into); }
  Moved write(std::span<const iovec> from) override { return tcp_.write(from); }
  void watch(protocol::LoopIndex loop, protocol::Token token, bool writable) override {
    if (loop == protocol::urgent_loop) return tcp_.watch(loops_.end()[-2], token, writable);
    Loop* const watcher = loop == protocol::health_loop ? loops_.back() : loops_[loop];
    if (watcher->is_mover()) tcp_.mark_as_bulk();
    tcp_.watch(watcher, token, writable);
  }
  void unwatch() override { tcp_.watch(nullptr, 0, false); }
  void ignore_input(bool ignores) override { tcp_.ignore_input(ignores); }
  void shut_down() override {
    Descriptor::unwatch();
    tcp_.close();
  }
  void abort() override { tcp_.reset_on_close(); }
  [[nodiscard]] bool is_connected() const override { return tcp_.is_connected(); }
  [[nodiscard]] protocol::Duration round_trip() const override { return tcp_.round_trip(); }
  [[nodiscard]] protocol::Duration queueing_delay() const override { return tcp_.queueing_delay(); }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const override {
    return tcp_.acknowledged_bytes();
  }
  [[nodiscard]] std::size_t undelivered_bytes() const override { return tcp_.undelivered_bytes(); }
  [[nodiscard]] bool was_break_unprovoked() const override { return tcp_.was_break_unprovoked(); }
  void wake_at(std::size_t bytes) override { tcp_.wake_at(bytes); }
  void limit_wire_bytes(std::size_t /*bytes*/) override {}
  void limit_held_bytes(std::size_t /*bytes*/) override {}
  void adapt_to_loss() override {}

 private:
  Tcp& tcp_;
  std::span<Loop* const> loops_;
};

}  // namespace

wire::Endpoint endpoint_of(Rank rank, std::uint32_t number) {
  const auto high = static_cast<std::uint8_t>(rank >> 8);
  const auto low = static_cast<std::uint8_t>(rank);
  return {.address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, high, low},
          .port = static_cast<std::uint16_t>(7000 + number)};
}

Rank rank_at(const wire::Endpoint& endpoint) {
  return Rank{endpoint.address[14]} << 8 | endpoint.address[15];
}

wire::Cards cards_of(const World& world, Rank rank) {
  if (!world.physics.has_two_networks) return {};
  const auto address = endpoint_of(rank, 0).address;
  return {{{{10, 0, address[14], address[15]}, 16}, {{10, 1, address[14], address[15]}, 16}}};
}

Station& Network::add_station(Rank rank, std::string name) {
  return stations_.emplace_back(Station{.rank = rank, .name = std::move(name)});
}

void Network::listen(Station& station, const wire::Endpoint& endpoint) {
  // A machine that comes back resets what it is sent on its old connections.
  if (Station* const old = listener_at(endpoint)) old->state = Station::State::gone;
  listeners_[{rank_at(endpoint), endpoint.port}] = &station;
}

Station* Network::listener_at(const wire::Endpoint& endpoint) const {
  const auto found = listeners_.find({rank_at(endpoint), endpoint.port});
  return found == listeners_.end() ? nullptr : found->second;
}

void Network::stop_listening(Station& station) {
  if (station.state != Station::State::up) return;
  std::erase_if(listeners_, [&](const auto& entry) { return entry.second == &station; });
  for (Tcp* call : std::exchange(station.backlog, {})) call->abort();
}

void Network::end(Station& station, Station::State state) {
  if (state == Station::State::gone) stop_listening(station);
  station.state = state;
  station.backlog.clear();
  for (Tcp& socket : sockets_) {
    if (&socket.station() == &station) socket.close();
  }
}

protocol::Opened Network::dial(Station& from, std::span<Loop* const> loops,
                               const wire::Endpoint& to, std::uint32_t reserve) {
  if (from.is_out_of_descriptors(reserve)) return {.error = EMFILE};
  if (from.state != Station::State::up) return {.error = ECONNREFUSED};
  ++from.dials;
  Tcp& socket = add_socket(from);
  socket.connect(to);
  return {.socket = std::make_unique<Descriptor>(socket, loops)};
}

protocol::Opened Network::accept(Station& station, std::span<Loop* const> loops,
                                 std::uint32_t reserve) {
  if (station.backlog.empty()) return {};
  if (station.is_out_of_descriptors(reserve)) return {.error = EMFILE};
  Tcp& socket = *station.backlog.front();
  station.backlog.pop_front();
  return {.socket = std::make_unique<Descriptor>(socket, loops)};
}

void Network::note_healing() {
  for (Tcp& socket : sockets_) socket.report();
}

bool Network::admits_syn(Rank rank) {
  constexpr int burst = 5;
  Machine& target = machine(rank);
  ++target.syns;
  if (target.syns_per_second == 0) return true;
  const Duration gap = Duration(1s) / target.syns_per_second;
  if (target.syns_paid_at > world.now() + (burst - 1) * gap) return false;
  target.syns_paid_at = std::max(target.syns_paid_at, world.now()) + gap;
  return true;
}

Duration Network::wait_for_path(Rank from, Rank to) {
  Time& open_at = path(from, to).open_at;
  if (open_at == never) {
    open_at = world.now() + (from == to ? Duration{} : set_up_time);
    ++paths_set_up;
  }
  return std::max(open_at - world.now(), Duration{});
}

void Network::harm(Rank from, Rank to, const Harm& harm,
                   absl::FunctionRef<bool(const Tcp&)> is_chosen) {
  for (Tcp& socket : sockets_) {
    if (socket.station().rank == from && socket.leads_to(to) && is_chosen(socket))
      socket.suffer(harm);
  }
}

void Network::reset_some(Rank rank) {
  const unsigned odds = world.random.between(1, 3);
  for (Tcp& socket : sockets_) {
    if (socket.station().rank == rank && socket.is_connected() && world.random.one_in(odds)) {
      socket.abort();
    }
  }
}

}  // namespace landfall::sim
