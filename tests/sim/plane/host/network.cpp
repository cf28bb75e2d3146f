#include "tests/sim/plane/host/network.hpp"

#include "bootstrap/address.hpp"

namespace landfall::sim::plane {

wire::Endpoint Host::endpoint(std::uint16_t port) const {
  const auto last = static_cast<std::uint8_t>(number + 1);
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, last}, port};
}

std::uint16_t Host::any_port() {
  constexpr unsigned first = 32'768;
  constexpr unsigned count = 28'000;
  for (;;) {
    const auto port = static_cast<std::uint16_t>(first + ports_given++ % count);
    if (!listeners.contains(port)) return port;
  }
}

Host& Network::add_host(std::filesystem::path temporary_folder) {
  std::filesystem::create_directories(temporary_folder);
  return hosts_.emplace_back(
      Host{*this, static_cast<unsigned>(hosts_.size()), std::move(temporary_folder)});
}

Host* Network::find(Host& from, const wire::Endpoint& endpoint) {
  if (bootstrap::is_loopback(endpoint.address)) return &from;
  for (Host& host : hosts_) {
    if (host.endpoint(endpoint.port) == endpoint) return &host;
  }
  return nullptr;
}

void Network::set_path(const Host& one, const Host& other, Path path) {
  if (&one != &other) paths_[std::minmax(one.number, other.number)] = path;
}

Path Network::path(const Host& from, const Host* to) const {
  if (to == nullptr || !from.is_up) return Path::cut;
  const auto found = paths_.find(std::minmax(from.number, to->number));
  if (found != paths_.end() && found->second != Path::open) return found->second;
  const bool is_lost = &from != to && Scheduler::instance().random.one_in(loss_odds);
  return to->is_up && !is_lost ? Path::open : Path::cut;
}

Duration Network::delay(const Host& from, const Host* to) const {
  return &from == to ? 5us : latency + Scheduler::instance().random.between(0us, jitter);
}

}  // namespace landfall::sim::plane
