#include "cli/status/wait_graph.hpp"

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

namespace landfall::cli::status {
namespace {

// Stages, in the words of `PendingOperation::stage`.
constexpr const char* awaiting_send = "waiting for the peer to send";
constexpr const char* awaiting_receive = "waiting for the peer to receive it";
constexpr const char* refused = "refused until the peer posts its receive or has room";

}  // namespace

WaitGraph::WaitGraph(std::vector<RankStatus> answers)
    : answers_(std::move(answers)),
      reports_(size()),
      awaited_(size(), RankSet(size())),
      waiters_(size(), RankSet(size())),
      left_(size()),
      wildcard_waiters_(size()),
      view_waiters_(size()) {
  for (const Rank rank : members_of(in_state(RankStatus::State::running))) {
    reports_[rank] = Json::parse(answers_[rank].report);
    left_ |= ranks_in(reports_[rank].at("left"));
    view_waiters_[rank] = reports_[rank].value("awaits_view", false);
  }
  for (const Rank rank : members_of(in_state(RankStatus::State::running))) {
    find_awaited(rank);
    for (const Rank peer : members_of(awaited_[rank])) waiters_[peer].set(rank);
  }
  for (Rank rank = 0; rank < size(); ++rank) left_[rank] |= answers_[rank].is_retired;
  left_ &= in_state(RankStatus::State::silent);
}

void WaitGraph::find_awaited(Rank rank) {
  const Json& report = reports_[rank];
  RankSet& awaited = awaited_[rank];
  awaited = ranks_in(report.at("sending_to")) | ranks_in(report.at("receiving_from"));
  if (view_waiters_[rank]) awaited |= in_state(RankStatus::State::running) - view_waiters_;
  bool takes_any = false;
  for (const Json& operation : report.at("oldest")) {
    awaited |= ranks_in(operation.at("peers"));
    takes_any |= operation.at("peers").empty();
  }
  // A wildcard receive names no culprit, so it counts only if the rank has no other operation.
  wildcard_waiters_[rank] = takes_any && awaited.none();
  if (wildcard_waiters_[rank]) awaited.set().reset(rank);
}

std::string WaitGraph::state_name(Rank rank) const {
  constexpr std::array names{"running", "joining", "closing", "silent"};
  if (answers_[rank].is_retired) return "retired";
  return left_[rank] ? "left" : names.at(static_cast<std::size_t>(answers_[rank].state));
}

RankSet WaitGraph::in_state(RankStatus::State state) const {
  RankSet ranks(size());
  for (Rank rank = 0; rank < size(); ++rank) ranks[rank] = answers_[rank].state == state;
  return ranks;
}

const Json* WaitGraph::blocking_operation(Rank rank) const {
  if (reports_[rank].is_null()) return nullptr;
  const Json& oldest = reports_[rank].at("oldest");
  for (const Json& operation : oldest) {
    if (!operation.at("peers").empty()) return &operation;
  }
  return oldest.empty() ? nullptr : &oldest.front();
}

std::chrono::milliseconds WaitGraph::longest_wait(Rank rank) const {
  const Json* operation = blocking_operation(rank);
  return std::chrono::milliseconds(operation != nullptr ? operation->at("age_ms").get<long>() : 0);
}

bool WaitGraph::is_moving(Rank rank) const {
  if (reports_[rank].is_null()) return false;
  const Json& quiet_ms = reports_[rank].at("quiet_ms");
  return !quiet_ms.is_null() && quiet_ms < 1000;
}

bool WaitGraph::is_outside_collectives(Rank rank, const Json& channel) const {
  constexpr std::size_t most_listed = 64;
  const Json& oldest = reports_[rank].at("oldest");
  return oldest.size() < most_listed && std::ranges::none_of(oldest, [&](const Json& operation) {
           return operation.at("collective") == true && operation.at("channel") == channel;
         });
}

std::vector<const Json*> WaitGraph::unreceived_sends(Rank rank) const {
  std::vector<const Json*> sends;
  for (const Json& operation : reports_[rank].at("oldest")) {
    const std::string stage = operation.at("stage");
    if (stage == awaiting_receive || stage == refused) sends.push_back(&operation);
  }
  return sends;
}

std::vector<const Json*> WaitGraph::unmet_receives(Rank rank, Rank source) const {
  std::vector<const Json*> receives;
  for (const Json& operation : reports_[rank].at("oldest")) {
    if (operation.at("stage") == awaiting_send && ranks_in(operation.at("peers")).test(source)) {
      receives.push_back(&operation);
    }
  }
  return receives;
}

bool WaitGraph::is_on_its_way(Rank sender, const Json& send) const {
  const Rank receiver = send.at("peers").at(0).at(0);
  return !reports_[receiver].is_null() &&
         std::ranges::any_of(unmet_receives(receiver, sender), [&](const Json* receive) {
           return receive->at("channel") == send.at("channel") &&
                  receive->at("tag") == send.at("tag");
         });
}

RankSet WaitGraph::ranks_in(const Json& ranges) const {
  RankSet ranks(size());
  for (const Json& range : ranges) {
    const Rank first = range.at(0);
    const Rank last = range.at(1);
    if (first > last || last >= size())
      throw std::runtime_error("a rank's report names ranks outside the job: " + range.dump());
    ranks.set(first, last - first + 1, true);
  }
  return ranks;
}

std::vector<Rank> members_of(const RankSet& set) {
  std::vector<Rank> ranks;
  for (auto bit = set.find_first(); bit != RankSet::npos; bit = set.find_next(bit)) {
    ranks.push_back(static_cast<Rank>(bit));
  }
  return ranks;
}

}  // namespace landfall::cli::status
