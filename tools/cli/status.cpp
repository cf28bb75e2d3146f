#include <fmt/format.h>

#include <memory>
#include <optional>
#include <stdexcept>

#include "cli/commands.hpp"
#include "cli/job_argument.hpp"
#include "cli/status/render.hpp"

namespace landfall::cli {
namespace {

struct Request {
  std::string job_dir;
  std::optional<Rank> rank;
  double timeout_s = 2;
  bool all = false;
  bool json = false;
};

void show_status(const Request& request) {
  constexpr std::size_t rows_on_a_screen = 16;
  const Options job = reach_job(request.job_dir);
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(request.timeout_s));
  const status::WaitGraph graph(ask_status(job, timeout));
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
  if (!is_there) {
    throw std::runtime_error(
        fmt::format("no rank answers: the job has ended, or is out of reach from here (rank 0: {})",
                    graph.answer(0).problem));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command = app.add_subcommand("status", "Show what each rank of a job is waiting for");
  add_job_argument(*command, request->job_dir);
  auto* json = command->add_flag("--json", request->json, "Print one JSON object");
  command->add_flag("--all", request->all, "List every rank");
  command->add_option("--rank", request->rank, "Show one rank in full")->excludes(json);
  command->add_option("--timeout", request->timeout_s, "Seconds to wait for a rank")
      ->check(CLI::Range(0.01, 3600.0))
      ->capture_default_str();
  command->callback([request] { show_status(*request); });
}

}  // namespace landfall::cli
