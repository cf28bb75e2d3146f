#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "landfall/thread_pool.hpp"
#include "landfall/types.hpp"
#include "launch/shaping/paths.hpp"

namespace CLI {
class App;
}

namespace landfall::bench {

inline constexpr std::uint64_t record_bytes = 4096;

/// All that describes one run. A scenario reads the fields that concern it; `add_options` says
/// what each one means.
struct Parameters {
  Rank senders = 1;
  Rank ranks = 0;
  std::string link = "none";
  launch::Paths paths{};
  bool short_slice = true;
  unsigned cores = 0;
  bool fat = false;
  unsigned workers = 1;
  unsigned reserved_cores = 0;
  std::string worker_class = "normal";
  std::optional<bool> pin{};
  std::string queue = "plain";
  bool busy = false;

  double seconds = 1.5;
  std::uint64_t bytes = record_bytes;
  std::uint64_t tile_bytes = 256 << 20;
  double records_per_second = 2000;
  std::uint32_t depth = 0;
  std::string tags = "many";
  double baseline_seconds = 0.5;
  double settle_seconds = 1;
  bool conntrack = false;
  bool reverse = false;
  bool ring = false;
  std::string face = "whole";
  std::string fault = "kill";
  std::uint32_t circulating = 8000;
  std::uint32_t block_every = 1;
  std::string tile_rate = "none";
  bool recovered = false;

  std::string graph{};
  std::uint64_t seed = 0;
  std::uint64_t tasks = 0;
  std::uint64_t block_bytes = 0;
  std::uint32_t steps = 0;
  std::string pattern = "stencil";
  std::uint64_t work_us = 0;
  std::string receives = "window";
  std::uint32_t bulk_sends = 0;
  std::uint32_t urgent_every = 0;
  bool urgent_channel = false;
  std::string broadcast{};
  std::string floor{};

  /// Not an option: false in a job that someone else started, which may span hosts.
  bool one_host = true;

  /// Rank 0 and the senders. Any further ranks of the job stay idle.
  [[nodiscard]] Rank active_ranks() const { return senders + 1; }
  /// With the idle ranks, and the one that a recovery is to lose.
  [[nodiscard]] Rank job_ranks() const {
    return recovered ? active_ranks() + 1 : std::max(ranks, active_ranks());
  }
  [[nodiscard]] std::uint64_t tile_bits_per_second() const;
  /// 0 on an unshaped link.
  [[nodiscard]] std::uint64_t link_bits_per_second() const;
  /// Whether a local job gives each rank a network namespace, and so an address, of its own.
  [[nodiscard]] bool own_networks() const {
    return link != "none" || paths != launch::Paths{} || fault == "cut" || conntrack;
  }
  [[nodiscard]] WorkerClass scheduling_class() const;
  [[nodiscard]] bool one_tag() const { return tags == "one"; }
};

/// Where an option is given twice, the last value counts.
void add_options(CLI::App& app, Parameters& parameters);

}  // namespace landfall::bench
