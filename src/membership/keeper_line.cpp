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
#include "membership/storage.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// With the call that follows, it is well within the time after which the keeper misses a rank.
constexpr auto line_timeout = 400ms;
constexpr auto pause_after_a_refusal = 10s;
constexpr auto time_to_become_sure = 2s;
constexpr auto search_period = 1s;
constexpr unsigned most_vain_looks = 3;

/// To a relay, the keeper is the rank after the last.
wire::Letter greeting_for(const Relays& relays) {
  return {
      {.target_rank = relays.job_size, .job_size = relays.job_size, .purpose = wire::Purpose::log}};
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

}  // namespace

std::vector<HostSlot> parse_keeper_places(std::string text) {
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

bootstrap::Endpoints KeeperLine::resolve() {
  const bool must_look = std::exchange(must_look_, true);
  // Another keeper may run at another address, and would answer sooner than a relay to this one.
  if (!must_look && welcome_.may_have_a_successor && sure_at_.port != 0 && tried_first_ == sure_at_)
    return {sure_at_};
  if (must_look && !job_dir_.empty()) read_folder();
  const auto deadline = Clock::now() + timeout_;
  bootstrap::Endpoints endpoints;
  std::string problem;
  for (const HostSlot& place : parse_keeper_places(addresses_)) {
    bootstrap::Listing listing;
    while ((listing = resolver_.look_up(place.host)).is_pending && Clock::now() < deadline &&
           !is_unwanted_())
      std::this_thread::sleep_for(2ms);
    for (const wire::Endpoint& at : listing.endpoints)
      endpoints.push_back({at.address, place.port});
    problem = listing.problem;
  }
  if (endpoints.empty()) throw KeeperUnreachable("cannot find the job's keeper: " + problem);
  // Each of a host's addresses that leads nowhere would delay every call.
  if (const auto first = std::ranges::find(endpoints, tried_first_); first != endpoints.end())
    std::rotate(endpoints.begin(), first, first + 1);
  if (const auto last = std::ranges::find(endpoints, tried_last_); last != endpoints.end())
    std::rotate(endpoints.begin(), last + 1, endpoints.end());
  return endpoints;
}

void KeeperLine::pass_over() {
  tried_first_ = {};
  tried_last_ = answered_at_;
  must_look_ = true;
}

void KeeperLine::note_standing(wire::KeepersWord::Standing standing) {
  using enum wire::KeepersWord::Standing;
  if (standing == sure) {
    sure_at_ = answered_at_;
    vain_looks_ = 0;
    return next_look_.reset();
  }
  if (!next_look_) next_look_ = Clock::now() + time_to_become_sure;
  if (Clock::now() < *next_look_) return;
  next_look_.reset();
  if (standing == cut_off) return pass_over();
  // Ranks may differ in where they last found a sure keeper, and must all meet at one in the end.
  if (answered_at_ == sure_at_ || sure_at_.port == 0) ++vain_looks_;
  if (vain_looks_ >= most_vain_looks) sure_at_ = {};
  tried_first_ = sure_at_;
  must_look_ = true;
  if (vain_looks_ >= most_vain_looks && job_dir_.empty()) tried_first_ = find_likeliest_keeper();
}

/// One that is sure would go on without the ranks that stay away. Failing that, only the keeper to
/// which a rank last reported sees it die, so no other can become sure.
wire::Endpoint KeeperLine::find_likeliest_keeper() try {
  const bootstrap::Endpoints endpoints = resolve();
  const std::vector<Backing> answers = inquire(endpoints, self_.run);
  const auto merit = [](const Backing& answer) {
    return answer.following == full_following ? UINT64_MAX : answer.dead_holders;
  };
  const auto most = std::ranges::max_element(answers, {}, merit);
  return merit(*most) > 0 ? endpoints[most - answers.begin()] : wire::Endpoint{};
} catch (const Exception&) {
  return {};  // The next report says what is wrong.
}

bool KeeperLine::find_a_better_keeper(std::uint32_t following) {
  if (following == full_following || Clock::now() < next_search_) return false;
  must_look_ = true;  // A job folder may name another by now.
  bootstrap::Endpoints others = resolve();
  std::erase(others, answered_at_);
  const std::vector<Backing> answers = inquire(others, {});
  const auto best = std::ranges::max_element(answers, {}, &Backing::following);
  next_search_ = Clock::now() + search_period;
  must_look_ = best != answers.end() && best->following > following;
  if (must_look_) tried_first_ = others[best - answers.begin()];
  return must_look_;
}

std::vector<Backing> KeeperLine::inquire(const bootstrap::Endpoints& endpoints,
                                         const wire::Run& run) {
  const Clock::duration timeout = line_timeout + call_times_[0];
  std::vector<Backing> answers(endpoints.size());
  std::vector<std::optional<Line>> lines(endpoints.size());
  Clock::time_point deadline{};
  for (auto next = lines.begin(); const wire::Endpoint& endpoint : endpoints) {
    rpc_.call({endpoint}, greeting_for({}), timeout,
              [&, &line = *next++](const bootstrap::Outcome& call) {
                if (!call.is(wire::Verdict::accepted) || !call.socket) return;
                line.emplace(std::move(*call.socket)).send(Request(request::Inquire{run}));
                deadline = Clock::now() + timeout;
              });
  }
  for (bool is_waiting = true; is_waiting && !is_unwanted_();) {
    rpc_.wait(Clock::now() + 2ms);
    is_waiting = rpc_.has_calls();
    for (std::size_t i = 0; i < lines.size(); ++i) {
      const auto reply = lines[i] ? lines[i]->receive<Reply>() : std::nullopt;
      if (reply && std::holds_alternative<Backing>(*reply)) answers[i] = std::get<Backing>(*reply);
      if (reply) lines[i].reset();
      is_waiting |= lines[i] && lines[i]->is_open() && Clock::now() < deadline;
    }
    if (std::ranges::count(answers, full_following, &Backing::following) > 0) break;
  }
  rpc_.abandon_calls();
  return answers;
}

bootstrap::Outcome KeeperLine::dial(const bootstrap::Endpoints& endpoints, const Relays& relays,
                                    Clock::duration timeout,
                                    absl::FunctionRef<bool()> is_needless) {
  bootstrap::Outcome outcome;
  wire::Letter letter = greeting_for(relays);
  letter.greeting.sender = self_;
  rpc_.call(
      endpoints, std::move(letter), timeout,
      [&outcome](bootstrap::Outcome& ended) { outcome = std::move(ended); }, relays.members);
  while (rpc_.has_calls() && !is_unwanted_() && !is_needless())
    rpc_.wait(Clock::now() + 50ms, signal());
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
    ::poll(&interest, 1, milliseconds_until(std::min(deadline, Clock::now() + 50ms)));
  }
  return std::nullopt;
}

void KeeperLine::note_keeper(const bootstrap::Outcome& call) {
  const std::uint64_t life = call.message.greeting.sender.life;
  read_quiet_line();
  // A proxy on the way may have ended the line, so that keeper must be gone from its port too.
  if (likely_end_ && (life == 0 ? !call.refusals.empty() : life != keeper_))
    certain_end_ = likely_end_;
  // A call that the keeper's death has cut short is no refusal, but the next one will be.
  if (call.result == bootstrap::Result::unreachable || life != 0 || certain_end_)
    likely_end_.reset();
  if (life == 0 || std::exchange(keeper_, life) == life) return;
  // The last keeper must not take this process's end for that of a follower.
  lifeline_.reset();
  quiet_line_.reset();
  notice_.reset();
}

std::optional<Reply> KeeperLine::send_anew(const Request& request,
                                           const bootstrap::Endpoints& endpoints,
                                           const Relays& relays, Clock::duration timeout) {
  std::optional<Reply> late;
  const bootstrap::Outcome call =
      dial(endpoints, relays, timeout, [&] { return (late = await_answer({})).has_value(); });
  if (late) return late;
  line_.reset();
  note_keeper(call);
  is_direct_ = std::ranges::count(endpoints, call.remote) > 0;
  const auto welcome = wire::unpack<Welcome>(call.message.report);
  if (!call.is(wire::Verdict::accepted) || !call.socket || !welcome) {
    // A rank that was asked to put the call through answers for itself if it cannot.
    const char* const refusal =
        is_direct_ ? "what listens there is no keeper" : "not even through another rank";
    throw_unreachable(call.problem.empty() ? refusal : call.problem, job_dir_);
  }
  welcome_ = *welcome;
  if (is_direct_) {
    answered_at_ = tried_first_ = call.remote;
    tried_last_ = {};
  }
  // What has ended one line may have cut the other, and left this end none the wiser.
  is_lifeline_in_doubt_ = true;
  next_watch_ = {};
  line_.emplace(std::move(*call.socket)).send(request);
  return await_answer(is_direct_ && !relays.members.empty() ? timeout_ / 2 : timeout_);
}

Reply KeeperLine::send(const Request& request, const Relays& relays) {
  if (const auto* const report = std::get_if<request::Report>(&request)) self_ = report->sender;
  take_news();
  read_quiet_line();
  const Clock::time_point began = Clock::now();
  std::optional<bootstrap::Endpoints> endpoints;
  if (must_look_) endpoints = resolve();
  if (endpoints && endpoints->front() != answered_at_) line_.reset();
  std::optional<Reply> reply;
  try {
    if (line_) line_->send(request);
    if ((reply = await_answer(line_timeout + call_time()))) likely_end_.reset();
    const Clock::duration left = std::max(timeout_ - (Clock::now() - began), timeout_ * 2 / 3);
    if (!reply) reply = send_anew(request, endpoints ? *endpoints : resolve(), relays, left);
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

std::optional<Line> KeeperLine::open_beside(const Request& purpose) {
  const bootstrap::Outcome call = dial({answered_at_}, {}, line_timeout + call_times_[0], [this] {
    has_news_ = take_news();
    return false;
  });
  const auto welcome = wire::unpack<Welcome>(call.message.report);
  if (!call.socket || call.message.greeting.sender.life != keeper_ || !welcome) return std::nullopt;
  if (!welcome->is_lasting) next_watch_ = Clock::now() + pause_after_a_refusal;
  if (!welcome->is_lasting) return std::nullopt;
  Line line(std::move(*call.socket));
  line.send(purpose);
  return line;
}

void KeeperLine::keep_watch(const wire::Member& self) {
  if (lifeline_ && (lifeline_->receive<Reply>() || !lifeline_->is_open())) lifeline_.reset();
  if (!line_ || Clock::now() < next_watch_) return;
  next_watch_ = Clock::now() + search_period / 2;
  if (welcome_.wants_a_lifeline && (!lifeline_ || is_lifeline_in_doubt_)) {
    auto line = open_beside(request::Vigil{self});
    if (!line) return;
    lifeline_.emplace(std::move(*line));
    is_lifeline_in_doubt_ = false;
  }
  if (welcome_.may_have_a_successor && !quiet_line_) {
    if (auto line = open_beside(request::Watch{self.run})) quiet_line_.emplace(std::move(*line));
  }
}

KeeperLine::~KeeperLine() {
  if (!lifeline_) return;
  lifeline_->send(Request(request::Vigil{self_, /*is_farewell=*/true}));
  if (lifeline_->is_open() && !lifeline_->has_output()) lifeline_->end_in_order();
}

void KeeperLine::read_quiet_line() {
  if (!quiet_line_) return;
  while (const auto reply = quiet_line_->receive<Reply>()) {
    if (const auto* const notice = std::get_if<reply::Notice>(&*reply)) notice_ = *notice;
  }
  if (quiet_line_->is_open()) return;
  if (quiet_line_->state() == Line::State::ended) likely_end_ = notice_;
  quiet_line_.reset();
  notice_.reset();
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
