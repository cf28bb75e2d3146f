#pragma once

#include "landfall/options.hpp"

// A hosts file does not say whether its job has started. So `landfall run --hosts` and a rank tell
// each other through files beside the rank's private copy, whose names add these endings to its
// own.
namespace landfall::bootstrap::launcher_notes {

/// It exists if no earlier process had this rank.
inline constexpr const char* first = ".landfall-first";
/// One of these exists in a restart: the second if some rank has been through `join`.
inline constexpr const char* again = ".landfall-again";
inline constexpr const char* started = ".landfall-started";
/// The restart's note becomes this one when it joins, since its script may go on to another
/// program.
inline constexpr const char* rejoined = ".landfall-rejoined";
/// A named pipe, into which a rank writes a line before its `join` returns.
inline constexpr const char* joined = ".landfall-joined";

bool has(const Options& options, const char* note);
/// The options, less what the launcher set for an earlier program of this rank's script.
Options without_spent_marks(Options options);
/// Does nothing under another launcher.
void tell_of_join(const Options& options);

}  // namespace landfall::bootstrap::launcher_notes
