#include "bench/floors/hub.hpp"

#include <isa-l/crc.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "bench/floors/sockets.hpp"
#include "bench/harness/graph_run.hpp"
#include "os/affinity.hpp"
#include "replay/plan/plan.hpp"
#include "replay/run/task_clock.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::int64_t round_interval_ns = 1'000'000;
constexpr std::uint64_t chunk_bytes = 512 << 10;
/// Records cycle through memory that stays in the cache, and tiles through memory that does not.
constexpr std::uint64_t record_memory_bytes = 256 << 10;
constexpr std::uint64_t tile_memory_bytes = 255 << 20;

/// The bytes of one connection in each direction.
struct Load {
  std::uint64_t out = 0;
  std::uint64_t in = 0;
};

/// Each peer has a connection for records, with an even number, and the next one for tiles.
std::vector<Load> loads_of(const replay::Part& hub) {
  std::vector<Load> loads(std::size_t{2} * hub.totals.machine.ranks);
  for (replay::BlockIndex index = 0; index < hub.blocks.size(); ++index) {
    const replay::Part::Block& block = hub.blocks[index];
    const auto load_of = [&](Rank peer) -> Load& {
      return loads[2 * peer + (block.bytes > replay::max_record_bytes ? 1 : 0)];
    };
    if (hub.is_incoming(index)) {
      load_of(block.source).in += block.bytes;
      continue;
    }
    for (auto send = hub.sends_begin(index); send < hub.tasks[index].sends_end; ++send) {
      load_of(hub.sends[send].destination).out += block.bytes;
    }
  }
  return loads;
}

/// One rank's connections. One thread at a time may use it.
class Connections {
 public:
  Connections(Session& session, const replay::Part& hub) {
    const std::vector<Load> loads = loads_of(hub);
    std::uint64_t most_bytes = 0;
    for (tcp::socket& socket :
         connect_to_rank_0(session, context_, session.parameters().senders, 2)) {
      const std::size_t number = std::size_t{2} * std::max(session.rank(), 1U) + flows_.size();
      Load load = loads.at(number);
      if (session.rank() != 0) std::swap(load.in, load.out);
      most_bytes = std::max({most_bytes, load.in, load.out});
      const bool has_tiles = number % 2 == 1;
      if (has_tiles) socket.set_option(tcp::socket::receive_low_watermark(128 << 10));
      socket.non_blocking(true);
      readable_.push_back({.fd = socket.native_handle(), .events = POLLIN, .revents = 0});
      flows_.push_back({std::move(socket), has_tiles, load});
    }
    memory_.resize(std::min(most_bytes, tile_memory_bytes) + chunk_bytes, 1);
  }

  /// Reads what has come, and writes until `share` of each connection's bytes have gone.
  void serve(double share) {
    poll(readable_.data(), readable_.size(), 0);
    for (std::size_t i = 0; i < flows_.size(); ++i) {
      if (share >= 1 || readable_[i].revents != 0) read(flows_[i]);
    }
    for (Flow& flow : flows_) write(flow, share);
  }

  [[nodiscard]] bool is_done() const {
    return std::ranges::all_of(flows_, [](const Flow& flow) {
      return flow.moved.out == flow.load.out && flow.moved.in == flow.load.in;
    });
  }

 private:
  struct Flow {
    tcp::socket socket;
    bool has_tiles;
    Load load;
    Load moved{};
    std::uint64_t checksummed = 0;
  };

  unsigned char* at(const Flow& flow, std::uint64_t offset) {
    return &memory_[offset % (flow.has_tiles ? tile_memory_bytes : record_memory_bytes)];
  }

  static void check(const boost::system::error_code& error) {
    if (error && error != asio::error::would_block) give_up(error.message());
  }

  void read(Flow& flow) {
    if (flow.moved.in == flow.load.in) return;
    boost::system::error_code error;
    unsigned char* const into = at(flow, flow.moved.in);
    const std::size_t bytes = flow.socket.read_some(asio::buffer(into, chunk_bytes), error);
    check(error);
    crc32_iscsi(into, static_cast<int>(bytes), 0);
    flow.moved.in += bytes;
  }

  void write(Flow& flow, double share) {
    const std::uint64_t unit = flow.has_tiles ? chunk_bytes : record_bytes;
    const auto paced = static_cast<std::uint64_t>(static_cast<double>(flow.load.out) * share);
    const std::uint64_t due =
        std::min(share >= 1 ? flow.load.out : paced / unit * unit, flow.moved.out + chunk_bytes);
    if (due > flow.checksummed) {
      crc32_iscsi(at(flow, flow.checksummed), static_cast<int>(due - flow.checksummed), 0);
      flow.checksummed = due;
    }
    if (due <= flow.moved.out) return;
    boost::system::error_code error;
    flow.moved.out +=
        flow.socket.write_some(asio::buffer(at(flow, flow.moved.out), due - flow.moved.out), error);
    check(error);
  }

  asio::io_context context_;
  std::vector<Flow> flows_;
  std::vector<pollfd> readable_;
  std::vector<unsigned char> memory_;
};

void run_tasks(const Session& session, const replay::Part& hub, Connections& connections) {
  std::atomic<std::size_t> next_task = 0;
  std::atomic<std::int64_t> round_due_ns = 0;
  const auto work = [&](unsigned core) {
    os::pin_this_thread(core);
    for (std::size_t task = next_task++; task < hub.tasks.size(); task = next_task++) {
      replay::TaskClock().spin_until(std::chrono::microseconds(hub.tasks[task].work_us),
                                     [] { return false; });
      const std::int64_t now_ns = session.now_ns();
      std::int64_t due_ns = round_due_ns;
      if (now_ns < due_ns || !round_due_ns.compare_exchange_strong(due_ns, INT64_MAX)) continue;
      connections.serve(static_cast<double>(task) / static_cast<double>(hub.tasks.size()));
      round_due_ns = now_ns + round_interval_ns;
    }
  };
  const std::vector<unsigned> cores = os::allowed_cores();
  std::vector<std::jthread> workers;
  while (workers.size() < hub.totals.machine.cores) {
    workers.emplace_back(work, cores[workers.size() % cores.size()]);
  }
}

/// A peer spreads its bytes evenly over the time that the hub's work takes.
void feed_hub(const Session& session, const replay::Part& hub, Connections& connections) {
  const std::int64_t start_ns = session.now_ns();
  const std::int64_t length_ns = to_ns(hub.totals.compute_seconds);
  for (std::int64_t ns = 0; ns < length_ns; ns += round_interval_ns) {
    session.sleep_until(start_ns + ns);
    connections.serve(to_seconds(ns) / to_seconds(length_ns));
  }
}

}  // namespace

double run_hub_alone(Session& session, const replay::Graph& graph) {
  const Parameters& p = session.parameters();
  const replay::Part hub = replay::Plan(graph, {p.active_ranks(), cores_of(p)}).part(0);
  Connections connections(session, hub);
  const std::int64_t start_ns = session.start_together();
  (session.rank() == 0 ? run_tasks : feed_hub)(session, hub, connections);
  while (!connections.is_done()) connections.serve(1);
  return to_seconds(session.now_ns() - start_ns);
}

}  // namespace landfall::bench
