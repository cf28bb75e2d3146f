#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include "landfall/types.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/process.hpp"
#include "launch/shaping/delay_line.hpp"
#include "launch/shaping/paths.hpp"

namespace landfall::launch {

/// A network namespace for each rank, joined to one bridge by a veth pair with a token bucket on
/// both ends. It all lives in a user namespace, so it needs no privilege and changes nothing on the
/// host. A stopped process holds the namespaces open.
class Star {
 public:
  static constexpr const char* interface = "star0";
  /// What a shaped link that has rested passes at once.
  static constexpr std::uint64_t burst_bytes = 128 << 10;

  /// A rate of 0 leaves the links unshaped.
  Star(Rank ranks, std::uint64_t bits_per_second, const Paths& paths, const Guardian& guardian);

  static std::string address(Rank rank);
  [[nodiscard]] Command on_rank(Rank rank, const Command& command) const;
  [[nodiscard]] Command on_switch(const Command& command) const;
  /// See `move_to_network_of`.
  static void move_to_switch_of(const std::filesystem::path& job_dir);

  void set_cut(const std::vector<Rank>& from, const std::vector<Rank>& to, bool cut);

 private:
  void build_switch(std::uint64_t bits_per_second) const;
  void build_rank(Rank rank, std::uint64_t bits_per_second) const;

  Rank ranks_;
  Paths paths_;
  Process holder_;
  std::string holder_folder_;
  std::vector<std::set<Rank>> cuts_;  ///< For each sender, the ranks that it cannot reach.
  std::deque<DelayLine> delay_lines_;
};

}  // namespace landfall::launch
