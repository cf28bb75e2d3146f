#pragma once

#include <cstdint>
#include <string_view>

namespace landfall::bootstrap {

/// Reads a non-negative integer as spreadsheets write one: 4096, 4096.0, 4.096E+03 or 1,048,576.
/// A file that `separator` shows to be comma-separated has no decimal commas.
///
/// Throws std::invalid_argument with the rest of a sentence, such as "is negative". A number that
/// could be read in two ways, or that may have lost digits, is refused.
std::uint64_t read_whole_number(std::string_view text, char separator);

/// Whether it is meant as one, even if it has lost digits.
bool is_whole_number(std::string_view text, char separator);

}  // namespace landfall::bootstrap
