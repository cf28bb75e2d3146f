#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cli/status/wait_graph.hpp"

namespace landfall::cli::status {

/// A send that its receiver leaves, while it waits for other messages from the same sender.
struct StraySend {
  Rank sender;
  Rank receiver;
  Json operation;
};

/// Ranks at which chains of waiting end.
struct Finding {
  enum class Kind : std::uint8_t {
    silent,   ///< They do not answer.
    absent,   ///< They have not come, and the others are still joining.
    joining,  ///< They are inside `join`, while the job runs.
    idle,     ///< They are awaited, and wait for no rank by name: they have yet to post.
    late,     ///< They have receives of their own, but not the half that others wait for.
    circle,   ///< Each waits for the next, and the last for the first.
  };

  Kind kind;
  std::vector<Rank> ranks;  ///< The most awaited first. The rest of a circle is in its order.
  RankSet held_up;          ///< The other ranks that wait for them, directly or not.
  std::optional<StraySend> stray{};  ///< If that is what makes the circle.
};

/// The likeliest cause first.
std::vector<Finding> diagnose(const WaitGraph& graph);

}  // namespace landfall::cli::status
