#pragma once

#include "bootstrap/join/join.hpp"

namespace landfall::membership {

/// `bootstrap::join`, with the log of the job that `options` name, if it has one.
bootstrap::Membership join(const Options& options);

}  // namespace landfall::membership
