// Every rank derives a slot's flows and collectives from the job's seed, and does its own part.
#pragma once

#include "history/client/dice.hpp"

namespace landfall::scenario::history {

enum SizeClass : u8 { tiny, small, medium, large, huge, mixed };

/// Favours the sizes around those at which the protocol changes its way.
u64 draw_size(Dice& from, u64 size_class);

void start_flows(u64 slot);
/// A replacement revokes the channel of each slot that it has missed, so that the others go on.
void start_collectives(u64 slot, bool is_missed);

}  // namespace landfall::scenario::history
