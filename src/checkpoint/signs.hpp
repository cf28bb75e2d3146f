#pragma once

#include <filesystem>

#include "checkpoint/errand.hpp"
#include "checkpoint/subject.hpp"

namespace landfall::checkpoint {

/// For a folder that has no checkpoint. Throws if anything around it suggests that the work has
/// been saved before, and that the path only misses it.
void require_no_sign_of_a_save(const std::filesystem::path& path, const Subject& subject,
                               Errand& errand);

}  // namespace landfall::checkpoint
