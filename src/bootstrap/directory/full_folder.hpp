#pragma once

#include "landfall/error.hpp"

namespace landfall::bootstrap {

/// The job folder's disk or quota has no room, so the same write may succeed later.
class FullFolder : public Exception {
 public:
  using Exception::Exception;
};

}  // namespace landfall::bootstrap
