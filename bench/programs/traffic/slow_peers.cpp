// The experiments in which rank 0 has a fast link, and all its peers have slow ones.

#include <fmt/format.h>

#include <cstring>
#include <latch>
#include <memory>
#include <thread>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "traffic/wiring.hpp"

namespace landfall::programs {
namespace {

namespace asio = boost::asio;

/// In each round, some tiles pass between rank 0 and every other rank. Every rank makes one.
class Fan {
 public:
  Fan(const Node& node, const FanShape& shape, bool hub_sends)
      : node_(node), shape_(shape), sends_((node.rank() == 0) == hub_sends) {
    while (tile_.size() < shape.tile_bytes) {
      const auto part =
          payload(tile_.size(), std::min(shape.tile_bytes - tile_.size(), largest_payload_bytes));
      tile_.insert(tile_.end(), part.begin(), part.end());
    }
    for (Rank peer = 1; peer < node.size(); ++peer) {
      PlainSocket socket = connect_to_rank_0(node, context_, peer);
      if (!socket.is_open()) continue;
      spokes_.push_back({node.rank() == 0 ? peer : 0, std::move(socket),
                         std::vector<Bytes>(shape.tiles, Bytes(sends_ ? 0 : shape.tile_bytes))});
    }
  }

  double gbit_s_of_landfall() {
    return gbit_s([this] {
      const auto pending = std::make_shared<std::latch>(spokes_.size() * shape_.tiles);
      for (std::size_t tag = 0; tag < shape_.tiles; ++tag) {
        for (Spoke& spoke : spokes_) {
          Callback done = on_success([pending] { pending->count_down(); });
          sends_ ? node_.send(spoke.peer, tag, tile_, std::move(done))
                 : node_.receive(spoke.peer, tag, spoke.inboxes[tag], std::move(done));
        }
      }
      pending->wait();
    });
  }

  double gbit_s_of_plain_sockets() {
    return gbit_s([this] {
      std::vector<std::jthread> threads;
      threads.reserve(spokes_.size());
      for (Spoke& spoke : spokes_) {
        threads.emplace_back([&] {
          for (Bytes& inbox : spoke.inboxes) {
            sends_ ? asio::write(spoke.socket, asio::buffer(tile_))
                   : asio::read(spoke.socket, asio::buffer(inbox));
          }
        });
      }
    });
  }

 private:
  struct Spoke {
    Rank peer;
    PlainSocket socket;
    std::vector<Bytes> inboxes;
  };

  /// Over all rounds, the first included.
  double gbit_s(const auto& run_round) {
    Clock::duration took{};
    for (unsigned round = 0; round < shape_.rounds; ++round) {
      meet(node_);
      const Clock::time_point began = Clock::now();
      run_round();
      meet(node_);
      took += Clock::now() - began;
      if (!sends_) check_and_clear_inboxes();
    }
    const std::size_t bytes = shape_.rounds * shape_.tiles * shape_.tile_bytes * spokes_.size();
    return static_cast<double>(bytes) * 8e-3 / microseconds(took);
  }

  void check_and_clear_inboxes() {
    for (Spoke& spoke : spokes_) {
      for (Bytes& inbox : spoke.inboxes) {
        if (std::memcmp(inbox.data(), tile_.data(), tile_.size()) != 0)
          fail("a tile arrived damaged");
        std::ranges::fill(inbox, std::byte{});
      }
    }
  }

  const Node& node_;
  const FanShape& shape_;
  bool sends_;
  Bytes tile_;
  asio::io_context context_;
  std::vector<Spoke> spokes_;
};

Figures measure(const Node& node, const FanShape& shape, bool hub_sends) {
  if (node.rank() > 0) {
    const unsigned mbit_s = shape.peer_mbit_s[(node.rank() - 1) % shape.peer_mbit_s.size()];
    reshape_own_link(node, fmt::format("{}mbit", mbit_s));
  }
  Fan fan(node, shape, hub_sends);
  return {{"plain_tcp_gbit_s", fan.gbit_s_of_plain_sockets()},
          {"goodput_gbit_s", fan.gbit_s_of_landfall()}};
}

}  // namespace

Figures scatter(const Node& node, const FanShape& shape) { return measure(node, shape, true); }

Figures gather(const Node& node, const FanShape& shape) { return measure(node, shape, false); }

}  // namespace landfall::programs
