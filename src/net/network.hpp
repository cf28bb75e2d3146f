#pragma once

#include <atomic>
#include <limits>
#include <memory>
#include <vector>

#include "net/link_meter.hpp"
#include "net/poller.hpp"
#include "os/socket.hpp"
#include "wire/detours.hpp"

namespace landfall::net {

/// A node's TCP sockets, and the pollers that they report to.
class Network {
 public:
  static constexpr protocol::Token listener_token = std::numeric_limits<protocol::Token>::max();

  /// With no `congestion_control`, it is chosen as `os::turn_off_pacing` says.
  Network(std::vector<os::Descriptor> listeners, unsigned movers,
          std::string congestion_control = {}, wire::Detours detours = {}, unsigned shards = 0);

  protocol::Opened dial(const wire::Endpoint& endpoint, os::Packets packets = os::Packets::usual);
  protocol::Opened accept();
  void set_accepting(protocol::LoopIndex loop, bool accepting);
  void stop_listening();

  Poller& poller(protocol::LoopIndex loop) {
    return *(loop == protocol::health_loop ? pollers_.back() : pollers_[loop]);
  }
  /// A shard has none before this. Throws if there are no descriptors.
  void make_poller(protocol::LoopIndex loop) {
    if (!pollers_[loop]) pollers_[loop] = std::make_unique<Poller>();
  }
  /// For `urgent_loop`, before any socket reports there. Throws if there are no descriptors.
  std::span<Poller> make_urgent_pollers(unsigned count);
  void set_urgent_dscp(unsigned dscp) { urgent_dscp_ = dscp; }
  [[nodiscard]] std::uint32_t open_sockets() const {
    return open_sockets_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint32_t peak_sockets() const { return peak_sockets_; }
  LinkMeter& link_meter() { return link_meter_; }

 private:
  class TcpSocket;

  protocol::Opened accept_from(const os::Descriptor& listener);
  protocol::Opened wrap(os::Descriptor descriptor);

  LinkMeter link_meter_;
  const unsigned movers_;
  std::vector<std::unique_ptr<Poller>> pollers_;
  std::vector<Poller> urgent_pollers_;
  unsigned urgent_dscp_ = 0;
  std::vector<os::Descriptor> listeners_;
  std::atomic<std::size_t> next_listener_{0};  // They take turns, so that none starves another.
  const std::string congestion_control_;
  const wire::Detours detours_;
  std::atomic<std::uint32_t> open_sockets_{1};
  std::atomic<std::uint32_t> peak_sockets_{1};
};

}  // namespace landfall::net
