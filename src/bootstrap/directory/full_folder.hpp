#pragma once

#include "landfall/error.hpp"

namespace landfall::bootstrap {

/// The job folder takes no writes, as when it is full or read-only. The same write may succeed
/// later.
class FullFolder : public Exception {
 public:
  using Exception::Exception;
};

/// Whether some stage has begun there, so that such a folder is worth waiting for.
bool has_had_a_stage(const std::string& job_dir);

}  // namespace landfall::bootstrap
