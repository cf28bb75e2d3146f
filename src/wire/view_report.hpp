#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::wire {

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

  bool operator==(const ViewReport&) const = default;
};

std::string encode(const ViewReport& report);
/// Empty if the bytes are no report.
std::optional<ViewReport> decode_view_report(std::string_view bytes);

}  // namespace landfall::wire
