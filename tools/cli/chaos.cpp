#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <memory>

#include "chaos/injector/bit_flipper.hpp"
#include "chaos/injector/fault_injector.hpp"
#include "chaos/random.hpp"
#include "chaos/report/report.hpp"
#include "chaos/views/campaign.hpp"
#include "chaos/views/member.hpp"
#include "cli/commands.hpp"

namespace landfall::cli {
namespace {

using chaos::Micros;

struct Arguments {
  chaos::Load load;
  double seconds = 60;
  double until = 0;
  Rank ranks = 0;
  std::string faults = "everything";
  bool soak = false;
  bool dead_links = false;
  bool json = false;
  std::filesystem::path records;
  double clock_error_ms = 100;
  chaos::Leeway leeway;
  std::string interface;
  std::string address;
  Micros duration_us = 0;
};

const std::map<std::string, chaos::FaultMix> fault_mixes{
    {"everything", chaos::FaultMix::everything}, {"connections", chaos::FaultMix::connections},
    {"links", chaos::FaultMix::links},           {"hiccups", chaos::FaultMix::hiccups},
    {"restarts", chaos::FaultMix::restarts},     {"none", chaos::FaultMix::none}};

Micros micros(double seconds) { return static_cast<Micros>(seconds * chaos::second); }

int status_of(const chaos::Verdict& verdict) {
  constexpr int inconclusive = 3;
  if (verdict.violations() > 0) return EXIT_FAILURE;
  return verdict.unjudged_waits > 0 ? inconclusive : EXIT_SUCCESS;
}

/// Prints the verdict, and returns the exit status.
int judge(const Arguments& arguments, const std::vector<std::string>& bad_endings, bool keeps) {
  const auto history = chaos::History::read(arguments.records);
  chaos::Verdict verdict = chaos::judge(history, arguments.leeway);
  for (const std::string& ending : bad_endings) verdict.breaches["clean_exit"].add(0, ending);
  auto report = to_json(history, verdict);
  if (arguments.soak) report["trend"] = trend(history);
  if (keeps || status_of(verdict) != EXIT_SUCCESS) report["records"] = arguments.records.string();
  fmt::print("{}", arguments.json
                       ? report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'
                       : chaos::summary(report));
  return status_of(verdict);
}

/// Chooses what the user has left open, and makes the folder for the records.
void prepare(Arguments& arguments) {
  chaos::Load& load = arguments.load;
  if (arguments.records.empty()) {
    arguments.records = std::filesystem::temp_directory_path() /
                        fmt::format("landfall-chaos-{}-{}", load.seed, ::getpid());
  }
  if (!create_directories(arguments.records) && !is_empty(arguments.records)) {
    throw std::runtime_error(arguments.records.string() + " is not empty");
  }
  // Up to 9 ranks all monitor each other. In a larger job, most learn of a failure by gossip.
  chaos::Random random(load.seed);
  if (arguments.ranks == 0)
    arguments.ranks = load.seed % 2 == 0 ? random.between(10, 20) : random.between(3, 9);
  chaos::share_clock_with_children();
  load.until_us = chaos::now_us() + micros(arguments.seconds);
}

void run_views(Arguments arguments) {
  const bool keeps = !arguments.records.empty();
  prepare(arguments);
  auto report = chaos::run_view_campaign({.ranks = arguments.ranks,
                                          .seed = arguments.load.seed,
                                          .until_us = arguments.load.until_us,
                                          .kills_links = arguments.dead_links || arguments.soak,
                                          .is_soak = arguments.soak},
                                         arguments.records);
  const bool is_clean = report["violations"] == 0;
  if (keeps || !is_clean) report["records"] = arguments.records.string();
  fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  exit_with(is_clean ? EXIT_SUCCESS : EXIT_FAILURE);
  if (!keeps) remove_all(arguments.records);
}

void run(Arguments arguments) {
  const bool keeps = !arguments.records.empty();
  prepare(arguments);
  const auto bad_endings = run_with_faults(
      arguments.ranks, arguments.load,
      fault_mixes.at(arguments.soak ? "restarts" : arguments.faults), arguments.records);
  exit_with(judge(arguments, bad_endings, keeps));
  if (!keeps) remove_all(arguments.records);
}

void add_load_options(CLI::App& command, chaos::Load& load) {
  command.add_option("--seed", load.seed, "Decides the job's size, the load and the faults")
      ->capture_default_str();
  command.add_option("--messages", load.messages_per_second, "Messages a second, in the whole job")
      ->capture_default_str()
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--bytes", load.bytes_per_second, "Bytes a second, in the whole job")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  command.add_option("--largest", load.largest_bytes, "The most bytes in one exchange")
      ->check(CLI::PositiveNumber);
}

void add_rank_command(CLI::App& chaos, Arguments& arguments) {
  CLI::App& command =
      *chaos.add_subcommand("rank", "Run one rank of the load, in a job that you start");
  add_load_options(command, arguments.load);
  command.add_option("--records", arguments.records, "The folder to record in")->required();
  command.add_option("--until", arguments.until, "When the load ends, in Unix time")
      ->required()
      ->check(CLI::Range(1e9, 1e10));
  command.callback([&arguments] {
    arguments.load.until_us = micros(arguments.until);
    run_workload(arguments.load, arguments.records);
  });
}

void add_check_command(CLI::App& chaos, Arguments& arguments) {
  CLI::App& command = *chaos.add_subcommand("check", "Judge the records in a folder");
  command.add_option("folder", arguments.records, "Every rank's records, and faults.json")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--clock-error-ms", arguments.clock_error_ms, "How far apart the clocks may be")
      ->capture_default_str()
      ->check(CLI::Range(0, 1000));
  command.add_option("--slowest-link", arguments.leeway.slowest_bytes_per_second,
                     "Bytes a second between two ranks, if a tile can take over 10 s");
  command.add_flag("--trend", arguments.soak, "Show memory, descriptors and latency over time");
  command.add_flag("--json", arguments.json, "Print one JSON object");
  command.callback([&arguments] {
    arguments.leeway.clock_error_us = micros(arguments.clock_error_ms / 1000);
    exit_with(judge(arguments, {}, true));
  });
}

void add_run_options(CLI::App& command, Arguments& arguments, Rank fewest_ranks) {
  command.add_option("--seconds", arguments.seconds, "How long the load lasts")
      ->capture_default_str()
      ->check(CLI::Range(1, 86'400));
  command
      .add_option("--ranks", arguments.ranks, "By default 3 to 9 for an odd seed, else 10 to 20")
      ->check(CLI::Range(fewest_ranks, chaos::most_ranks));
  command.add_option("--records", arguments.records, "Keep the records here, even of a clean run");
}

void add_views_commands(CLI::App& chaos, Arguments& arguments) {
  CLI::App& command =
      *chaos.add_subcommand("views", "Harm a job that works in views, and its keeper");
  command.add_option("--seed", arguments.load.seed, "Decides the job's size and the faults")
      ->capture_default_str();
  add_run_options(command, arguments, /*fewest_ranks=*/3);
  command.add_flag("--dead-links", arguments.dead_links, "Kill a link before each other fault");
  command.add_flag("--soak", arguments.soak,
                   "Kill links too, keep rank 0 and the keeper alive, and show their memory, "
                   "descriptors and threads over time");
  command.callback([&arguments] { run_views(arguments); });

  CLI::App& member = *chaos.add_subcommand("view-member")->group("");
  member.add_option("notes", arguments.records)->required();
  member.callback([&arguments] { chaos::work_in_views(arguments.records); });
}

/// Hidden: a run starts it inside a rank's network namespace.
void add_flip_bits_command(CLI::App& chaos, Arguments& arguments) {
  CLI::App& command = *chaos.add_subcommand("flip-bits")->group("");
  command.add_option("interface", arguments.interface)->required();
  command.add_option("address", arguments.address)->required()->check(CLI::ValidIPV4);
  command.add_option("microseconds", arguments.duration_us)->required();
  command.add_option("seed", arguments.load.seed)->required();
  command.callback([&arguments] {
    chaos::flip_bits(arguments.interface, arguments.address, arguments.duration_us,
                     arguments.load.seed);
  });
}

}  // namespace

void add_chaos_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("chaos", "Inject faults under load, and check the promises");
  add_load_options(command, arguments->load);
  add_run_options(command, *arguments, /*fewest_ranks=*/2);
  auto* faults = command.add_option("--faults", arguments->faults, "Which faults to inject")
                     ->capture_default_str()
                     ->check(CLI::IsMember(fault_mixes));
  command
      .add_flag("--soak", arguments->soak,
                "Only restart ranks, and show memory, descriptors and latency over time")
      ->excludes(faults);
  command.add_flag("--json", arguments->json, "Print one JSON object");
  command.require_subcommand(0, 1);
  add_rank_command(command, *arguments);
  add_check_command(command, *arguments);
  add_views_commands(command, *arguments);
  add_flip_bits_command(command, *arguments);
  command.callback([arguments, &command] {
    if (command.get_subcommands().empty()) run(*arguments);
  });
}

}  // namespace landfall::cli
