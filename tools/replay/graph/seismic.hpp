#pragma once

#include "replay/graph/builder.hpp"

namespace landfall::replay {

/// Full-waveform inversion, with every kind of traffic at once.
///
/// Subdomains step a wave forward and swap 4 KiB halos. Now and then one sends a snapshot to its
/// hub for imaging. Each hub also takes in gradients of up to 256 MiB, and returns a model that a
/// subdomain needs some steps later.
void build_seismic(Builder& graph);

}  // namespace landfall::replay
