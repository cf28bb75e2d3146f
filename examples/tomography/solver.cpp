#include "solver.hpp"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <numeric>

#include "landfall/adapters/flow_graph.hpp"

namespace tomography {
namespace {

constexpr double smoothing = 0.003;  // λ
constexpr double tolerance = 1e-11;  // On the residual of the normal equations.
constexpr std::size_t bands = 4;
constexpr std::size_t band_cells = cells / bands;
static_assert(cells % bands == 0);

double dot(std::span<const double> left, std::span<const double> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

/// Adds λ ∇ᵀ∇ x to `sum`.
void add_roughness(std::span<const double> x, Field& sum) {
  const auto tie = [&](std::size_t cell, std::size_t neighbour) {
    const double pull = smoothing * (x[cell] - x[neighbour]);
    sum[cell] += pull;
    sum[neighbour] -= pull;
  };
  for (std::size_t cell = 0; cell < cells; ++cell) {
    if (cell % columns > 0) tie(cell, cell - 1);
    if (cell >= columns) tie(cell, cell - columns);
  }
}

/// Computes a field band by band, and sums each band over the ranks while the next are computed.
template <typename ValueOfCell>
Field sum_over_ranks(landfall::Collectives& ranks, const ValueOfCell& value_of) {
  namespace flow = tbb::flow;
  Field field(cells);
  landfall::Error error;

  flow::graph graph;
  flow::function_node<std::size_t, std::size_t> compute(
      graph, flow::unlimited, [&](std::size_t band) {
        for (std::size_t cell = band * band_cells; cell < (band + 1) * band_cells; ++cell) {
          field[cell] = value_of(cell);
        }
        return band;
      });
  // Every rank must post its reductions in the same order.
  flow::sequencer_node<std::size_t> in_order(graph, [](std::size_t band) { return band; });
  flow::async_node<std::size_t, landfall::Completion> reduce(
      graph, flow::serial, [&](std::size_t band, auto& gateway) {
        ranks.allreduce(std::span(field).subspan(band * band_cells, band_cells),
                        landfall::Reduce::sum, landfall::onetbb::put_into(gateway));
      });
  flow::function_node<landfall::Completion> check(graph, flow::serial,
                                                  [&](const landfall::Completion& done) {
                                                    if (!error) error = done.error;
                                                  });
  make_edge(compute, in_order);
  make_edge(in_order, reduce);
  make_edge(reduce, check);

  for (std::size_t band = 0; band < bands; ++band) compute.try_put(band);
  graph.wait_for_all();
  if (error) throw landfall::Exception(error.code, error.message);
  return field;
}

}  // namespace

Solver::Solver(tbb::task_arena& arena, std::vector<Ray> rays)
    : arena_(arena), rays_(std::move(rays)) {
  for (std::size_t ray = 0; ray < rays_.size(); ++ray) {
    for (const auto& [cell, length_km] : rays_[ray].segments) {
      crossings_[cell].push_back({ray, length_km});
    }
  }
}

State Solver::start(landfall::Collectives& ranks) const {
  Field slowness = starting_velocity();
  for (double& value : slowness) value = 1 / value;
  std::vector<double> delays = project(slowness);
  for (std::size_t ray = 0; ray < rays_.size(); ++ray)
    delays[ray] = rays_[ray].time_s - delays[ray];

  State state;
  std::ranges::copy(back_project(ranks, delays), state.residual.begin());
  state.direction = state.residual;
  return state;
}

void Solver::iterate(landfall::Collectives& ranks, State& state) const {
  Field image = back_project(ranks, project(state.direction));
  add_roughness(state.direction, image);

  const double old_square = dot(state.residual, state.residual);
  const double step = old_square / dot(state.direction, image);
  for (std::size_t cell = 0; cell < cells; ++cell) {
    state.slowness_change[cell] += step * state.direction[cell];
    state.residual[cell] -= step * image[cell];
  }
  const double carry = dot(state.residual, state.residual) / old_square;
  for (std::size_t cell = 0; cell < cells; ++cell) {
    state.direction[cell] = state.residual[cell] + carry * state.direction[cell];
  }
  ++state.iteration;
}

std::vector<double> Solver::project(std::span<const double> slowness) const {
  std::vector<double> times(rays_.size());
  arena_.execute([&] {
    tbb::parallel_for(std::size_t{0}, rays_.size(), [&](std::size_t ray) {
      double time_s = 0;
      for (const auto& [cell, length_km] : rays_[ray].segments)
        time_s += length_km * slowness[cell];
      times[ray] = time_s;
    });
  });
  return times;
}

Field Solver::back_project(landfall::Collectives& ranks, std::span<const double> times) const {
  const auto through_cell = [&](std::size_t cell) {
    double sum = 0;
    for (const auto& [ray, length_km] : crossings_[cell]) sum += length_km * times[ray];
    return sum;
  };
  return arena_.execute([&] { return sum_over_ranks(ranks, through_cell); });
}

bool converged(const State& state) {
  return dot(state.residual, state.residual) < tolerance * tolerance;
}

Field velocity_of(const State& state) {
  Field velocity = starting_velocity();
  for (std::size_t cell = 0; cell < cells; ++cell) {
    velocity[cell] = 1 / (1 / velocity[cell] + state.slowness_change[cell]);
  }
  return velocity;
}

}  // namespace tomography
