#pragma once

#include <filesystem>

#include "replay/plan/part.hpp"

namespace landfall::replay {

/// Where `rank`'s part is kept in a prepared folder.
std::filesystem::path part_path(const std::filesystem::path& folder, Rank rank);

/// The file appears whole or not at all.
void write_part(const std::filesystem::path& folder, const Part& part);
/// Throws std::runtime_error if the file is missing, damaged or of another version.
Part read_part(const std::filesystem::path& folder, Rank rank);

}  // namespace landfall::replay
