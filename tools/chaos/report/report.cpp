#include "chaos/report/report.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace landfall::chaos {
namespace {

using Json = nlohmann::ordered_json;

Json coverage(const History& history) {
  std::uint64_t bytes = 0;
  std::uint64_t largest = 0;
  std::uint64_t losses = 0;
  std::uint64_t corrupt_frames = 0;
  std::uint64_t refusals = 0;
  for (const Life& life : history.lives) {
    for (const Operation& operation : life.operations) {
      if (operation.kind != Call::receive || !operation.ok()) continue;
      bytes += operation.size;
      largest = std::max<std::uint64_t>(largest, operation.size);
    }
    losses += std::ranges::count(life.notes, Happening::lost, &Note::kind);
    if (life.samples.empty()) continue;
    corrupt_frames += life.samples.back().corrupt_frames;
    refusals += life.samples.back().refusals;
  }
  return {{"ranks", history.lives.back().rank + 1},
          {"processes", history.lives.size()},
          {"bytes", bytes},
          {"largest_message", largest},
          {"losses", losses},
          {"corrupt_frames", corrupt_frames},
          {"refusals", refusals}};
}

std::string listed(const Json& counts) {
  std::vector<std::string> items;
  for (const auto& [name, count] : counts.items())
    items.push_back(fmt::format("{} {}", name, count.dump()));
  return fmt::to_string(fmt::join(items, ", "));
}

std::string table(const Json& rows) {
  std::string text;
  for (const auto& column : rows.front().items()) text += fmt::format("{:>18}", column.key());
  for (const Json& row : rows) {
    text += '\n';
    for (const Json& value : row) text += fmt::format("{:>18}", value.dump());
  }
  return text + '\n';
}

}  // namespace

Json broken_rules(const Verdict& verdict) {
  Json broken = Json::object();
  for (const auto& [rule, breach] : verdict.breaches) {
    broken[rule]["count"] = breach.count;
    for (const auto& [at_us, account] : breach.earliest)
      broken[rule]["earliest"].push_back(account);
  }
  return broken;
}

Json to_json(const History& history, const Verdict& verdict) {
  std::map<std::string, std::uint64_t> faults;
  for (const Fault& fault : history.faults) ++faults[name_of(fault.kind)];
  std::map<std::string_view, std::uint64_t> outcomes;
  for (const Life& life : history.lives) {
    for (const Operation& operation : life.operations) {
      if (operation.done()) ++outcomes[name_of(operation.code)];
    }
  }
  return {{"operations", verdict.operations},
          {"faults", verdict.faults},
          {"violations", verdict.violations()},
          {"slowest_error_seconds", in_seconds(verdict.slowest_error_us)},
          {"slowest_error", verdict.slowest_error},
          {"slowest_worker_seconds", in_seconds(verdict.slowest_turn_us)},
          {"unjudged_waits", verdict.unjudged_waits},
          {"started", in_seconds(history.start_us())},
          {"faults_by_kind", faults},
          {"outcomes", outcomes},
          {"coverage", coverage(history)},
          {"broken_rules", broken_rules(verdict)}};
}

std::string summary(const Json& report) {
  std::string text = fmt::format(
      "operations     {} ({})\nfaults         {} ({})\ncoverage       {}\n"
      "slowest error  {:.2f} s\nviolations     {}\n",
      report["operations"].dump(), listed(report["outcomes"]), report["faults"].dump(),
      listed(report["faults_by_kind"]), listed(report["coverage"]),
      report["slowest_error_seconds"].get<double>(), report["violations"].dump());
  if (report["unjudged_waits"] != 0) {
    text += fmt::format(
        "\nToo little CPU for this load: workers were up to {:.1f} s behind, so {} long waits "
        "cannot be judged.\nThis run is not a pass. Use more cores, or lower --messages and "
        "--bytes.\n",
        report["slowest_worker_seconds"].get<double>(), report["unjudged_waits"].dump());
  }
  if (report.contains("trend")) text += '\n' + table(report["trend"]);
  for (const auto& [rule, breach] : report["broken_rules"].items()) {
    text += fmt::format("\n{}: {}\n", rule, breach["count"].dump());
    for (const Json& account : breach["earliest"]) {
      text += fmt::format("  - {}\n", account.get<std::string>());
    }
  }
  if (report.contains("records")) {
    text += fmt::format("\nThe records are in {}. Times count from {:.4f} (Unix time).\n",
                        report["records"].get<std::string>(), report["started"].get<double>());
  }
  return text;
}

}  // namespace landfall::chaos
