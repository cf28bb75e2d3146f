#pragma once

#include <filesystem>

#include "tests/sim/plane/host/scheduler.hpp"
#include "wire/member.hpp"

namespace landfall::sim::plane {

class Network;
class Pipe;
class Socket;

/// A machine with one network card.
struct Host {
  Network& network;
  unsigned number;
  std::filesystem::path temporary_folder;
  bool is_up = true;
  std::map<std::uint16_t, Socket*> listeners{};
  std::map<std::string, Pipe*> local_listeners{};  ///< Unix sockets, by their abstract names.
  std::uint16_t ports_given = 0;
  std::uint64_t calls = 0;  ///< To and from other hosts.

  [[nodiscard]] wire::Endpoint endpoint(std::uint16_t port) const;
  [[nodiscard]] std::string address() const { return fmt::format("10.0.0.{}", number + 1); }
  std::uint16_t any_port();
};

/// What becomes of the packets between two hosts, both ways.
enum class Path : std::uint8_t {
  open,
  cut,
  rejected,  ///< A firewall answers each with a reset.
};

class Network {
 public:
  Host& add_host(std::filesystem::path temporary_folder);
  std::deque<Host>& hosts() { return hosts_; }
  /// Null if no host has that address.
  Host* find(Host& from, const wire::Endpoint& endpoint);

  void set_path(const Host& one, const Host& other, Path path);
  void open_all_paths() { paths_.clear(); }
  [[nodiscard]] Path path(const Host& from, const Host* to) const;
  /// Draws the time that one packet takes.
  [[nodiscard]] Duration delay(const Host& from, const Host* to) const;

  Duration latency = 50us;
  Duration jitter = 20us;
  // One time in so many, or never for 0.
  unsigned loss_odds = 0;
  unsigned split_odds = 0;  ///< That a write arrives in two parts.

 private:
  std::deque<Host> hosts_;
  std::map<std::pair<unsigned, unsigned>, Path> paths_;
};

}  // namespace landfall::sim::plane
