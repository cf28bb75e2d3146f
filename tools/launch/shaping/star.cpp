#include "launch/shaping/star.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <future>

#include "launch/shaping/rate_caps.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

constexpr Rank max_ports = 1023;      // Of a Linux bridge.
constexpr Rank switch_host = 65'533;  // Numbered like a rank: 198.18.255.254.
constexpr Rank builders = 8;

// By path, since /sbin is not in an ordinary user's PATH.
const Command ip_batch{"/sbin/ip", "-batch", "-"};
const Command tc_batch{"/sbin/tc", "-batch", "-"};

std::string mac(Rank host) {
  return fmt::format("02:00:c6:12:{:02x}:{:02x}", host >> 8, host & 255);
}

/// Without an IPv6 address, a link sends no neighbour discovery or other background traffic.
std::string bring_up(const std::string& device) {
  return fmt::format("link set {0} addrgenmode none\nlink set {0} up\n", device);
}

std::string configure_host(Rank host) {
  return fmt::format("link set lo up\naddress add {}/16 dev {}\n{}", Star::address(host),
                     Star::interface, bring_up(Star::interface));
}

/// ARP entries are static, because the kernel keeps only 1,024 learned ones for all namespaces
/// together, which 33 ranks can use up.
std::string neighbour(Rank host, Rank owner_of_mac) {
  return fmt::format("neighbour replace {} lladdr {} dev {} nud permanent\n", Star::address(host),
                     mac(owner_of_mac), Star::interface);
}

std::string all_neighbours(Rank ranks) {
  std::string batch;
  for (Rank rank = 0; rank < ranks; ++rank) batch += neighbour(rank, rank);
  return batch;
}

std::string shape(const std::string& device, std::uint64_t bits_per_second) {
  return fmt::format("qdisc add dev {} root handle 1: tbf rate {}bit burst 128kb limit 4mb\n",
                     device, bits_per_second);
}

/// The receiver drops, so that the sender's kernel learns nothing of it.
Command drop_at_random(double percent) {
  return {"/usr/sbin/nft",
          fmt::format("table ip loss {{ chain input {{ type filter hook input priority 0; "
                      "iifname {} numgen random mod 1000000 <= {} drop; }}; }}",
                      Star::interface, std::max(std::lround(percent * 1e4), 1L) - 1)};
}

fs::path holder_log(const Guardian& guardian) { return guardian.scratch() / "star.log"; }

/// In the job folder, a link to the holder's folder in /proc.
constexpr const char* network_link = "network";

// Entering the user namespace that one is already in is an error, and the ranks of a launcher on
// the switch are in it.
Command enter(const std::string& holder, const std::string& network, const Command& command) {
  constexpr const char* script =
      R"(user=$0/ns/user network=$0/$1; shift; [ "$user" -ef /proc/self/ns/user ] && user=; )"
      R"(exec nsenter --preserve-credentials ${user:+--user="$user"} --net="$network" -- "$@")";
  return wrapped({"/bin/sh", "-c", script, holder, network}, command);
}

/// A private /run gives `ip netns` somewhere to name the ranks' namespaces.
ProcessSpec holder(const Guardian& guardian) {
  return {.command = {"unshare", "--map-root-user", "--net", "--mount", "/bin/sh", "-c",
                      "trap '' HUP INT QUIT TERM USR1 USR2; mount -t tmpfs star /run || exit; "
                      "while :; do kill -s STOP $$; done"},
          .output = holder_log(guardian),
          .errors = holder_log(guardian),
          .registry = guardian.registry()};
}

void for_each_in_parallel(Rank count, const std::function<void(Rank)>& action) {
  std::vector<std::future<void>> lanes;
  for (Rank lane = 0; lane < std::min(count, builders); ++lane) {
    lanes.push_back(std::async(std::launch::async, [&, lane] {
      for (Rank index = lane; index < count; index += builders) action(index);
    }));
  }
  for (auto& lane : lanes) lane.get();
}

}  // namespace

Star::Star(Rank ranks, std::uint64_t bits_per_second, const Paths& paths, const Guardian& guardian)
    : ranks_(ranks),
      paths_(paths),
      holder_(holder(guardian)),
      holder_folder_(fmt::format("/proc/{}", holder_.pid())),
      cuts_(ranks) {
  if (ranks > max_ports) {
    throw std::invalid_argument(
        fmt::format("at most {} ranks can have links of their own, not {}", max_ports, ranks));
  }
  if (holder_.wait_until_stopped()) {
    std::string cause = contents_of(holder_log(guardian));
    absl::StripAsciiWhitespace(&cause);
    throw std::runtime_error(
        fmt::format("cannot give ranks links of their own, because this host does not let you make "
                    "user and network namespaces ({}). Run without --link, or ask for "
                    "unprivileged user namespaces to be allowed",
                    cause));
  }
  try {
    build_switch(bits_per_second);
    for_each_in_parallel(ranks, [&](Rank rank) { build_rank(rank, bits_per_second); });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot give ranks links of their own, which takes iproute2 and a kernel with "
                    "veth, bridge and tbf (for caps, htb and cls_bpf too; for loss, nftables): {}",
                    error.what()));
  }
  for (Rank rank = 0; paths.delay_us > 0 && rank < ranks; ++rank) {
    delay_lines_.emplace_back(holder_folder_, fmt::format("port{}", rank), interface,
                              std::chrono::microseconds(paths.delay_us),
                              Stalls(std::chrono::microseconds(paths.stall_us), rank));
  }
  // The symlink goes through the scratch folder, so that it dangles once the job has ended.
  fs::create_directory_symlink(holder_folder_, guardian.scratch() / network_link);
  fs::create_directory_symlink(guardian.scratch() / network_link,
                               guardian.job_dir() / network_link);
}

void Star::build_switch(std::uint64_t bits_per_second) const {
  std::string links = fmt::format("link add {} address {} mtu 9000 type bridge mcast_snooping 0\n",
                                  interface, mac(switch_host));
  std::string queues;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const std::string port = fmt::format("port{}", rank);
    links += fmt::format(
        "netns add rank{0}\n"
        "link add {1} mtu 9000 master {2} type veth peer name {2} address {3} mtu 9000 "
        "netns rank{0}\n{4}",
        rank, port, interface, mac(rank), bring_up(port));
    if (paths_.delay_us > 0) {  // The bridge then leaves forwarding to the delay lines.
      links += fmt::format("link set {} type bridge_slave isolated on\n", port);
    }
    queues += shape(port, bits_per_second);
  }
  links += configure_host(switch_host) + all_neighbours(ranks_);
  const Command with_private_run{"nsenter", "--mount=" + holder_folder_ + "/ns/mnt"};
  run_command(on_switch(wrapped(with_private_run, ip_batch)), links);
  if (bits_per_second != 0) run_command(on_switch(tc_batch), queues);
}

void Star::build_rank(Rank rank, std::uint64_t bits_per_second) const {
  // Under 1280 bytes the device has no IPv6 left to configure, so this comes after that.
  std::string link =
      configure_host(rank) + fmt::format("link set {} mtu {}\n", interface, paths_.mtu);
  // Otherwise up to 64 KiB would cross as one packet, and be lost as one.
  if (paths_.loss_percent > 0) link += fmt::format("link set {} gso_max_segs 1\n", interface);
  run_command(on_rank(rank, ip_batch),
              link + all_neighbours(ranks_) + neighbour(switch_host, switch_host));

  std::string queues = bits_per_second == 0 ? "" : shape(interface, bits_per_second);
  if (paths_.capped()) {
    queues += rate_caps(interface, queues.empty() ? "root" : "parent 1:1", ranks_, paths_);
  }
  if (paths_.has_bands && !queues.empty())
    queues += fmt::format("qdisc add dev {} parent 1:1 pfifo_fast\n", interface);
  if (!queues.empty()) run_command(on_rank(rank, tc_batch), queues);
  if (paths_.loss_percent > 0) run_command(on_rank(rank, drop_at_random(paths_.loss_percent)));
}

// From the range set aside for benchmarks (RFC 2544), which no real site uses.
std::string Star::address(Rank rank) {
  return fmt::format("198.18.{}.{}", (rank + 1) >> 8, (rank + 1) & 255);
}

Command Star::on_rank(Rank rank, const Command& command) const {
  return enter(holder_folder_, fmt::format("root/run/netns/rank{}", rank), command);
}

Command Star::on_switch(const Command& command) const {
  return enter(holder_folder_, "ns/net", command);
}

void Star::move_to_switch_of(const fs::path& job_dir) {
  const fs::path holder = fs::absolute(job_dir / network_link);
  std::error_code absent;
  const fs::path network = fs::read_symlink(holder / "ns/net", absent);
  if (absent || network == fs::read_symlink("/proc/self/ns/net")) return;
  restart_through(enter(holder, "ns/net", {}));
}

// A cut sender addresses its frames to itself, and the bridge drops a frame that would leave by
// the port where it came in. Unlike a firewall rule, this tells the sender's kernel nothing.
void Star::set_cut(const std::vector<Rank>& from, const std::vector<Rank>& to, bool cut) {
  std::vector<std::pair<Rank, std::string>> batches;
  for (const Rank sender : from) {
    std::string batch;
    for (const Rank receiver : to) {
      std::set<Rank>& cuts = cuts_.at(sender);
      const bool changed = cut ? cuts.insert(receiver).second : cuts.erase(receiver) != 0;
      if (changed) batch += neighbour(receiver, cut ? sender : receiver);
    }
    if (!batch.empty()) batches.emplace_back(sender, batch);
  }
  for_each_in_parallel(static_cast<Rank>(batches.size()), [&](Rank index) {
    run_command(on_rank(batches[index].first, ip_batch), batches[index].second);
  });
}

}  // namespace landfall::launch
