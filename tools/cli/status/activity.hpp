#pragma once

#include <optional>
#include <vector>

#include "landfall/status.hpp"
#include "wire/observation.hpp"

namespace landfall::cli::status {

/// One rank's answer to `Question::activity`.
struct Reading {
  RankStatus::State state = RankStatus::State::silent;
  wire::Activity activity{};
  std::vector<wire::LinkActivity> links{};  ///< By rising peer.
  bool is_retired = false;
};

std::vector<Reading> read_activity(const std::vector<RankStatus>& answers);

/// Shares are of the time between two readings, from 0 to 1.
struct LinkLoad {
  Rank from = 0;
  Rank to = 0;
  double awaited = 0;    ///< The share in which `from` waited for `to`.
  double congested = 0;  ///< The share in which data was queued on the way.
  double bytes_per_second = 0;
  double round_trip_s = 0;
  double retransmitted = 0;  ///< The share of segments.
};

/// Traffic that goes round a dead link.
struct Detour {
  Rank from = 0;
  Rank to = 0;
  Rank relay = 0;
};

struct RankLoad {
  Rank rank = 0;
  double waiting = 0;
  double busy = 0;
  double awake = 0;
  double active = 0;
  double messages_per_second = 0;
  std::uint64_t pending_operations = 0;
  double noise = 0;  ///< The most that chance is likely to add to a share.
  wire::Work work{};
};

/// What a job did between two readings.
struct JobLoad {
  Rank size = 0;
  double seconds = 0;
  std::vector<Rank> silent_ranks{};
  std::vector<RankLoad> ranks{};  ///< Those whose process gave both readings.
  std::vector<LinkLoad> links{};
  std::vector<Detour> detours{};
  bool is_too_short = false;  ///< For the program's steps, so it tells nothing about ranks.
};

/// Whether the time between the readings holds a few of the program's steps. In less, a rank's
/// waiting depends on where in its step it happened to be.
bool covers_steps(const std::vector<Reading>& before, const std::vector<Reading>& after);

JobLoad load_between(const std::vector<Reading>& before, const std::vector<Reading>& after);

}  // namespace landfall::cli::status
