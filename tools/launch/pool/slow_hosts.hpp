#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "launch/pool/spares.hpp"
#include "wire/work.hpp"

namespace landfall::launch {

/// Decides from the ranks' reports which hosts are slow, and how many of them may be moved from.
/// A move is an experiment, since the cause may be the rank's. See docs/internals/drains.md.
class SlowHosts {
 public:
  struct Report {
    Rank rank = 0;
    std::string_view host{};
    wire::Work work{};  ///< Since the last review.
  };

  struct Finding {
    std::string host{};
    std::vector<Rank> ranks{};
    double slowdown = 0;
    bool is_new = false;
    /// If set, its ranks were as slow on that host. So neither is to blame.
    std::string earlier_host{};
  };

  /// A host must be slow for so long.
  explicit SlowHosts(std::chrono::nanoseconds patience) : patience_(patience) {}

  /// `reports` has every live rank. The slowest host comes first.
  std::vector<Finding> review(std::span<const Report> reports, Calendar::time_point now);
  /// For a host of the last findings.
  [[nodiscard]] bool may_move_from(const std::string& host) const;
  void note_move(const std::string& host, std::vector<Rank> ranks, Calendar::time_point now);
  /// The ranks stay after all, or go for another reason.
  void call_off(const std::string& host);

  /// What a supervisor hands on. The next one gathers its own evidence.
  static auto fields(auto& m) { return std::tie(m.moves_, m.moves_in_vain_); }

 private:
  using Duration = std::chrono::nanoseconds;

  struct Evidence {
    std::vector<Rank> ranks{};
    std::vector<Rank> earlier_ranks{};
    wire::Work work{};             ///< Of this review.
    bool has_a_busy_rank = false;  ///< In this review.
    double pace = 0;               ///< Of the last that had tasks.
    Calendar::time_point reported_at{};
    Calendar::time_point weighed_at{};
    Calendar::time_point suspected_at{};
    Duration slow_for{};
    Duration well_for{};
    bool is_known = false;
  };

  /// It is kept until the ranks have kept pace on their new hosts.
  struct Move {
    std::string host{};
    std::vector<Rank> ranks{};
    Calendar::time_point forgotten_at{};
    /// For one that was in vain: the ranks' expected times count as so many percent.
    std::uint32_t handicap = 0;

    static auto fields(auto& m) { return std::tie(m.host, m.ranks, m.forgotten_at, m.handicap); }
  };

  void gather(std::span<const Report> reports, Calendar::time_point now);
  /// Whether the host has been slow for long enough.
  bool weigh(Evidence& evidence, double typical) const;
  /// Returns the earlier host, if the ranks have just come from one that seemed slow.
  std::string blame_ranks(const std::string& host, double slowdown, Calendar::time_point now);
  void forget_moves(Calendar::time_point now);

  Duration patience_;
  absl::flat_hash_map<std::string, Evidence> hosts_;
  std::vector<Move> moves_;
  std::uint32_t moves_in_vain_ = 0;
};

}  // namespace landfall::launch
