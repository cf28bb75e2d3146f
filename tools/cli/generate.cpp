#include <cstdio>
#include <memory>

#include <fmt/core.h>

#include "cli/commands.hpp"
#include "replay/graph/graph_file.hpp"
#include "replay/graph/shapes.hpp"

namespace landfall::cli {

void add_generate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("generate", "Write a task graph to standard output");
  const auto recipe = std::make_shared<replay::Recipe>();

  std::vector<std::string> names;
  std::string footer = "Shapes:";
  for (const auto& [name, description] : replay::shapes()) {
    names.emplace_back(name);
    footer += fmt::format("\n  {:<10}{}", name, description);
  }
  command.footer(footer);
  command.option_defaults()->always_capture_default();
  command.add_option("shape", recipe->shape, "One of the shapes below")
      ->required()
      ->transform(CLI::IsMember(names, CLI::ignore_case).description(""));
  command.add_option("--ranks", recipe->ranks, "Ranks to spread the tasks over")
      ->check(CLI::Range(Rank{1}, max_ranks));
  command.add_option("--tasks", recipe->tasks, "Tasks to make")
      ->check(CLI::Range(std::uint64_t{1}, replay::max_tasks));
  command.add_option("--seed", recipe->seed, "The same seed gives the same graph");
  command.add_option("--work-scale", recipe->work_scale, "Multiplies each task's own work");
  command.add_option("--block-scale", recipe->block_scale, "Multiplies blocks over 4 KiB");

  command.callback([recipe] {
    replay::GraphWriter writer(stdout);
    replay::generate(*recipe, std::bind_front(&replay::GraphWriter::write, &writer));
    writer.flush();
  });
}

}  // namespace landfall::cli
