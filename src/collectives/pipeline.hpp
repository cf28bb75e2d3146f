#pragma once

#include <memory>

#include "collectives/exchange.hpp"

namespace landfall::collectives {

/// Whether the array is so large that moving slices of it beats exchanging it whole. Members with
/// the same arguments get the same answer.
bool is_worth_slicing(const Request& request, std::size_t members);

/// Reduces slices up the butterfly, or gathers them down it, or for an allreduce both. Several
/// segments of the array are on their way at once, so that the link is busy while one is combined.
void start_pipeline(Setting setting, std::shared_ptr<const Seat> seat, Request request);

}  // namespace landfall::collectives
