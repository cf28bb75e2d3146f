#pragma once

#include <map>
#include <vector>

#include "membership/job.hpp"
#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// What a message of a schedule of views carries.
struct Stamp {
  wire::Member sender{};
  std::uint64_t view = 0;  ///< 0 outside any.
};

/// Judges what the programs are told about views. It never looks at the log, which a keeper may
/// have lost.
class Witness {
 public:
  explicit Witness(Verdict& verdict) : verdict_(verdict) {}

  void note_view(const wire::Member& taker, const membership::ViewStart& view);
  /// `taken` is the last view that the receiver was given, and `view` that of the channel, or 0.
  void note_message(const membership::ViewStart& taken, std::uint64_t view, const Stamp& stamp);
  void note_commit(std::uint64_t view, std::uint64_t number, bool has_succeeded);
  /// Checks the commits against the views.
  void conclude();

 private:
  using Place = std::pair<std::uint64_t, std::uint64_t>;  ///< A commit's view and number.

  Verdict& verdict_;
  std::map<std::uint64_t, membership::ViewStart> views_;
  std::map<Place, bool> commits_;
};

}  // namespace landfall::sim
