#pragma once

#include "replay/graph/sketch.hpp"

/// Patterns with the dependencies of well-known solvers. Every rank has about the same work, so
/// none has slack in which to hide a late message.
namespace landfall::replay {

/// An explicit stencil on a torus of patches. Each step computes a patch's rim, which its four
/// neighbours wait for, and its interior, which can overlap with their messages.
void draw_halo(Sketch& sketch);

/// A transport sweep (KBA): wavefronts cross a grid of columns from each corner in turn, and pass
/// faces downwind, plane by plane.
void draw_sweep(Sketch& sketch);

/// V-cycles of geometric multigrid. Halos and tasks shrink by four on each level, down to a solve
/// on one rank that every patch waits for.
void draw_multigrid(Sketch& sketch);

}  // namespace landfall::replay
