#pragma once

#include <string>

#include "bench/harness/system.hpp"

namespace landfall::bench {

/// An earlier Landfall, from a module that bench/build-earlier has made.
System earlier_landfall(const std::string& library);

}  // namespace landfall::bench
