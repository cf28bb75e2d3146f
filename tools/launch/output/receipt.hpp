#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string_view>

// A rank's write succeeds once it is in the launcher's pipe. A rank that is about to delete its
// checkpoints must know more, so it asks for a receipt. It makes a file beside its notes and prints
// `request`. The launcher renames that file, to say whether all output so far is written.
namespace landfall::launch::receipt {

inline constexpr std::string_view request = "landfall-wants-a-receipt";

enum class Answer : std::uint8_t { written, refused, none };

/// For a rank. It is `written` at once if the output does not lead to `landfall run`.
Answer await(std::chrono::seconds patience);
/// For the rank's parent.
void give(const std::filesystem::path& notes, bool is_written);

}  // namespace landfall::launch::receipt
