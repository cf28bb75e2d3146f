#pragma once

#include <vector>

#include "landfall/types.hpp"

namespace landfall::launch {

using Cores = std::vector<unsigned>;

/// Deals `each` of `available` to every rank. Throws if there are too few.
std::vector<Cores> deal_cores(const Cores& available, Rank ranks, unsigned each);

}  // namespace landfall::launch
