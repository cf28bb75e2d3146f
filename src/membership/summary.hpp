#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "wire/view_report.hpp"

namespace landfall::membership {

/// What has become of one rank in one job.
struct Fate {
  /// A process, or a vacancy.
  struct Place {
    std::uint32_t generation = 0;
    bool is_vacancy = true;

    bool operator==(const Place&) const = default;
    static auto fields(auto& m) { return std::tie(m.generation, m.is_vacancy); }
  };

  Place founder{};
  Place worker{};              ///< In the last view that began with work left to do.
  Place last{};                ///< A process stays here when it closes.
  bool was_dismissed = false;  ///< The plan has been applied to that last process.

  bool operator==(const Fate&) const = default;
  static auto fields(auto& m) { return std::tie(m.founder, m.worker, m.last, m.was_dismissed); }
};

/// All that still matters of a stage that is long over: what the launch's status, a resume and a
/// restarted script ask. It grows with the stage's faults, and not with its ranks or views.
struct Summary {
  std::string program{};
  std::uint64_t views = 0;
  std::optional<wire::Commit> checkpoint{};
  bool has_workers = false;
  /// Of each run of ranks that have the same, by the first rank behind that.
  std::map<Rank, Fate> fates{};
  /// By life, of the processes of all ranks that their founder has not seen through.
  std::map<std::uint64_t, std::uint32_t> generations{};

  [[nodiscard]] bool is_sound() const { return !fates.empty(); }
  static auto fields(auto& m) {
    return std::tie(m.program, m.views, m.checkpoint, m.has_workers, m.fates, m.generations);
  }
};

}  // namespace landfall::membership
