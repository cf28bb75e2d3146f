#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include <CLI/CLI.hpp>

#include "replay/plan/dataflow.hpp"
#include "replay/plan/plan.hpp"

namespace landfall::cli {

/// What `prepare` and `replay` are told about a graph and its machine. Zero means "not given".
struct GraphArguments {
  std::string path;
  Rank ranks = 0;
  unsigned workers = 0;
  unsigned cores = 0;
  std::string link;
  std::uint64_t memory_bytes = 0;
  std::optional<bool> simulate;
  bool json = false;
  /// This process starts the ranks, so they have only its cores among them.
  bool starts_ranks = false;
  /// The links are those of a `launch::Star`, whose bursts the bound must allow for.
  bool on_star = false;
  replay::Plan::Planners planners = replay::Plan::Planners::one;

  void add_to(CLI::App& command);

  [[nodiscard]] std::uint64_t link_bits_per_second() const;
  /// By default, a worker for each core of the rank's share of the host.
  [[nodiscard]] unsigned workers_among(Rank ranks_on_host) const;
  [[nodiscard]] unsigned cores_among(Rank ranks_on_host) const;
  [[nodiscard]] replay::Window window_among(Rank ranks_on_host) const;
};

/// A graph that has been read, checked and planned.
class Preparation {
 public:
  /// `ranks_on_host` decides the default workers and memory. Empty: all of them.
  Preparation(const GraphArguments& arguments, std::optional<Rank> ranks_on_host);

  [[nodiscard]] const replay::Totals& totals() const { return totals_; }
  /// Adds the time over ideal links to the totals, if that was asked for or comes cheap.
  void simulate();
  [[nodiscard]] replay::Part part(Rank rank) const;
  /// Writes every rank's part.
  void write(const std::filesystem::path& folder) const;

 private:
  const GraphArguments& arguments_;
  replay::Graph graph_;
  Rank ranks_on_host_;
  replay::Plan plan_;
  replay::Totals totals_;
};

}  // namespace landfall::cli
