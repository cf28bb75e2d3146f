#include "bootstrap/check_options.hpp"

#include <chrono>

#include "bootstrap/address.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"
#include "os/affinity.hpp"
#include "os/socket.hpp"
#include "wire/frame.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

void check_number(std::string_view name, std::uint64_t value, std::uint64_t least,
                  std::uint64_t most) {
  if (value < least || value > most) {
    refuse("{} is {}, but must be from {} to {}", name, value, least, most);
  }
}

void check_duration(std::string_view name, std::chrono::milliseconds value,
                    std::chrono::milliseconds least) {
  if (value < least || value > std::chrono::years(1)) {
    refuse("{} is {:g} s, but must be from {:g} s to a year", name, Seconds(value).count(),
           Seconds(least).count());
  }
}

}  // namespace

wire::Endpoint metrics_endpoint(const Options& options) {
  const bool has_address = options.metrics.find(':') != std::string::npos;
  const auto endpoint = parse_endpoint((has_address ? "" : "127.0.0.1:") + options.metrics);
  if (!endpoint || endpoint->port == 0) {
    refuse(
        "metrics (LANDFALL_METRICS) is {}, but must be a port such as 9300, or a numeric address "
        "and a port such as 0.0.0.0:9300",
        quote(options.metrics));
  }
  return *endpoint;
}

void check_options(const Options& options) {
  constexpr std::uint64_t largest_budget_bytes = std::uint64_t{1} << 48;
  check_number("size (LANDFALL_SIZE)", options.size, 1, max_ranks);
  check_number("rank (LANDFALL_RANK)", options.rank, 0, options.size - 1);
  if ((options.first_port == 0) != (options.last_port == 0) ||
      options.first_port > options.last_port) {
    refuse("first_port and last_port (LANDFALL_PORTS) are {} and {}, which is no range of ports",
           options.first_port, options.last_port);
  }
  check_duration("join_timeout (LANDFALL_JOIN_TIMEOUT)", options.join_timeout, 1ms);
  check_duration("peer_timeout (LANDFALL_PEER_TIMEOUT)", options.peer_timeout, 100ms);
  check_duration("warn_after (LANDFALL_WARN_AFTER)", options.warn_after, 1ms);
  check_number("early_budget_bytes (LANDFALL_EARLY_BUDGET)", options.early_budget_bytes, 0,
               largest_budget_bytes);
  check_number("copy_budget_bytes (LANDFALL_COPY_BUDGET)", options.copy_budget_bytes, 0,
               largest_budget_bytes);
  check_number("eager_bytes (LANDFALL_EAGER_BYTES)", options.eager_bytes, 0, wire::max_eager_bytes);
  check_number("urgent_dscp (LANDFALL_URGENT_DSCP)", options.urgent_dscp, 0, 63);
  if (!options.metrics.empty()) metrics_endpoint(options);
  if (options.max_sockets != 0) {
    check_number("max_sockets (LANDFALL_MAX_SOCKETS)", options.max_sockets, least_max_sockets,
                 1 << 30);
  }
  if (options.progress_threads != 0) {
    check_number("progress_threads (LANDFALL_PROGRESS_THREADS)", options.progress_threads, 2, 16);
  }
  if (!options.congestion_control.empty()) {
    const os::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (socket && !os::choose_congestion_control(socket, options.congestion_control)) {
      refuse(
          "congestion_control (LANDFALL_CONGESTION_CONTROL) is \"{}\", which is not in this host's "
          "net.ipv4.tcp_allowed_congestion_control",
          options.congestion_control);
    }
  }
  if (options.reserved_cores > 0) {
    if (!options.progress_cores.empty()) {
      refuse(
          "reserved_cores (LANDFALL_RESERVED_CORES) and progress_cores (LANDFALL_PROGRESS_CORES) "
          "both place the progress threads: set only one");
    }
    if (const std::size_t cores = os::rank_cores().size(); options.reserved_cores >= cores) {
      refuse(
          "reserved_cores (LANDFALL_RESERVED_CORES) is {}, which leaves the workers none of this "
          "rank's {}",
          options.reserved_cores, cores);
    }
  }
  for (const unsigned core : options.progress_cores) {
    if (os::can_pin_to(core)) continue;
    refuse(
        "progress_cores (LANDFALL_PROGRESS_CORES) has core {}, which is absent, offline or outside "
        "this process's cpuset",
        core);
  }
}

}  // namespace landfall::bootstrap
