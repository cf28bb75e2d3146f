#include <cstdlib>

#include "cli/status/render.hpp"
#include "landfall/report.hpp"
#include "tests/sim/choices.hpp"

namespace landfall::cli::status {
namespace {

constexpr Rank ranks = 4;

PendingOperation some_operation(sim::Choices& script) {
  PendingOperation operation;
  operation.is_send = script.one_in(2);
  operation.is_get = !operation.is_send && script.one_in(4);
  operation.is_collective = script.one_in(3);
  operation.peers = {script.below(ranks)};
  if (!operation.is_send && script.one_in(3))
    operation.peers = script.pick<std::vector<Rank>>({{}, {0, 2}, {0, 1, 2, 3}});
  operation.channel = script.mostly(script.below(2));
  operation.tag = script.mostly<Tag>(script.below(2));
  operation.size = script.mostly<std::uint64_t>(0);
  operation.label = std::string(script.below(3), script.any<char>());
  operation.stage = operation.is_send
                        ? script.pick({"waiting for the peer to receive it", "moving",
                                       "refused until the peer posts its receive or has room"})
                        : script.pick({"waiting for the peer to send", "moving"});
  operation.age = std::chrono::milliseconds(script.mostly(script.below(64) * 1000));
  return operation;
}

RankStatus some_answer(sim::Choices& script, Rank rank) {
  if (script.one_in(4)) {
    const auto state = RankStatus::State(1 + script.below(3));
    return {.state = state, .is_retired = state == RankStatus::State::silent && script.one_in(2)};
  }
  Snapshot snapshot;
  snapshot.rank = rank;
  snapshot.early_bytes = script.mostly<std::uint64_t>(script.below(2));
  snapshot.early_budget_bytes = script.mostly<std::uint64_t>(script.below(2));
  if (script.one_in(2)) snapshot.quiet_for = std::chrono::seconds(script.below(64));
  snapshot.peers.resize(ranks);
  for (Rank next = 0; PeerSnapshot & peer : snapshot.peers) {
    peer.rank = next++;
    peer.state = script.pick({PeerState::live, PeerState::live, PeerState::lost, PeerState::left});
    peer.pending_sends = script.below(4) / 3;
    peer.pending_receives = script.below(4) / 3;
    peer.early_bytes = script.below(4) / 3;
  }
  while (script.one_in(2)) snapshot.oldest.push_back(some_operation(script));
  Json report = Json::parse(to_json(snapshot));
  report["awaits_view"] = script.one_in(4);
  return {.state = RankStatus::State::running, .report = report.dump()};
}

/// Puts another value in the place of one of the report's, at any depth.
void spoil(sim::Choices& script, std::string& text) {
  Json report = Json::parse(text);
  Json* place = &report;
  while (place->is_structured() && !place->empty() && !script.one_in(8))
    place = &*std::next(place->begin(), script.below(place->size()));
  *place = script.pick<Json>({script.below(256), script.any<std::int64_t>(), 0.5, nullptr, "",
                              Json::array(), Json::object()});
  text = report.dump();
}

void show(const std::vector<RankStatus>& answers) {
  const WaitGraph graph(answers);
  const std::vector<Finding> findings = diagnose(graph);
  if (summarize(graph, findings, ranks - 1).empty()) std::abort();
  if (!Json::accept(as_json(graph, findings).dump())) std::abort();
  for (Rank rank = 0; rank < ranks; ++rank) {
    if (describe_rank(graph, rank).empty()) std::abort();
  }
}

}  // namespace
}  // namespace landfall::cli::status

/// The input is a script of the ranks' states. `landfall status` must show any of them. When a
/// report is then spoilt, it may give an error instead.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  using namespace landfall;
  using namespace landfall::cli::status;
  sim::Choices script({data, size});
  std::vector<RankStatus> answers;
  for (Rank rank = 0; rank < ranks; ++rank) answers.push_back(some_answer(script, rank));
  show(answers);
  for (RankStatus& answer : answers) {
    if (!answer.report.empty() && script.one_in(2)) spoil(script, answer.report);
  }
  try {
    show(answers);
  } catch (const std::exception&) {
    return 0;
  }
  return 0;
}
