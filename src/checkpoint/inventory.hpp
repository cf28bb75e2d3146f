#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/copies.hpp"
#include "wire/view_report.hpp"

namespace landfall::checkpoint {

/// The note of a save's commit is this and the label.
inline constexpr std::string_view saved_note = "LFCKPT1 saved ";
/// With both levels it is this, the label and the run's `Standing` in the folder.
inline constexpr std::string_view two_levels_note = "LFCKPT3 saved ";
/// Before the first save it is this and the standing, with the number 0.
inline constexpr std::string_view found_note = "LFCKPT4 found ";
/// Whether the note says that the run has found no checkpoint in its folder.
bool tells_of_a_fresh_start(std::string_view note);
/// Empty if the note is of any other commit.
std::optional<Label> label_in(std::string_view note);
/// The same. Otherwise it has the parts of that checkpoint which are among the `copies`. If the
/// folder has that step, no part is needed.
std::optional<wire::KeptCopies> list_for_the_keeper(const Copies& copies, std::string_view note);

/// What a process tells `landfall retire` about its copies. docs/internals/checkpoints.md has the
/// format. A process that has never kept any answers with no bytes.
struct Inventory {
  bool saves_in_memory = false;  ///< It has restored, with no folder.
  bool is_leaving = false;       ///< Nobody may count on its images.
  std::vector<ImageName> images{};
  std::vector<std::uint64_t> doomed{};  ///< See `Heir::doomed`.
};

std::string encode(const Inventory& inventory);
Inventory decode_inventory(std::string_view bytes);

}  // namespace landfall::checkpoint
