// The part of `Pool` that takes the users' requests, and decides when each is done or has failed.
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "bootstrap/text.hpp"
#include "launch/pool/pool.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Outcome = PoolAnswer::State;
using Presence = RemoteRanks::Presence;
using Step = membership::Plan::Step;

/// A rank to which the plan has been applied is gone in a moment, so a drain waits for that.
constexpr auto time_to_leave = 3s;
constexpr auto time_for_names = 3s;
constexpr std::size_t most_answers = 1024;

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw std::invalid_argument(fmt::format(format, std::forward<Args>(args)...));
}

std::vector<std::string> hosts_in(const std::vector<HostSlot>& slots) {
  std::set<std::string> hosts;
  for (const HostSlot& slot : slots) hosts.insert(slot.host);
  return {hosts.begin(), hosts.end()};
}

}  // namespace

void Pool::answer(Carrier& caller, const Message& message) {
  const auto request = wire::unpack<PoolRequest>(message.text);
  if (message.kind != Message::Kind::request || !request) return;
  if (request->kind != PoolRequest::Kind::enlist && request->job != job_) {
    const PoolAnswer refusal{Outcome::failed,
                             "that folder's job has ended, and another runs in its place"};
    return caller.send({.kind = Message::Kind::request, .text = wire::pack(refusal)});
  }
  const std::scoped_lock lock(mutex_);
  const auto [known, is_new] = answers_.try_emplace(request->id);
  if (is_new) {
    requests_.emplace_back(*request, Clock::now());
    ::kill(::getpid(), SIGCHLD);
  }
  PoolAnswer answer = known->second;
  if (has_ended_ && answer.state == Outcome::pending) {
    answer = {request->kind == PoolRequest::Kind::drain ? Outcome::done : Outcome::failed,
              "the job has ended"};
  }
  caller.send({.kind = Message::Kind::request, .text = wire::pack(answer)});
}

void Pool::close() {
  give_answers();
  std::unique_lock lock(mutex_);
  has_ended_ = true;
  const bool is_awaited = std::ranges::any_of(
      answers_, [](const auto& each) { return each.second.state == Outcome::pending; });
  lock.unlock();
  if (is_awaited) std::this_thread::sleep_for(250ms);  // For the commands to ask again.
}

void Pool::settle(std::uint64_t id, PoolAnswer answer) {
  settled_[id] = std::move(answer);
  ::kill(::getpid(), SIGCHLD);
}

void Pool::give_answers() {
  const std::scoped_lock lock(mutex_);
  if (answers_.size() > most_answers && !settled_.empty())
    std::erase_if(answers_, [](const auto& each) { return each.second.state != Outcome::pending; });
  for (auto& [id, answer] : std::exchange(settled_, {})) answers_[id] = std::move(answer);
}

void Pool::take_requests(const Scene& scene) {
  std::unique_lock lock(mutex_);
  const auto requests = std::exchange(requests_, {});
  lock.unlock();
  for (const auto& [request, came_at] : requests) {
    // An earlier supervisor may have begun it.
    if (state_.drains.contains(request.id) || state_.additions.contains(request.id)) continue;
    try {
      if (take(request, Clock::now() < came_at + time_for_names, scene)) continue;
      const std::scoped_lock again(mutex_);
      requests_.emplace_back(request, came_at);
    } catch (const std::exception& error) {
      settle(request.id, {Outcome::failed, error.what()});
    }
  }
}

bool Pool::take(const PoolRequest& request, bool may_wait, const Scene& scene) {
  if (!recovery_.is_on()) {
    refuse(
        "that job's hosts cannot change, since it was started without --spare-hosts, --min-ranks, "
        "--max-ranks or --restart");
  }
  const std::vector<HostSlot> slots = parse_hosts(request.hosts, "the list of hosts");
  if (request.kind != PoolRequest::Kind::drain) {
    add(request, slots, scene);
    return true;
  }
  bool has_all_names = true;
  const std::vector<std::string> hosts = machines_.look_up_names_of(hosts_in(slots), has_all_names);
  if (!has_all_names && may_wait) return false;
  check_drain(hosts, scene);
  ranks_.say(fmt::format("draining {}", fmt::join(hosts, ", ")));
  drain(request.id, hosts, scene.now + request.within_ms * 1ms);
  return true;
}

void Pool::check_drain(const std::vector<std::string>& hosts, const Scene& scene) {
  const AgentSetup& setup = ranks_.agents().setup();
  for (const std::string& host : hosts) {
    if (ranks_.places_of(host).empty()) refuse("{} is not among the job's hosts", host);
    if (!setup.is_lasting() && machines_.is_here(host)) {
      refuse("the job would end with {}, on which its launcher runs; start it with --detach", host);
    }
  }
  const auto is_spare = [&](const Berth& berth) {
    return std::ranges::count(hosts, berth.slot.host) == 0 && ranks_.is_fit(berth);
  };
  const std::int64_t spare = std::ranges::count_if(ranks_.spares().ready(), is_spare);
  const std::vector<Rank> ranks = ranks_on(hosts, scene);
  if (!ranks.empty() && scene.roll.live.size() == 1)
    refuse("the job has only one rank, so no other could keep its checkpoint");
  // Those of earlier drains may have yet to take their spares.
  std::set<Rank> unserved(ranks.begin(), ranks.end());
  for (const auto& [id, other] : state_.drains) {
    for (const Rank rank : ranks_on(other.hosts, scene)) unserved.insert(rank);
  }
  std::erase_if(unserved, [&](Rank rank) {
    const Job* const job = scene.job();
    return state_.successions.contains(rank) ||
           (job != nullptr && (job->plan().find(rank) != nullptr || job->is_open(rank)));
  });
  if (ranks.empty() ||
      std::ssize(unserved) <= spare + std::max<std::int64_t>(room_to_shrink(scene), 0))
    return;
  refuse(
      "{} would have nowhere to go: the job has room for {} on spare hosts, and needs {}. Give it "
      "more with `landfall add`",
      bootstrap::name_ranks(std::vector(unserved.begin(), unserved.end())), spare,
      recovery_.min_ranks == 0 ? "all its ranks"
                               : fmt::format("the {} ranks of --min-ranks", recovery_.min_ranks));
}

void Pool::add(const PoolRequest& request, const std::vector<HostSlot>& slots, const Scene& scene) {
  const bool is_enlisting = request.kind == PoolRequest::Kind::enlist;
  if (is_enlisting == ranks_.agents().starts_agent_in(0)) {
    refuse("{}", is_enlisting ? "that job starts its own agents: use `landfall add`"
                              : "that job's agents are started by hand: start one on the new host, "
                                "as on the others");
  }
  const std::vector<std::string> hosts = hosts_in(slots);
  for (const std::string& host : hosts) {
    if (ranks_.is_draining(host)) refuse("{} is being drained", host);
    // A bare name stands for the host as the job has it.
    const auto given = std::ranges::count(slots, host, &HostSlot::host);
    if (const auto known = given > 1 ? ranks_.count_slots_on(host) : 0; known > 0 && given != known)
      refuse("the job has {} with slots={}, and that cannot change", host, known);
  }
  const auto is_new = [this](const std::string& host) { return ranks_.places_of(host).empty(); };
  ranks_.agents().require_descriptors_for(std::ranges::count_if(hosts, is_new));
  if (!request.knows_its_rack) ranks_.take_racks(slots);
  Spares& spares = ranks_.spares();
  for (const std::string& host : hosts) {
    if (is_new(host)) ranks_.add_host(host, slots);
    ranks_.forget_problem(host);
    second_names_.erase(host);
    grow_by(host, scene);
    const auto absence = spares.absences().find(host);
    if (absence == spares.absences().end()) continue;
    absence->second.is_whole = absence->second.is_asked_for = true;
    absence->second.next_try = {};
  }
  if (is_enlisting)
    return settle(request.id, {Outcome::done, "", ranks_.places_of(hosts.at(0)).at(0)});
  state_.additions[request.id] = {hosts, scene.now + request.within_ms * 1ms};
}

/// The ranks that the job lacks stay wanted, as far as other hosts are ready or may yet return for
/// them.
void Pool::grow_by(const std::string& host, const Scene& scene) {
  Spares& spares = ranks_.spares();
  const std::size_t count = scene.roll.live.size() + count_comers();
  const std::size_t lacking = state_.wanted - std::min<std::size_t>(state_.wanted, count);
  const std::size_t own = std::ranges::count_if(
      spares.ready(), [&](const Berth& berth) { return berth.slot.host == host; });
  std::size_t others = spares.ready().size() - own;
  for (const auto& [other, absence] : spares.absences())
    others += other == host || absence.is_asked_for ? 0 : absence.berths.size();
  const std::size_t room = count + own + std::min(lacking, others);
  state_.wanted = std::max<Rank>(state_.wanted, std::min<std::size_t>(room, ranks_.size()));
}

bool Pool::refuse_second_name(const std::string& host) {
  for (const std::string& other : machines_.all_names_of({host})) {
    const auto absence = ranks_.spares().absences().find(other);
    if (absence != ranks_.spares().absences().end() && absence->second.is_whole) continue;
    second_names_[host] = other;
    ranks_.say(fmt::format("{} is not added: it is the same machine as {}", host, other));
    ranks_.spares().set_aside(host).has_lost_its_agent = false;
    ranks_.release(host);
    return true;
  }
  return false;
}

void Pool::judge_additions(const Scene& scene) {
  Spares& spares = ranks_.spares();
  std::erase_if(state_.additions, [&](const auto& each) {
    std::vector<std::string> failed;
    std::string causes;
    for (const std::string& host : each.second.hosts) {
      const auto absence = spares.absences().find(host);
      if (absence == spares.absences().end() || absence->second.berths.empty()) continue;
      const std::string problem = second_names_.contains(host)
                                      ? "it is the same machine as " + second_names_.at(host)
                                      : ranks_.problem_of(host);
      if (problem.empty() && scene.now < each.second.deadline) return false;
      failed.push_back(host);
      causes += fmt::format("{}{} is not added: {}", causes.empty() ? "" : "; ", host,
                            problem.empty() ? "no agent has answered there in time" : problem);
    }
    for (const std::string& host : failed) {
      Spares::Absence& absence = spares.absences().at(host);
      absence.is_asked_for = absence.has_lost_its_agent = false;
    }
    settle(each.first, {failed.empty() ? Outcome::done : Outcome::failed, causes});
    return true;
  });
}

void Pool::judge_drains(const Scene& scene) {
  std::erase_if(state_.drains, [&](const auto& each) {
    const auto& [id, drain] = each;
    if (drain.is_for_slowness) return has_settled_move(drain, scene);
    const std::optional<PoolAnswer> answer = judge(drain, scene);
    if (!answer) return false;
    const std::string hosts = fmt::format("{}", fmt::join(drain.hosts, ", "));
    ranks_.say(answer->state == Outcome::done
                   ? fmt::format("{} may be switched off", hosts)
                   : fmt::format("the drain of {} has failed: {}", hosts, answer->text));
    if (!drain.is_forced) settle(id, *answer);
    return true;
  });
}

std::optional<PoolAnswer> Pool::judge(const Drain& drain, const Scene& scene) {
  const std::vector<Rank> ranks = ranks_on(drain.hosts, scene);
  const auto is_dismissed = [&](Rank rank) { return is_leaving(rank, scene); };
  const bool is_late =
      scene.now >= drain.deadline + (std::ranges::all_of(ranks, is_dismissed) ? time_to_leave : 0s);
  // A successor there is about to be withdrawn, or to become its rank's process.
  const bool has_a_successor = std::ranges::any_of(state_.successions, [&](const auto& each) {
    return std::ranges::count(drain.hosts, ranks_.host_of_successor(each.first)) > 0;
  });
  const bool has_output = !std::ranges::all_of(drain.hosts, [this](const std::string& host) {
    return ranks_.has_passed_on_its_output(host);
  });
  const PoolAnswer lacks_a_copy{Outcome::failed,
                                "its ranks have gone, but some of the job's output is not yet "
                                "written, or copied to hosts that stay"};
  if (drain.is_forced) {
    const bool is_in_vain = !scene.roll.is_recovering;
    is_closed_ |=
        state_.is_closing && (is_in_vain || is_late || std::ranges::any_of(ranks, is_dismissed));
    // For lack of any other place, its ranks may be waiting for the host's next agent.
    const bool has_gone = !state_.has_given_up && std::ranges::none_of(ranks, [&](Rank rank) {
      return ranks_.is_under_notice(rank);
    });
    if (has_gone && !ranks.empty() && !is_closed_)
      return PoolAnswer{Outcome::failed, "its agent has gone, and its ranks have no other host"};
    const bool is_in_use = !ranks.empty() || has_a_successor || has_output;
    if (is_in_use && !is_in_vain && !is_late && !is_closed_) return std::nullopt;
    if (!is_closed_ && !is_in_vain &&
        std::ranges::any_of(drain.hosts, [&](auto& host) { return has_come_back(host, drain); }))
      return PoolAnswer{Outcome::failed, "its agent has gone, and the host has a new one"};
    for (const std::string& host : drain.hosts) let_go(host, scene);
    if (ranks.empty()) return has_output ? lacks_a_copy : PoolAnswer{Outcome::done};
    if (is_closed_) return PoolAnswer{Outcome::failed, "the job ends"};
  } else if (ranks.empty()) {
    if (has_a_successor) return std::nullopt;
    if (has_output) return is_late ? std::optional(lacks_a_copy) : std::nullopt;
    bool have_all_gone = true;
    for (const std::string& host : drain.hosts) {
      ranks_.spares().set_aside(host).has_lost_its_agent = true;
      have_all_gone = ranks_.release(host) && have_all_gone;
    }
    if (have_all_gone) return PoolAnswer{Outcome::done};
    if (!is_late) return std::nullopt;
    return PoolAnswer{Outcome::failed, "its ranks have gone, but an agent there has yet to leave"};
  } else if (!is_late) {
    return std::nullopt;
  }
  const auto slowest = std::ranges::find_if_not(ranks, is_dismissed);
  return PoolAnswer{Outcome::failed,
                    explain_delay(slowest != ranks.end() ? *slowest : ranks.front(), scene)};
}

std::string Pool::explain_delay(Rank rank, const Scene& scene) const {
  const Job* const job = scene.job();
  if (!scene.roll.is_recovering || (scene.log.job() != nullptr && scene.log.job()->is_done()))
    return fmt::format("the job is ending, and rank {} has yet to exit", rank);
  if (job == nullptr)
    return "the job does not work in views, or has not begun to, so it takes no checkpoint";
  if (scene.roll.live.size() < 2) return "no other rank is left to keep the checkpoint";
  for (const Plan::Item& item : job->plan().items()) {
    if (item.step == Step::expected && !item.member.is_vacancy() &&
        state_.successions.contains(item.member.rank)) {
      return fmt::format("the next process of rank {} has not come up on {}", item.member.rank,
                         ranks_.host_of_successor(item.member.rank));
    }
  }
  const Plan::Item* const item = job->plan().find(rank);
  if (!job->is_view_whole() || !job->is_held(rank) || !job->is_in_view(job->roster()[rank]))
    return "the job is still recovering, or changing its ranks";
  if (item == nullptr) {
    std::string text = fmt::format("no spare host is left for rank {}", rank);
    for (const auto& [host, absence] : ranks_.spares().absences()) {
      const std::string problem = ranks_.last_problem_of(host);
      if (!problem.empty()) return fmt::format("{}; on {}, {}", text, host, problem);
    }
    return text;
  }
  return "the program has not saved a checkpoint since its notice. Allow more time than lies "
         "between two saves, or have it save when `View::notice` says so";
}

}  // namespace landfall::launch
