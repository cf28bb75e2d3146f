#include "bench/driver/command.hpp"

#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "bench/driver/jobs.hpp"
#include "bootstrap/environment.hpp"
#include "os/affinity.hpp"

namespace landfall::bench {
namespace {

struct Request {
  std::string scenario;
  std::vector<std::string> case_patterns;
  bool json = false;
  bool list = false;
  unsigned time_limit_seconds = 300;
  /// Set for the ranks that this command starts.
  std::string chosen_case;
  std::string report_path;
  /// The parameters that the user gave, as option and value in turn.
  std::vector<std::string> overrides;
  /// They change more than how long each case runs.
  bool reshaped = false;
};

void collect_overrides(const CLI::App& app, Request& request) {
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_group() != "Parameters" || option->count() == 0) continue;
    request.overrides.insert(request.overrides.end(),
                             {option->get_name(), option->results().back()});
    request.reshaped |= !option->get_name().ends_with("seconds");
  }
}

Parameters parameters_of(const Scenario& scenario, const Case& chosen, const Request& request) {
  Parameters parameters;
  const auto apply = [&parameters](auto&& options) {
    CLI::App parser;
    add_options(parser, parameters);
    parser.parse(std::forward<decltype(options)>(options));
  };
  apply(scenario.options + " " + chosen.options);
  apply(std::vector(request.overrides.rbegin(), request.overrides.rend()));
  return parameters;
}

std::vector<Case> select_cases(const Scenario& scenario, const Request& request) {
  std::vector<std::string> patterns = request.case_patterns;
  if (!request.chosen_case.empty()) patterns = {request.chosen_case};
  if (patterns.empty()) patterns = {request.reshaped ? scenario.cases.front().name : "*"};

  std::vector<Case> selected;
  for (const std::string& pattern : patterns) {
    const std::size_t before = selected.size();
    std::ranges::copy_if(scenario.cases, std::back_inserter(selected), [&](const Case& each) {
      return fnmatch(pattern.c_str(), each.name.c_str(), 0) == 0;
    });
    if (selected.size() == before) {
      throw std::invalid_argument(
          fmt::format("{} has no case '{}'; --list shows them", scenario.name, pattern));
    }
  }
  return selected;
}

Figures run_case(const System& system, const Scenario& scenario, const Case& chosen,
                 const Request& request) {
  Parameters parameters = parameters_of(scenario, chosen, request);
  std::vector<std::string> options{"--chosen-case", chosen.name};
  const std::size_t wanted = parameters.fat
                                 ? parameters.cores + 1
                                 : std::size_t{parameters.cores} * parameters.job_ranks();
  const bool crowded = wanted > os::allowed_cores().size();
  if (crowded) {
    parameters.cores = 0;
    options.insert(options.end(), {"--cores", "0"});
  }

  const RunJob run_job = [&](std::vector<std::string> more) {
    more.insert(more.begin(), options.begin(), options.end());
    return run_local_job(system, scenario, parameters, more,
                         std::chrono::seconds(request.time_limit_seconds));
  };
  Figures figures = scenario.run_case ? scenario.run_case(parameters, run_job) : run_job({});
  if (crowded) figures["note"] = fmt::format("the case wants {} cores, so ranks shared", wanted);
  return figures;
}

/// One line for each figure, or for each group of figures.
void print_plain(const std::string& name, const Figures& figures) {
  const auto text = [](const Figures& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  fmt::print("{}\n", name);
  for (const auto& [key, value] : figures.items()) {
    std::string line = value.is_object() ? "" : text(value);
    for (const auto& part : value.items()) {
      if (value.is_object()) line += fmt::format("{} {}  ", part.key(), text(part.value()));
    }
    fmt::print("  {:<26}{}\n", key, CLI::detail::trim_copy(line));
  }
  std::fflush(stdout);
}

/// Prints each case as it ends or, for JSON, all of them at the end.
class Results {
 public:
  Results(const System& system, const Scenario& scenario, bool json)
      : json_(json),
        all_{{"scenario", scenario.name},
             {"system", system.name},
             {"metric", scenario.metric},
             {"higher_is_better", scenario.higher_is_better}} {}

  void add(const std::string& name, Figures figures) {
    round_off(figures);
    failed_ |= figures.contains("error");
    if (!json_) print_plain(name, figures);
    all_["cases"][name] = std::move(figures);
  }

  void finish() const {
    if (json_) fmt::print("{}\n", all_.dump(-1, ' ', false, Figures::error_handler_t::replace));
    if (failed_) throw CLI::RuntimeError(EXIT_FAILURE);
  }

 private:
  bool json_;
  bool failed_ = false;
  Figures all_;
};

/// Someone else has started the ranks. A process joins once, so it runs one case.
void run_in_job(const System& system, const Scenario& scenario, const Case& chosen,
                const Request& request, Rank size) {
  Parameters parameters = parameters_of(scenario, chosen, request);
  const bool senders_given = std::ranges::count(request.overrides, "--senders") > 0;
  parameters.senders = senders_given ? std::min(parameters.senders, size - 1) : size - 1;
  parameters.one_host = false;
  Figures figures = run_as_rank(system, scenario, parameters);
  if (figures.is_null()) return;
  Results results(system, scenario, request.json);
  results.add(chosen.name, std::move(figures));
  results.finish();
}

void run(const System& system, const Request& request) {
  const std::vector<Scenario> all = scenarios();
  const Scenario& scenario = *std::ranges::find(all, request.scenario, &Scenario::name);
  const std::vector<Case> cases = select_cases(scenario, request);

  if (!request.report_path.empty()) {
    dup2(STDERR_FILENO, STDOUT_FILENO);  // Some peers log to standard output.
    const Figures figures =
        run_as_rank(system, scenario, parameters_of(scenario, cases.front(), request));
    if (figures.is_null()) return;
    std::ofstream file(request.report_path);
    file << figures;
    file.close();
    if (!file) throw std::runtime_error("cannot write " + std::string(request.report_path));
    return;
  }
  if (const Rank size = bootstrap::options_for_a_tool().size; size > 1 && !request.list) {
    return run_in_job(system, scenario, cases.front(), request, size);
  }

  Results results(system, scenario, request.json);
  for (const Case& chosen : cases) {
    try {
      results.add(chosen.name, request.list
                                   ? Figures{{"options", scenario.options + " " + chosen.options}}
                                   : run_case(system, scenario, chosen, request));
    } catch (const std::exception& error) {
      results.add(chosen.name, {{"error", error.what()}});
    }
  }
  results.finish();
}

}  // namespace

void define_command(CLI::App& app, std::function<System()> system) {
  auto request = std::make_shared<Request>();
  auto checked = std::make_shared<Parameters>();
  std::vector<std::string> names;
  std::string footer = "Scenarios:\n";
  for (const Scenario& scenario : scenarios()) {
    names.push_back(scenario.name);
    footer += fmt::format("  {:<10}{}\n", scenario.name, scenario.description);
  }
  app.footer(footer +
             "\nEvery case runs by default. Given parameters and no --case, only the first does,"
             "\nand so it is in a process that was started as one rank of a job.");

  app.add_option("scenario", request->scenario)
      ->required()
      ->check(CLI::IsMember(names).description(""));
  app.add_option("--case", request->case_patterns, "Cases to run, by name or pattern")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--list", request->list, "Show the cases and run nothing");
  app.add_flag("--json", request->json, "Print one JSON object");
  app.add_option("--time-limit", request->time_limit_seconds, "Seconds that one job may take")
      ->capture_default_str();
  app.add_option("--chosen-case", request->chosen_case)->group("");
  app.add_option("--report", request->report_path)->group("");
  add_options(app, *checked);

  app.callback([&app, request, checked, system = std::move(system)] {
    collect_overrides(app, *request);
    run(system(), *request);
  });
}

}  // namespace landfall::bench
