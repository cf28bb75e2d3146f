#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::wire {

/// The log with which a rank saw an earlier keeper end. No rank can have been given more.
struct Legacy {
  std::uint64_t heir = 0;  ///< The identity of the one keeper that may rely on this, or 0.
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  std::uint64_t holders = 0;  ///< How many processes hold ranks in that log.

  bool operator==(const Legacy&) const = default;
};

/// What a rank tells the keeper. docs/design/views.md gives the format.
struct ViewReport {
  /// The ranks in these lists mean the processes that held them after so many changes.
  std::uint64_t changes = 0;
  std::uint64_t view = 0;  ///< The newest in the rank's copy of the log.
  bool is_over = false;    ///< That view has ended here.
  /// It waits for the next, and is in session with every process that holds a rank.
  bool is_ready = false;
  std::uint32_t peer_timeout_ms = 0;
  std::vector<Rank> unreachable{};
  std::vector<Rank> closed{};
  /// Those with which a session has failed since that view began. Only a ready rank lists them.
  std::vector<Rank> broken{};
  std::optional<std::uint64_t> commit{};  ///< A number to commit in that view.
  std::string note{};                     ///< What goes with it.
  Legacy legacy{};

  bool operator==(const ViewReport&) const = default;
};

std::string encode(const ViewReport& report);
/// Empty if the bytes are no report.
std::optional<ViewReport> decode_view_report(std::string_view bytes);

}  // namespace landfall::wire
