#pragma once

#include <filesystem>

namespace landfall::chaos {

/// Works in the views of the job that the environment describes, until the file `end` appears in
/// the folder of `notes`. Throws `Exception` if this process is retired.
void work_in_views(const std::filesystem::path& notes);

}  // namespace landfall::chaos
