#pragma once

#include <filesystem>
#include <optional>

#include "bench/harness/parameters.hpp"
#include "bench/harness/system.hpp"
#include "replay/graph/graph.hpp"
#include "replay/run/report.hpp"

namespace landfall::bench {

/// The cores of each rank, as the bound counts them: reserved ones too.
unsigned cores_of(const Parameters& parameters);

/// Confines the calling thread, and returns that rank's parameters. Rank 0 takes the first `cores`,
/// and its neighbours, which have no pool, share the rest.
Parameters take_place_in_fat_job(Parameters parameters, Rank rank);

/// Runs this rank's part of the graph, and returns the report on rank 0.
std::optional<replay::Report> run_graph(const System& system, const Parameters& parameters,
                                        const replay::Graph& graph, bool simulate);
/// The same for the parts that `landfall prepare` wrote, so that no rank holds the whole graph.
std::optional<replay::Report> run_parts(const System& system, const Parameters& parameters,
                                        const std::filesystem::path& folder);

}  // namespace landfall::bench
