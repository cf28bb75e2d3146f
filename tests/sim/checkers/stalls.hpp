#pragma once

#include <map>

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// Finds operations that neither move nor fail while a path has a fault.
///
/// Whether a fault of some connections dooms an operation depends on which ones it needs, and the
/// history does not show that. But one that could complete must do so, or fail, within the promise.
class StallWatch {
 public:
  /// Call it several times a second.
  void look(History& history, Time now);

 private:
  std::map<const Record*, Time> owed_since_;
};

}  // namespace landfall::sim
