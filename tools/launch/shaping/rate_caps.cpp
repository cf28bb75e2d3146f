#include "launch/shaping/rate_caps.hpp"

#include <fmt/format.h>
#include <linux/filter.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace landfall::launch {
namespace {

constexpr Rank most_ranks = 128;
constexpr std::uint64_t uncapped = 1'000'000'000'000;
/// Classes 2:1 and up are paths. From this number on they are flows, in a run for each path.
constexpr unsigned first_flow_class = 0x100;

/// The kernel has no queue that gives each connection a class, so a path's connections are hashed
/// by their ports. Two that collide share a cap. The count is odd, since dialled ports are even.
/// More classes would collide less, but the time to make them grows with their square.
unsigned flow_classes(Rank ranks, const Paths& paths) {
  return paths.flow_bits_per_second == 0 ? 1 : std::min(1024 / ranks, 508U) | 1;
}

/// A classic BPF program that returns the class of an Ethernet frame, in tc's notation.
std::string classifier(unsigned flows) {
  constexpr unsigned destination_host = 32;
  constexpr unsigned source_port = 34;
  constexpr unsigned destination_port = 36;
  const std::array<sock_filter, 11> program{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, source_port),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, destination_port),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD, flows),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, destination_host),
      BPF_STMT(BPF_ALU | BPF_MUL, flows),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_ADD, (2U << 16) + first_flow_class),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  std::string text = std::to_string(program.size());
  for (const sock_filter& step : program) text += fmt::format(",{} 0 0 {}", step.code, step.k);
  return text;
}

}  // namespace

std::string rate_caps(const std::string& device, const std::string& parent, Rank ranks,
                      const Paths& paths) {
  if (ranks > most_ranks) {
    throw std::invalid_argument(fmt::format(
        "paths and flows can be capped for at most {} ranks, not {}", most_ranks, ranks));
  }
  const auto or_uncapped = [](std::uint64_t rate) { return rate == 0 ? uncapped : rate; };
  const unsigned flows = flow_classes(ranks, paths);
  std::string batch = fmt::format("qdisc add dev {} {} handle 2: htb\n", device, parent);
  for (unsigned host = 1; host <= ranks; ++host) {
    batch += fmt::format(
        "class add dev {} parent 2: classid 2:{:x} htb rate {}bit burst 128kb cburst 128kb "
        "quantum 65536\n",
        device, host, or_uncapped(paths.path_bits_per_second));
    // A flow has next to no rate of its own, and borrows from its path up to the cap.
    for (unsigned flow = 0; flow < flows; ++flow) {
      batch += fmt::format(
          "class add dev {} parent 2:{:x} classid 2:{:x} htb rate 8kbit ceil {}bit cburst 128kb "
          "quantum 65536\n",
          device, host, first_flow_class + host * flows + flow,
          or_uncapped(paths.flow_bits_per_second));
    }
  }
  return batch + fmt::format("filter add dev {} parent 2: protocol ip bpf bytecode \"{}\"\n",
                             device, classifier(flows));
}

}  // namespace landfall::launch
