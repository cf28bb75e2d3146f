#include "cli/status/render.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <span>
#include <tuple>

#include "bootstrap/escaped.hpp"
#include "cli/status/text.hpp"

namespace landfall::cli::status {
namespace {

using Kind = Finding::Kind;
using State = RankStatus::State;

std::string describe_operation(const WaitGraph& graph, const Json& operation) {
  const RankSet peers = graph.ranks_in(operation.at("peers"));
  const ChannelId channel = operation.at("channel");
  const std::string label = operation.at("label");
  const std::string kind = operation.at("kind");
  std::string text =
      fmt::format("{} {} {} {}, ", age_text(operation.at("age_ms")), kind,
                  kind == "send" ? "to" : "from", peers.none() ? "any" : list_ranks(peers, 2));
  if (channel != 0 && channel != std::numeric_limits<ChannelId>::max())
    text += fmt::format("channel {}, ", channel);
  text += operation.at("collective") == true
              ? "collective"
              : (kind == "get" ? "key " : "tag ") + operation.at("tag").dump();
  if (!label.empty()) text += ' ' + bootstrap::escaped(label);  // It may hold anything.
  // A get learns its size from the owner.
  if (kind != "get" || operation.at("bytes") != 0) text += ", " + size_text(operation.at("bytes"));
  return fmt::format("{}: {}", text, operation.at("stage").get<std::string>());
}

std::string explain_stray(const WaitGraph& graph, const StraySend& stray) {
  constexpr std::size_t most_receives = 2;
  std::string text = fmt::format(
      "  Unless rank {} has yet to post its receive, their tags do not match:\n    Rank {}: {}\n",
      stray.receiver, stray.sender, describe_operation(graph, stray.operation));
  // Those that were posted nearest in time to the send.
  std::vector<const Json*> receives = graph.unmet_receives(stray.receiver, stray.sender);
  std::ranges::stable_sort(receives, {}, [&](const Json* receive) {
    return std::abs(receive->at("age_ms").get<long>() - stray.operation.at("age_ms").get<long>());
  });
  for (const Json* receive : std::span(receives).first(std::min(receives.size(), most_receives))) {
    text += fmt::format("    Rank {}: {}\n", stray.receiver, describe_operation(graph, *receive));
  }
  return text;
}

/// From outside, a rank that sleeps on a receive looks like one that posted it early and works on.
std::string interpret_circle(const WaitGraph& graph, const Finding& finding) {
  if (finding.stray) return explain_stray(graph, *finding.stray);
  for (const Rank rank : finding.ranks) {
    for (const Json* send : graph.unreceived_sends(rank)) {
      if (!graph.is_on_its_way(rank, *send)) continue;
      return fmt::format(
          "  A message from rank {} to rank {} has its receive, but has not arrived: look at their "
          "link.\n",
          rank, send->at("peers").at(0).at(0).get<Rank>());
    }
  }
  const auto has_unreceived_send = [&](Rank rank) { return !graph.unreceived_sends(rank).empty(); };
  if (std::ranges::any_of(finding.ranks, has_unreceived_send)) {
    return "  That is a deadlock, unless one of them is still computing or data is still moving.\n";
  }
  return "  No message waits for a receive. That is normal if they post their receives early.\n"
         "  If the ages keep growing, each may be waiting for its receive before it sends.\n";
}

std::string explain_circle(const WaitGraph& graph, const Finding& finding) {
  constexpr std::size_t most_shown = 12;
  const std::span shown(finding.ranks.data(), std::min(finding.ranks.size(), most_shown));
  const auto wait = [&](Rank rank) { return graph.longest_wait(rank); };
  return fmt::format(
      "Ranks wait for each other in a circle ({} -> {}{}), each for {} or more.\n"
      "{}  Rank {} is the most awaited of them, by {}.\n",
      fmt::join(shown, " -> "), shown.size() < finding.ranks.size() ? "... -> " : "", shown.front(),
      age_text(static_cast<double>(wait(std::ranges::min(finding.ranks, {}, wait)).count())),
      interpret_circle(graph, finding), shown.front(),
      name_ranks(graph.waiters_for(shown.front())));
}

std::string explain(const WaitGraph& graph, const Finding& finding) {
  if (finding.kind == Kind::circle) return explain_circle(graph, finding);
  constexpr std::array labels{"Not answering", "Missing from the start-up", "Still joining",
                              "Awaited, but waiting for no particular rank",
                              "Awaited, with only receives pending"};
  RankSet ranks(graph.size());
  for (const Rank rank : finding.ranks) ranks.set(rank);
  const Rank first = finding.ranks.front();
  std::string text =
      fmt::format("{}: {}", labels.at(static_cast<std::size_t>(finding.kind)), name_ranks(ranks));
  if (finding.held_up.any()) text += ", holding up " + name_ranks(finding.held_up);
  if (finding.kind == Kind::idle || finding.kind == Kind::late) {
    text += fmt::format(".\n  Rank {} has yet to post what {} for: look at its program", first,
                        name_ranks(graph.waiters_for(first)) +
                            (graph.waiters_for(first).count() == 1 ? " waits" : " wait"));
  } else if (finding.kind != Kind::joining) {
    text += fmt::format(".\n  Rank {}: {}", first, graph.answer(first).problem);
  }
  return text + ".\n";
}

/// Links that are broken although both ends answer us.
std::string list_broken_links(const WaitGraph& graph) {
  constexpr std::size_t most_lines = 5;
  const RankSet running = graph.in_state(State::running);
  std::string text;
  std::size_t lines = 0;
  for (const Rank rank : members_of(running)) {
    const RankSet lost = graph.ranks_in(graph.report(rank).at("lost")) & running;
    if (lost.none() || ++lines > most_lines) continue;
    text +=
        fmt::format("Rank {} has lost {}, which it has not readmitted.\n", rank, name_ranks(lost));
  }
  if (lines > most_lines) text += fmt::format("So have {} more ranks.\n", lines - most_lines);
  return text;
}

std::string headline(const WaitGraph& graph) {
  std::vector<std::string> counts;
  for (const char* name : {"running", "joining", "closing", "left", "retired", "silent"}) {
    Rank count = 0;
    for (Rank rank = 0; rank < graph.size(); ++rank) count += graph.state_name(rank) == name;
    if (count > 0) counts.push_back(fmt::format("{} {}", count, name));
  }
  return fmt::format("{} rank{}: {}\n", graph.size(), graph.size() == 1 ? "" : "s",
                     fmt::join(counts, ", "));
}

/// A few ranks of each finding, then those that have waited longest.
std::vector<Rank> choose_rows(const WaitGraph& graph, const std::vector<Finding>& findings,
                              std::size_t most_rows) {
  constexpr std::size_t rows_each_finding = 4;
  RankSet is_cause(graph.size());
  for (const Finding& finding : findings) {
    for (std::size_t i = 0; i < std::min(finding.ranks.size(), rows_each_finding); ++i) {
      is_cause.set(finding.ranks[i]);
    }
  }
  std::vector<Rank> ranks(graph.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, std::greater{}, [&](Rank rank) {
    return std::tuple(is_cause.test(rank), graph.longest_wait(rank));
  });
  ranks.resize(std::min(ranks.size(), most_rows));
  std::ranges::sort(ranks);
  return ranks;
}

Row make_row(const WaitGraph& graph, Rank rank) {
  const Json& report = graph.report(rank);
  if (report.is_null()) return {fmt::to_string(rank), graph.state_name(rank), "-", "-", "-", "-"};
  const Json* oldest = graph.blocking_operation(rank);
  const double budget_bytes = std::max(report.at("early_budget_bytes").get<double>(), 1.0);
  return {fmt::to_string(rank),
          graph.state_name(rank),
          report.at("pending_operations").dump(),
          fmt::format("{:.0f}%", 100 * report.at("early_bytes").get<double>() / budget_bytes),
          list_ranks(graph.awaited_by(rank), 3),
          oldest == nullptr ? "-" : describe_operation(graph, *oldest)};
}

}  // namespace

std::string summarize(const WaitGraph& graph, const std::vector<Finding>& findings,
                      std::size_t most_rows) {
  constexpr std::size_t most_findings = 5;
  std::string text = headline(graph);
  if (std::ranges::any_of(members_of(graph.in_state(State::running)),
                          [&](Rank rank) { return graph.is_moving(rank); }))
    text += "Messages are moving, so waits may be brief. `landfall top` shows what is slow.\n";
  for (std::size_t i = 0; i < std::min(findings.size(), most_findings); ++i) {
    text += explain(graph, findings[i]);
  }
  if (findings.size() > most_findings) {
    text += fmt::format("There are {} more circles.\n", findings.size() - most_findings);
  }
  if (findings.empty()) text += "No rank is holding up another.\n";
  if (graph.view_waiters().any())
    text += fmt::format("Waiting for the keeper to begin a view: {}.\n",
                        name_ranks(graph.view_waiters()));
  text += list_broken_links(graph);

  std::vector<Row> rows{{"RANK", "STATE", "PENDING", "BUDGET", "WAITS FOR", "OLDEST OPERATION"}};
  for (const Rank rank : choose_rows(graph, findings, most_rows)) {
    rows.push_back(make_row(graph, rank));
  }
  text += '\n' + tabulate(rows);
  if (graph.size() > most_rows) {
    text += fmt::format("{} more ranks: --all lists them, and --rank N shows one in full.\n",
                        graph.size() - most_rows);
  }
  return text;
}

std::string describe_rank(const WaitGraph& graph, Rank rank) {
  const RankStatus& answer = graph.answer(rank);
  std::string text = fmt::format("Rank {}: {} ({})\nAwaited by: {}\n", rank, graph.state_name(rank),
                                 answer.address.empty() ? answer.problem : answer.address,
                                 list_ranks(graph.waiters_for(rank)));
  const Json& report = graph.report(rank);
  if (report.is_null()) return text;
  const auto ranks = [&](const char* key) { return list_ranks(graph.ranks_in(report.at(key))); };
  const auto number = [&](const char* key) { return report.at(key).dump(); };
  text += fmt::format("Sending to: {}\nReceiving from: {}\n", ranks("sending_to"),
                      ranks("receiving_from"));
  text +=
      fmt::format("Early budget: {} of {} (peak {}), held for: {}\n",
                  size_text(report.at("early_bytes")), size_text(report.at("early_budget_bytes")),
                  size_text(report.at("early_bytes_peak")), ranks("early_from"));
  text += fmt::format("Sockets: {} (peak {})\nGeneration: {}\n", number("sockets"),
                      number("sockets_peak"), number("generation"));
  for (const Json& peer : report.at("troubled_peers")) {
    const double unanswered_ms = peer.at("unanswered_ms");
    text += fmt::format("Peer {} at {}: {}\n", peer.at("rank").dump(),
                        peer.at("address").get<std::string>(),
                        peer.at("state") == "live" ? "silent for " + age_text(unanswered_ms)
                                                   : peer.at("state").get<std::string>());
  }
  text += fmt::format("Pending operations: {}\n", number("pending_operations"));
  for (const Json& operation : report.at("oldest")) {
    text += fmt::format("  {}\n", describe_operation(graph, operation));
  }
  return text;
}

Json as_json(const WaitGraph& graph, const std::vector<Finding>& findings) {
  constexpr std::array kinds{"silent", "absent", "joining", "idle", "late", "circle"};
  Json json{{"ranks", graph.size()},
            {"silent_ranks", members_of(graph.in_state(State::silent))},
            {"holding_up", findings.empty() ? std::vector<Rank>{} : findings.front().ranks},
            {"findings", Json::array()},
            {"reports", Json::array()}};
  for (const Finding& finding : findings) {
    json["findings"].push_back({{"kind", kinds.at(static_cast<std::size_t>(finding.kind))},
                                {"ranks", finding.ranks},
                                {"held_up", members_of(finding.held_up)}});
  }
  for (Rank rank = 0; rank < graph.size(); ++rank) {
    const RankStatus& answer = graph.answer(rank);
    Json entry{{"rank", rank}, {"state", graph.state_name(rank)}};
    if (!answer.address.empty()) entry["address"] = answer.address;
    if (!answer.problem.empty()) entry["problem"] = answer.problem;
    if (!graph.report(rank).is_null()) entry.update(graph.report(rank));
    json["reports"].push_back(std::move(entry));
  }
  return json;
}

}  // namespace landfall::cli::status
