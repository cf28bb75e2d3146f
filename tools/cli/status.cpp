#include <fmt/format.h>

#include <memory>
#include <optional>
#include <stdexcept>

#include "cli/commands.hpp"
#include "cli/status/render.hpp"
#include "cli/target.hpp"

namespace landfall::cli {
namespace {

struct Request {
  Target target;
  std::optional<Rank> rank;
  bool all = false;
  bool json = false;
};

void show_status(const Request& request) {
  constexpr std::size_t rows_on_a_screen = 16;
  const status::WaitGraph graph(ask_status(request.target.locate(), request.target.timeout()));
  if (request.rank >= graph.size()) {
    throw std::invalid_argument(fmt::format("--rank must be under {}", graph.size()));
  }
  const bool is_there = !graph.in_state(RankStatus::State::silent).all();
  const auto findings = status::diagnose(graph);
  if (request.json) {
    fmt::print(
        "{}\n",
        as_json(graph, findings).dump(-1, ' ', false, status::Json::error_handler_t::replace));
  } else if (is_there) {
    fmt::print("{}", request.rank ? describe_rank(graph, *request.rank)
                                  : summarize(graph, findings,
                                              request.all ? graph.size() : rows_on_a_screen));
  }
  if (!is_there) fail_for_no_answer(graph.answer(0));
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command = app.add_subcommand("status", "Show what each rank of a job is waiting for");
  request->target.add_options(*command);
  auto* json = command->add_flag("--json", request->json, "Print one JSON object");
  command->add_flag("--all", request->all, "List every rank");
  command->add_option("--rank", request->rank, "Show one rank in full")->excludes(json);
  command->callback([request] { show_status(*request); });
}

}  // namespace landfall::cli
