#include "membership/keeper_line.hpp"

#include <poll.h>

#include <algorithm>
#include <thread>

#include "bootstrap/background.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "membership/arbiter.hpp"
#include "membership/storage.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// With the call that follows, it is well within the time after which the keeper misses a rank.
constexpr auto line_timeout = 400ms;
constexpr auto pause_after_a_refusal = 10s;
constexpr auto search_period = 1s;

/// To a relay, the keeper is the rank after the last.
wire::Letter greeting_for(const Relays& relays, const wire::Member& sender) {
  return {{.sender = sender,
           .target_rank = relays.job_size,
           .job_size = relays.job_size,
           .purpose = wire::Purpose::log}};
}

int milliseconds_until(Clock::time_point time) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(time - Clock::now());
  return static_cast<int>(std::max(left, 0ms).count());
}

[[noreturn]] void throw_unreachable(std::string_view problem, const std::string& job_dir) {
  throw KeeperUnreachable(fmt::format(
      "the job's keeper does not answer ({}): check that it runs, {}and that its host lets calls "
      "in",
      problem, job_dir.empty() ? "that LANDFALL_KEEPER names it, " : ""));
}

/// Empty while a cleaner has the file.
std::string named_in(const std::string& file) try {
  const std::string text = bootstrap::read_file(file, "keeper's file");
  return text.substr(0, text.find('\n'));
} catch (const Exception&) {
  return {};  // No keeper has been named yet, or a cleaner has taken the file.
}

}  // namespace

std::vector<HostSlot> parse_keeper_places(std::string text) {
  if (is_keepers_file(text) && (text = named_in(text)).empty()) return {};
  if (text.ends_with(or_no_keeper)) text.resize(text.size() - or_no_keeper.size());
  std::ranges::replace(text, ',', '\n');
  std::vector<HostSlot> places = parse_hosts(text, "LANDFALL_KEEPER");
  for (const HostSlot& place : places) {
    if (place.port == 0) {
      bootstrap::refuse("LANDFALL_KEEPER gives no port for {}: write HOST:PORT",
                        bootstrap::quote(place.host));
    }
  }
  return places;
}

wire::Secret secret_of(const Options& options) {
  if (uses_folder(options))
    return bootstrap::open_directory(options, bootstrap::Role::observer)->secret();
  if (options.secret_file.empty() || options.job_id.empty()) {
    bootstrap::refuse(
        "a job without a folder is named by LANDFALL_SECRET_FILE and LANDFALL_JOB_ID: set both, "
        "alike for its keeper and its ranks");
  }
  return bootstrap::with_name(bootstrap::read_secret_file(options.secret_file), options.job_id, "");
}

KeeperLine::KeeperLine(const Options& options, const wire::Secret& secret,
                       std::function<bool()> is_unwanted)
    : addresses_(options.keeper),
      file_(is_keepers_file(options.keeper) ? options.keeper : ""),
      job_dir_(uses_folder(options) ? options.job_dir : ""),
      is_unwanted_(std::move(is_unwanted)),
      rpc_(secret),
      // A job that can do without its keeper should not wait long for a firewall.
      timeout_(options.keeper.ends_with(or_no_keeper) ? 1500ms : bootstrap::call_timeout) {}

/// A keeper that is restarted may listen elsewhere. The file is read on another thread, since its
/// server may hang.
void KeeperLine::read_folder() {
  if (!folders_answer_.valid()) {
    folders_answer_ = bootstrap::in_background("find the keeper", 20ms, [path = job_dir_] {
      return bootstrap::PrivateFolder(path).read(keeper_file);
    });
  }
  const auto is_read = [this](Clock::duration patience) {
    return folders_answer_.wait_for(patience) == std::future_status::ready;
  };
  const auto deadline = Clock::now() + timeout_;
  while (addresses_.empty() && !is_read(20ms)) {
    if (is_unwanted_() || Clock::now() >= deadline)
      throw KeeperUnreachable(fmt::format("the job folder {} does not answer", job_dir_));
  }
  if (is_read(0s)) addresses_ = folders_answer_.get().value_or(addresses_);
  if (!addresses_.empty()) return;
  throw KeeperUnreachable(fmt::format(
      "the job has no keeper: start it with `landfall run`, or run `landfall keeper {}` beside it",
      job_dir_));
}

std::optional<std::string> KeeperLine::newly_named() const {
  std::string named = file_.empty() ? "" : named_in(file_);
  return named.empty() || named == addresses_ ? std::nullopt : std::optional(std::move(named));
}

bool KeeperLine::has_moved() {
  const std::optional<std::string> named = newly_named();
  if (named) addresses_ = *named;
  return named.has_value();
}

bootstrap::Endpoints KeeperLine::resolve() {
  const bool must_look = std::exchange(must_look_, true);
  // Another keeper may run at another address, and would answer sooner than a relay to this one.
  if (!must_look && welcome_.may_have_a_successor && sure_at_.port != 0 && tried_first_ == sure_at_)
    return {sure_at_};
  if (must_look && !job_dir_.empty()) read_folder();
  const std::vector<HostSlot> places = parse_keeper_places(addresses_);
  const bool has_no_other_way = places.size() == 1 && !addresses_.ends_with(or_no_keeper);
  const auto deadline = Clock::now() + (has_no_other_way ? bootstrap::time_for_a_name : timeout_);
  bootstrap::Endpoints endpoints;
  std::string problem;
  for (const HostSlot& place : places) {
    bootstrap::Listing listing;
    // An agent's file names one keeper twice, so its name can wait until the next call.
    const bool is_needed = file_.empty() || endpoints.empty();
    while ((listing = resolver_.look_up(place.host)).is_pending && is_needed &&
           Clock::now() < deadline && !is_unwanted_())
      std::this_thread::sleep_for(2ms);
    for (const wire::Endpoint& at : listing.endpoints)
      endpoints.push_back({at.address, place.port});
    problem = listing.problem;
  }
  if (endpoints.empty()) throw KeeperUnreachable("cannot find the job's keeper: " + problem);
  // Each of a host's addresses that leads nowhere would delay every call.
  if (const auto first = std::ranges::find(endpoints, tried_first_); first != endpoints.end())
    std::rotate(endpoints.begin(), first, endpoints.end());
  return endpoints;
}

bool KeeperLine::find_a_better_keeper(std::uint64_t following, const Relays& relays) {
  if (following == full_following || Clock::now() < next_search_) return false;
  must_look_ = true;  // A job folder may name another by now.
  bootstrap::Endpoints others = resolve();
  const bool is_still_named = std::erase(others, answered_at_) > 0;
  const auto merits = inquire(others, relays);
  next_search_ = Clock::now() + search_period;
  // All break a tie alike, so that they meet at one keeper in the end.
  const auto best = std::ranges::max_element(merits);
  const bool is_better = best != merits.end() && best->second != 0 && best->second != keeper_ &&
                         (*best > std::pair(following, keeper_) || !is_still_named);
  must_look_ = false;
  if (!is_better) return false;
  stay_at(others[best - merits.begin()]);
  line_.reset();
  return true;
}

std::vector<std::pair<std::uint64_t, std::uint64_t>> KeeperLine::inquire(
    const bootstrap::Endpoints& others, const Relays& relays) {
  const Clock::duration timeout = line_timeout + call_times_[0];
  std::vector<std::pair<std::uint64_t, std::uint64_t>> merits(others.size());
  std::vector<std::optional<Line>> lines(others.size());
  Clock::time_point deadline{};
  for (std::size_t i = 0; i < others.size(); ++i) {
    const auto ask_there = [&, i](const bootstrap::Outcome& call) {
      if (!call.is(wire::Verdict::accepted) || !call.socket) return;
      merits[i].second = call.message.greeting.sender.life;
      lines[i].emplace(std::move(*call.socket)).send(Request(request::Inquire{}));
      deadline = Clock::now() + timeout;
    };
    rpc_.call({others[i]}, greeting_for(relays, self_), timeout, ask_there, relays.members);
  }
  for (bool is_waiting = !others.empty(); is_waiting && !is_unwanted_();) {
    rpc_.wait(Clock::now() + 2ms);
    is_waiting = rpc_.has_calls();
    for (std::size_t i = 0; i < lines.size(); ++i) {
      const auto reply = lines[i] ? lines[i]->receive<Reply>() : std::nullopt;
      if (const auto* const answer = reply ? std::get_if<Backing>(&*reply) : nullptr) {
        merits[i].first = answer->following;
        lines[i].reset();
      }
      is_waiting |= lines[i] && lines[i]->is_open() && Clock::now() < deadline;
    }
    if (std::ranges::max(merits).first == full_following) break;
  }
  rpc_.abandon_calls();
  return merits;
}

bootstrap::Outcome KeeperLine::dial(const bootstrap::Endpoints& endpoints, const Relays& relays,
                                    Clock::duration timeout,
                                    absl::FunctionRef<bool()> is_needless) {
  bootstrap::Outcome outcome;
  const auto take = [&outcome](bootstrap::Outcome& ended) {
    if (outcome.result != bootstrap::Result::answered) outcome = std::move(ended);
  };
  // All ranks dial a new keeper at once, and each relay would add to that rush.
  const Clock::duration crowd = time_for_the_crowd(relays.job_size);
  const bool is_crowded =
      crowd > bootstrap::attempt_delay && !relays.members.empty() && !endpoints.empty();
  Clock::time_point relay_at = Clock::time_point::max();
  if (is_crowded) relay_at = Clock::now() + (needs_a_relay_ ? bootstrap::attempt_delay : crowd);
  rpc_.call(endpoints, greeting_for(relays, self_), is_crowded ? timeout + crowd : timeout, take,
            is_crowded ? std::vector<wire::Member>() : relays.members);
  while (outcome.result != bootstrap::Result::answered && !is_unwanted_() && !is_needless()) {
    if (relay_at != Clock::time_point::max() && (Clock::now() >= relay_at || !rpc_.has_calls())) {
      rpc_.call({}, greeting_for(relays, self_), timeout, take, {relays.members.front()});
      relay_at = Clock::time_point::max();
    }
    if (!rpc_.has_calls()) break;
    rpc_.wait(Clock::now() + 50ms, signal());
  }
  rpc_.abandon_calls();
  return outcome;
}

std::optional<Reply> KeeperLine::await_answer(Clock::duration patience) {
  Clock::time_point deadline{};
  for (std::uint64_t moved = UINT64_MAX; line_;) {
    line_->flush();
    while (auto reply = line_->receive<Reply>()) {
      if (!std::holds_alternative<reply::News>(*reply)) return reply;
      has_news_ = true;
    }
    if (!line_->is_open()) {
      line_.reset();
      break;
    }
    if (std::exchange(moved, line_->moved_bytes()) != line_->moved_bytes())
      deadline = Clock::now() + patience;
    if (Clock::now() >= deadline || is_unwanted_()) break;
    pollfd interest = line_->interest();
    const int timeout_ms = milliseconds_until(std::min(deadline, Clock::now() + 50ms));
    if (::poll(&interest, 1, timeout_ms) == 0 && newly_named()) break;
  }
  return std::nullopt;
}

std::optional<Reply> KeeperLine::send_anew(const Request& request,
                                           const bootstrap::Endpoints& endpoints,
                                           const Relays& relays, Clock::duration timeout) {
  std::optional<Reply> late;
  bool is_outdated = false;
  const bootstrap::Outcome call = dial(endpoints, relays, timeout, [&] {
    return (late = await_answer({})).has_value() || (is_outdated = has_moved());
  });
  if (late) return late;
  line_.reset();
  if (is_outdated) throw_unreachable("another is taking over", job_dir_);
  is_direct_ = std::ranges::count(endpoints, call.remote) > 0;
  const auto welcome = wire::unpack<Welcome>(call.message.report);
  if (!call.is(wire::Verdict::accepted) || !call.socket || !welcome) {
    // A rank that was asked to put the call through answers for itself if it cannot.
    const char* const refusal =
        is_direct_ ? "what listens there is no keeper" : "not even through another rank";
    throw_unreachable(call.problem.empty() ? refusal : call.problem, job_dir_);
  }
  welcome_ = *welcome;
  needs_a_relay_ = !is_direct_;
  // The last keeper must not take this process's end for that of a follower.
  const std::uint64_t life = call.message.greeting.sender.life;
  const bool is_another = std::exchange(keeper_, life) != life;
  if (is_another) lifeline_.reset();
  if (is_direct_) {
    answered_at_ = tried_first_ = call.remote;
    direct_keeper_ = life;
  } else if (welcome_.may_have_a_successor) {
    // A relay does not say where it found this keeper, and wins every race against a dead address.
    if (is_another && tried_first_ == answered_at_) sure_at_ = {};
    if (sure_at_.port == 0 && endpoints.size() > 1) tried_first_ = endpoints[1];
  }
  // What has ended one line may have cut the other, and left this end none the wiser.
  is_lifeline_in_doubt_ = true;
  next_lifeline_ = {};
  line_.emplace(std::move(*call.socket)).send(request);
  return await_answer(is_direct_ && !relays.members.empty() ? timeout_ / 2 : timeout_);
}

Reply KeeperLine::send(const Request& request, const Relays& relays) {
  if (const auto* const report = std::get_if<request::Report>(&request)) self_ = report->sender;
  take_news();
  const Clock::time_point began = Clock::now();
  std::optional<bootstrap::Endpoints> endpoints;
  if (has_moved()) line_.reset();
  if (must_look_) endpoints = resolve();
  if (endpoints && endpoints->front() != answered_at_) line_.reset();
  std::optional<Reply> reply;
  try {
    if (line_) line_->send(request);
    reply = await_answer(line_timeout + call_time() + time_for_the_crowd(relays.job_size));
    if (!reply && has_moved()) {
      line_.reset();
      endpoints.reset();
    }
    const Clock::duration left = std::max(timeout_ - (Clock::now() - began), timeout_ * 2 / 3);
    if (!reply) reply = send_anew(request, endpoints ? *endpoints : resolve(), relays, left);
    // The request may have retired the very rank that relayed it.
    if (!reply && !line_ && !is_direct_)
      reply = send_anew(request, resolve(), relays, timeout_ / 2);
    // The link may pass only small packets.
    if (!reply && line_ && is_direct_ && !relays.members.empty())
      reply = send_anew(request, {}, relays, timeout_ / 2);
    if (!reply) throw_unreachable(line_ ? bootstrap::process_is_silent : "it hung up", job_dir_);
  } catch (const Exception&) {
    line_.reset();  // Its answer could be taken for that of the next request.
    throw;
  }
  must_look_ = has_news_ = false;
  call_times_ = {Clock::now() - began, call_times_[0]};
  if (!is_direct_ || !welcome_.is_lasting) line_.reset();
  if (line_ && line_->has_input()) has_news_ = take_news();
  if (std::holds_alternative<reply::Failure>(*reply)) throw_unexpected(*reply);
  return std::move(*reply);
}

void KeeperLine::throw_unexpected(const Reply& reply) {
  const auto* const failure = std::get_if<reply::Failure>(&reply);
  throw KeeperUnreachable(failure != nullptr ? "the job's keeper cannot serve: " + failure->cause
                                             : "the job's keeper has answered another question");
}

void KeeperLine::require_the_same_keeper() {
  const std::uint64_t earlier = std::exchange(asked_keeper_, keeper_);
  if (earlier != 0 && earlier != keeper_) throw KeeperRestarted(answered_at_);
}

void KeeperLine::keep_lifeline() {
  if (lifeline_ && (lifeline_->receive<Reply>() || !lifeline_->is_open())) lifeline_.reset();
  if (!line_ || !welcome_.wants_a_lifeline || (lifeline_ && !is_lifeline_in_doubt_) ||
      Clock::now() < next_lifeline_)
    return;
  const bootstrap::Outcome call = dial({answered_at_}, {}, line_timeout + call_times_[0], [this] {
    has_news_ = take_news();
    return false;
  });
  const auto welcome = wire::unpack<Welcome>(call.message.report);
  const bool has_no_room = welcome && !welcome->is_lasting;
  next_lifeline_ = Clock::now() + (has_no_room ? pause_after_a_refusal : search_period);
  if (!call.socket || call.message.greeting.sender.life != keeper_ || has_no_room) return;
  Line line(std::move(*call.socket));
  line.send(Request(request::Vigil{self_}));
  lifeline_.emplace(std::move(line));
  is_lifeline_in_doubt_ = false;
}

KeeperLine::~KeeperLine() {
  if (!lifeline_) return;
  lifeline_->send(Request(request::Vigil{self_, /*is_farewell=*/true}));
  if (lifeline_->is_open() && !lifeline_->has_output()) lifeline_->end_in_order();
}

bool KeeperLine::take_news() {
  const bool had_a_line = line_.has_value();
  if (await_answer({})) line_.reset();  // Nothing has been asked.
  return std::exchange(has_news_, false) || (had_a_line && !line_);
}

void KeeperLine::sleep_until(Clock::time_point time, int bell) const {
  std::array<pollfd, 2> interests{{{signal(), POLLIN, 0}, {bell, POLLIN, 0}}};
  ::poll(interests.data(), interests.size(), has_news_ ? 0 : milliseconds_until(time));
}

}  // namespace landfall::membership
