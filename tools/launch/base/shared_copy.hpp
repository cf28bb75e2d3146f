#pragma once

#include <memory>
#include <string>

#include "membership/storage.hpp"

namespace landfall::launch {

/// A job folder's log, for a launcher and a keeper that are two processes. Each leaves every entry
/// that it reads in the folder `copy`. So neither gives out an index that the other has seen taken,
/// although the job folder has lost it, as when that is swapped for a backup.
std::shared_ptr<membership::Storage> with_shared_copy(const std::string& job_dir,
                                                      const std::string& copy);

}  // namespace landfall::launch
