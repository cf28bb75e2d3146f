#pragma once

#include <cstdint>
#include <string_view>

namespace landfall::replay {

/// Reads a non-negative integer as spreadsheets write one: 4096, 4096.0, 4.096E+03 or 1,048,576.
/// A file that `separator` shows to be comma-separated has no decimal commas.
///
/// Throws std::invalid_argument with the rest of a sentence, such as "is negative". A number that
/// could be read in two ways, or that has lost digits, is refused.
std::uint64_t read_whole_number(std::string_view text, char separator);

/// Of a number that was read: 1.5E+06 is exact from `printf`, but a spreadsheet rounds to that
/// form.
bool may_be_rounded(std::string_view text);

}  // namespace landfall::replay
