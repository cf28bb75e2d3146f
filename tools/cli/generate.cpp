#include <algorithm>
#include <cstdio>
#include <memory>

#include <fmt/format.h>

#include "cli/commands.hpp"
#include "replay/graph/graph_file.hpp"
#include "replay/graph/patterns.hpp"
#include "replay/graph/shapes.hpp"

namespace landfall::cli {
namespace {

/// Shapes and patterns each have options that mean nothing to the other.
void refuse_given(const std::vector<CLI::Option*>& options, const std::string& shape) {
  for (const CLI::Option* option : options) {
    if (option->count() > 0) throw CLI::ValidationError(option->get_name(), "is not for " + shape);
  }
}

}  // namespace

void add_generate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("generate", "Write a task graph to standard output");
  const auto recipe = std::make_shared<replay::Recipe>();

  std::vector<std::string> names;
  std::string footer = "Shapes:";
  for (const auto& [name, description] : replay::shapes()) {
    names.emplace_back(name);
    footer += fmt::format("\n  {:<10}{}", name, description);
  }
  footer += "\nPatterns:\n ";
  for (const std::string_view name : replay::pattern_names()) {
    names.emplace_back(name);
    footer += fmt::format(" {}", name);
  }
  command.footer(footer);
  command.option_defaults()->always_capture_default();
  command.add_option("shape", recipe->shape, "One of the shapes or patterns below")
      ->required()
      ->transform(CLI::IsMember(names, CLI::ignore_case).description(""));
  command.add_option("--ranks", recipe->ranks, "Ranks to spread the tasks over")
      ->check(CLI::Range(Rank{1}, max_ranks));
  command.add_option("--seed", recipe->seed, "The same seed gives the same graph");
  const std::vector for_shapes{
      command.add_option("--tasks", recipe->tasks, "Tasks to make")
          ->check(CLI::Range(std::uint64_t{1}, replay::max_tasks)),
      command.add_option("--work-scale", recipe->work_scale, "Multiplies each task's own work"),
      command.add_option("--block-scale", recipe->block_scale, "Multiplies blocks over 4 KiB")};
  const auto pattern = std::make_shared<replay::PatternRecipe>();
  const std::vector for_patterns{
      command
          .add_option("--cores", pattern->cores,
                      "For a pattern, how many cores of each rank to fill")
          ->check(CLI::Range(1U, 1024U)),
      command
          .add_option("--block-bytes", pattern->bytes,
                      "For a pattern, its largest block (0: the pattern's default)")
          ->transform(CLI::AsSizeValue(false).description(""))
          ->check(CLI::Range(std::uint64_t{0}, replay::max_block_bytes).description("")),
      command.add_option(
          "--steps", pattern->steps,
          "For a pattern, its hops, rounds or iterations (0: the pattern's default)")};

  command.callback([=] {
    replay::GraphWriter writer(stdout);
    if (std::ranges::count(replay::pattern_names(), recipe->shape) == 0) {
      refuse_given(for_patterns, recipe->shape);
      replay::generate(*recipe, std::bind_front(&replay::GraphWriter::write, &writer));
    } else {
      refuse_given(for_shapes, recipe->shape);
      pattern->name = recipe->shape;
      pattern->ranks = recipe->ranks;
      pattern->seed = recipe->seed;
      const replay::Graph graph = replay::generate(*pattern);
      for (replay::Row row = 0; row < graph.size(); ++row)
        writer.write(graph.task(row), graph.inputs(row));
    }
    writer.flush();
  });
}

}  // namespace landfall::cli
