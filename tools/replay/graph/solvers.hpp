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

/// Conjugate gradients on an unstructured mesh. Each iteration has a product with small halos from
/// irregular neighbours, and two sums over all ranks.
void draw_conjugate_gradients(Sketch& sketch);

/// Right-looking Cholesky of a dense matrix, in equal tiles dealt out block-cyclically.
void draw_tiled_cholesky(Sketch& sketch);

/// Multifrontal factorisations. Fronts grow towards the root of the elimination tree, where each is
/// shared out as panels among the ranks below it.
void draw_multifrontal(Sketch& sketch);

}  // namespace landfall::replay
