#pragma once

#include "os/descriptor.hpp"
#include "wire/member.hpp"

namespace landfall::bootstrap {

/// Passes one call's bytes between `caller` and `callee`, for a process that has no health thread
/// yet. It blocks until either has hung up, or both have been silent for a moment.
void put_through(const os::Descriptor& caller, const wire::Endpoint& callee);

}  // namespace landfall::bootstrap
