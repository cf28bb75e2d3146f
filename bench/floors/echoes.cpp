#include "bench/floors/echoes.hpp"

#include <isa-l/crc.h>
#include <sys/socket.h>

#include <algorithm>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "bench/floors/sockets.hpp"
#include "landfall/job_stack.hpp"

namespace landfall::bench::fat {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::nanoseconds round_interval = std::chrono::milliseconds(1);
constexpr std::size_t chunk_bytes = 256 << 10;

/// A block on its way out. As a job, it is the send's callback.
struct Departure final : Job {
  Departure(SlotIndex slot, Outgoing block) : slot(slot), block(std::move(block)) {}
  void run() noexcept override { delete this; }

  SlotIndex slot;
  Outgoing block;
};

Job* arrival(Chains& chains, SlotIndex slot) {
  return Job::from([&chains, slot] { chains.arrived(slot, {}); });
}

class MemoryCourier final : public Courier {
 public:
  MemoryCourier(Session& session, Chains& chains) : queue_(session.queue()), chains_(chains) {}

  void send(SlotIndex slot, Outgoing block) override {
    std::ranges::copy(block.bytes(), chains_.buffer_of(slot).begin());
    Batch both(new Departure(slot, std::move(block)));
    both.push(arrival(chains_, slot));
    queue_.push(std::move(both));
  }

 private:
  ReadyQueue& queue_;
  Chains& chains_;
};

/// Buffers that a socket fills or drains in order, each with the job to queue when it is done.
class Transfers {
 public:
  void add(std::span<std::byte> bytes, Job* then) { waiting_.push_back({bytes, then}); }

  /// Calls `move`, which is `recvmsg` or `sendmsg`, until the socket can do no more.
  void advance(int socket, auto move, Batch& done) {
    for (std::size_t offered = 0, moved = 0; !waiting_.empty() && moved == offered;) {
      pieces_.clear();
      offered = 0;
      for (auto next = waiting_.begin(); next != waiting_.end() && pieces_.size() < most_pieces;
           ++next) {
        pieces_.push_back({next->bytes.data(), next->bytes.size()});
        offered += next->bytes.size();
      }
      msghdr message{};
      message.msg_iov = pieces_.data();
      message.msg_iovlen = pieces_.size();
      const ssize_t result = move(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (result < 0 && errno == EAGAIN) return;
      if (result <= 0) give_up("a neighbour's connection has failed");
      consume(moved = result, done);
    }
  }

 private:
  static constexpr std::size_t most_pieces = 128;
  struct Transfer {
    std::span<std::byte> bytes;
    Job* then;
  };

  void consume(std::size_t bytes, Batch& done) {
    for (; !waiting_.empty() && bytes >= waiting_.front().bytes.size(); waiting_.pop_front()) {
      bytes -= waiting_.front().bytes.size();
      done.push(waiting_.front().then);
    }
    if (bytes > 0) waiting_.front().bytes = waiting_.front().bytes.subspan(bytes);
  }

  std::deque<Transfer> waiting_;
  std::vector<iovec> pieces_;
};

class SocketCourier final : public Courier {
 public:
  SocketCourier(Session& session, Chains& chains, const std::vector<int>& sockets)
      : session_(session), chains_(chains), connections_(sockets.size()) {
    for (std::size_t i = 0; i < sockets.size(); ++i) connections_[i].socket = sockets[i];
    // While every worker is idle or in a long task, this thread takes the turns.
    stand_in_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(round_interval);
        if (Clock::now() - due_.load() > round_interval / 2) between_tasks();
      }
    });
  }

  void send(SlotIndex slot, Outgoing block) override {
    connections_[chains_.layout().slots[slot].neighbour - 1].outbox.push(
        Batch(new Departure(slot, std::move(block))));
  }

  /// The connections' turns are spread evenly over each round.
  void between_tasks() override {
    const Clock::time_point now = Clock::now();
    for (Clock::time_point due = due_; due <= now; due = due_) {
      const Clock::time_point next =
          std::max(due, now - round_interval) + round_interval / std::ssize(connections_);
      if (due_.compare_exchange_strong(due, next))
        serve(connections_[turns_++ % connections_.size()]);
    }
  }

 private:
  struct alignas(64) Connection {
    int socket = -1;
    JobStack outbox;
    std::mutex mutex;  // Guards what follows.
    Transfers writes;
    Transfers reads;
  };

  void serve(Connection& connection) {
    const std::unique_lock lock(connection.mutex, std::try_to_lock);
    if (!lock) return;
    Batch done;
    connection.reads.advance(connection.socket, recvmsg, done);
    for (Batch posted = connection.outbox.take(); Job* const job = posted.pop();) {
      auto& departure = static_cast<Departure&>(*job);
      connection.writes.add(departure.block.bytes(), job);
      connection.reads.add(chains_.buffer_of(departure.slot), arrival(chains_, departure.slot));
    }
    connection.writes.advance(connection.socket, sendmsg, done);
    if (!done.empty()) session_.queue().push(std::move(done));
  }

  Session& session_;
  Chains& chains_;
  std::vector<Connection> connections_;
  alignas(64) std::atomic<Clock::time_point> due_{Clock::time_point()};
  std::atomic<std::size_t> turns_{0};
  std::jthread stand_in_;
};

/// Writes back whatever comes, until it is destroyed.
class SocketEcho {
 public:
  explicit SocketEcho(tcp::socket& socket)
      : socket_(socket), thread_([&socket] {
          std::vector<std::byte> bytes(chunk_bytes);
          for (boost::system::error_code ended; !ended;) {
            const std::size_t size = socket.read_some(asio::buffer(bytes), ended);
            if (!ended) asio::write(socket, asio::buffer(bytes, size), ended);
          }
        }) {}
  ~SocketEcho() { shutdown(socket_.native_handle(), SHUT_RDWR); }

 private:
  tcp::socket& socket_;
  std::jthread thread_;
};

void checksum(std::span<const std::byte> bytes) {
  crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())),
              static_cast<int>(bytes.size()), 0);
}

TilePath tile_path(tcp::socket& socket) {
  return {[&socket](std::span<const std::byte> tile) {
            for (std::size_t at = 0; at < tile.size(); at += chunk_bytes) {
              const auto chunk = tile.subspan(at, std::min(chunk_bytes, tile.size() - at));
              checksum(chunk);
              asio::write(socket, asio::buffer(chunk.data(), chunk.size()));
            }
          },
          [&socket](std::span<std::byte> tile) {
            for (std::size_t at = 0; at < tile.size(); at += chunk_bytes) {
              const auto chunk = tile.subspan(at, std::min(chunk_bytes, tile.size() - at));
              asio::read(socket, asio::buffer(chunk.data(), chunk.size()));
              checksum(chunk);
            }
          }};
}

/// One rank's ends. Each pair has a connection for the echoes, and then one for each size of tile.
struct Connections {
  static constexpr unsigned flows = 1 + TileStreams::sizes;

  Connections(Session& session, Chains* chains)
      : sockets(connect_to_rank_0(session, context, session.parameters().senders, flows)) {
    if (chains == nullptr) {
      echo.emplace(sockets.front());
      return;
    }
    std::vector<int> for_echoes;
    for (std::size_t i = 0; i < sockets.size(); i += flows) {
      for_echoes.push_back(sockets[i].native_handle());
    }
    courier.emplace(session, *chains, for_echoes);
  }

  asio::io_context context;
  std::vector<tcp::socket> sockets;
  std::optional<SocketEcho> echo;
  std::optional<SocketCourier> courier;
};

}  // namespace

Courier& courier_by_memory(Session& session, Chains& chains) {
  return session.keep<MemoryCourier>(session, chains);
}

BareTcp connect_by_bare_tcp(Session& session, Chains* chains) {
  Connections& ends = session.keep<Connections>(session, chains);
  return {.courier = ends.courier ? &*ends.courier : nullptr,
          .tiles = [&ends](Rank peer, unsigned size_index) {
            const std::size_t first = peer == 0 ? 0 : std::size_t{peer - 1} * Connections::flows;
            return tile_path(ends.sockets[first + 1 + size_index]);
          }};
}

}  // namespace landfall::bench::fat
