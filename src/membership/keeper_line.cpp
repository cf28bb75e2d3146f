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
constexpr auto hotline_timeout = 400ms;
constexpr auto pause_after_a_refusal = 10s;
constexpr auto time_to_become_sure = 2s;
constexpr auto search_period = 1s;
constexpr unsigned most_vain_looks = 3;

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
  if (!must_look && wants_a_quiet_line_ && tried_first_ == sure_at_) return {sure_at_};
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
  std::vector<std::uint64_t> merits(endpoints.size());
  wire::Letter inquiry = make_request(Request::inquire, 0);
  inquiry.greeting.sender.run = run_;
  for (auto next = merits.begin(); const wire::Endpoint& endpoint : endpoints) {
    rpc_.call({endpoint}, inquiry, hotline_timeout + call_times_[0],
              [&merit = *next++](const bootstrap::Outcome& outcome) {
                const wire::Greeting& answer = outcome.message.greeting;
                if (outcome.is(wire::Verdict::accepted))
                  merit = answer.is_retry == full_following ? UINT64_MAX : answer.target_life;
              });
  }
  while (rpc_.has_calls() && !is_unwanted_()) rpc_.wait(Clock::now() + 50ms);
  rpc_.abandon_calls();
  const auto most = std::ranges::max_element(merits);
  return *most > 0 ? endpoints[most - merits.begin()] : wire::Endpoint{};
} catch (const Exception&) {
  rpc_.abandon_calls();
  return {};  // The next report says what is wrong.
}

bootstrap::Outcome KeeperLine::dial(const bootstrap::Endpoints& endpoints, wire::Letter letter,
                                    Clock::duration timeout, std::vector<wire::Member> relays) {
  bootstrap::Outcome outcome;
  rpc_.call(
      endpoints, std::move(letter), timeout,
      [&outcome](bootstrap::Outcome& ended) { outcome = std::move(ended); }, std::move(relays));
  while (rpc_.has_calls() && !is_unwanted_()) rpc_.wait(Clock::now() + 50ms);
  rpc_.abandon_calls();
  return outcome;
}

wire::Letter KeeperLine::call(wire::Letter letter, std::vector<wire::Member> relays) {
  const Request request{letter.greeting.is_retry};
  take_news();
  direct_life_ = 0;
  run_ = letter.greeting.sender.run;
  const bootstrap::Endpoints endpoints = resolve();
  const Clock::time_point began = Clock::now();
  bootstrap::Outcome outcome = dial(endpoints, std::move(letter), timeout_, std::move(relays));
  const std::uint64_t life = outcome.message.greeting.sender.life;
  read_quiet_line();
  // A proxy on the way may have ended the hotline, so that keeper must be gone from its port too.
  if (life == 0 ? !outcome.refusals.empty() : life != hotlines_life_) {
    take_news();
    if (likely_end_) certain_end_ = likely_end_;
  }
  // A call that the keeper's death has cut short is no refusal, but the next one will be.
  if (outcome.result == bootstrap::Result::unreachable || life != 0 || certain_end_)
    likely_end_.reset();
  if (life != 0 && life != hotlines_life_) {
    drop_hotline();
    drop_quiet_line();
  }
  // The last keeper must not take this process's end for that of a follower.
  if (life != 0 && std::exchange(last_life_, life) != life) lifeline_.let_go();
  if (!outcome.is(wire::Verdict::accepted) && !outcome.is(wire::Verdict::lost)) {
    // A rank that was asked to put the call through answers for itself if it cannot.
    const char* const refusal = std::ranges::count(endpoints, outcome.remote) > 0
                                    ? "what listens there is no keeper"
                                    : "not even through another rank";
    throw KeeperUnreachable(fmt::format(
        "the job's keeper does not answer ({}): check that it runs, {}and that its host lets calls "
        "in",
        outcome.problem.empty() ? refusal : outcome.problem,
        job_dir_.empty() ? "that LANDFALL_KEEPER names it, " : ""));
  }
  must_look_ = false;
  call_times_ = {Clock::now() - began, call_times_[0]};
  if (std::ranges::count(endpoints, outcome.remote) > 0) {
    answered_at_ = tried_first_ = outcome.remote;
    tried_last_ = {};
    // A rank gets its lifeline first, since it makes no calls while it waits on a hotline.
    if (outcome.is(wire::Verdict::accepted) && request != Request::restore) direct_life_ = life;
    if (request == Request::report && outcome.socket) lifeline_.renew(std::move(outcome.socket));
  }
  return std::move(outcome.message);
}

void KeeperLine::keep_hotline() {
  const std::uint64_t life = std::exchange(direct_life_, 0);
  if (life == 0) return;
  if (std::exchange(hotlines_life_, life) != life) next_hotline_ = next_quiet_line_ = {};
  if (!hotline_ && Clock::now() >= next_hotline_) {
    next_hotline_ = Clock::now() + pause_after_a_refusal;
    hotline_ = open_hotline(/*is_quiet=*/false);
  }
  if (wants_a_quiet_line_ && !quiet_line_ && Clock::now() >= next_quiet_line_) {
    next_quiet_line_ = Clock::now() + pause_after_a_refusal;
    quiet_line_ = open_hotline(/*is_quiet=*/true);
  }
}

std::optional<Hotline> KeeperLine::open_hotline(bool is_quiet) {
  wire::Letter request = make_request(Request::stay, is_quiet ? 1 : 0);
  request.greeting.sender.run = run_;
  const auto outcome = dial({answered_at_}, std::move(request), hotline_timeout + call_times_[0]);
  if (!outcome.socket) return std::nullopt;
  wants_a_quiet_line_ = outcome.message.greeting.is_retry != 0 && run_ != wire::Run{};
  return Hotline(std::move(*outcome.socket));
}

void KeeperLine::read_quiet_line() {
  if (!quiet_line_) return;
  while (const auto notice = quiet_line_->receive()) quiet_notice_ = notice->greeting;
  if (quiet_line_->state() == Hotline::State::ended) likely_end_ = quiet_notice_;
  if (quiet_line_->state() != Hotline::State::open) drop_quiet_line();
}

void KeeperLine::drop_quiet_line() {
  if (quiet_line_) quiet_line_->break_off();
  if (quiet_notice_) next_quiet_line_ = {};
  quiet_line_.reset();
  quiet_notice_.reset();
}

void KeeperLine::drop_hotline() {
  if (hotline_) hotline_->break_off();
  if (notice_) next_hotline_ = {};  // The keeper had room for it.
  hotline_.reset();
  notice_.reset();
}

std::optional<wire::Letter> KeeperLine::read_hotline(Clock::time_point deadline) {
  while (hotline_) {
    if (auto letter = hotline_->receive()) {
      if (Request{letter->greeting.is_retry} == Request::notice) notice_ = letter->greeting;
      return letter;
    }
    if (hotline_->state() == Hotline::State::ended) likely_end_ = notice_;
    if (hotline_->state() != Hotline::State::open) drop_hotline();
    if (!hotline_ || Clock::now() >= deadline || is_unwanted_()) break;
    sleep_until(std::min(deadline, Clock::now() + 50ms));
  }
  return std::nullopt;
}

bool KeeperLine::take_news() {
  if (!hotline_) return false;
  bool has_news = false;
  while (read_hotline({})) has_news = true;
  return has_news || !hotline_;
}

void KeeperLine::sleep_until(Clock::time_point time, int bell) const {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(time - Clock::now());
  std::array<pollfd, 2> interests{{{hotline(), POLLIN, 0}, {bell, POLLIN, 0}}};
  ::poll(interests.data(), interests.size(), static_cast<int>(std::max(left, 0ms).count()));
}

wire::Letter KeeperLine::send(wire::Letter letter, std::vector<wire::Member> relays) {
  take_news();
  if (must_look_) return call(std::move(letter), std::move(relays));
  if (hotline_) hotline_->send(letter);
  const Clock::time_point deadline = Clock::now() + hotline_timeout + call_time();
  while (auto answer = read_hotline(deadline)) {
    if (answer->greeting.verdict == wire::Verdict::busy)
      return call(std::move(letter), std::move(relays));
    if (Request{answer->greeting.is_retry} != Request::notice) return std::move(*answer);
  }
  drop_hotline();
  return call(std::move(letter), std::move(relays));
}

bool KeeperLine::find_a_better_keeper(std::uint8_t following) {
  if (following == full_following || Clock::now() < next_search_) return false;
  const std::uint8_t present = following;
  must_look_ = true;  // A job folder may name another by now.
  for (const wire::Endpoint& other : resolve()) {
    if (other == answered_at_) continue;
    rpc_.call({other}, make_request(Request::inquire, 0), hotline_timeout + call_times_[0],
              [&, other](const bootstrap::Outcome& outcome) {
                const std::uint8_t theirs = outcome.message.greeting.is_retry;
                if (!outcome.is(wire::Verdict::accepted) || theirs <= following) return;
                following = theirs;
                tried_first_ = other;
              });
  }
  while (rpc_.has_calls() && following != full_following) rpc_.wait(Clock::now() + 50ms);
  rpc_.abandon_calls();
  next_search_ = Clock::now() + search_period;
  return must_look_ = following > present;
}

wire::Letter KeeperLine::ask(Request request, std::uint64_t index, std::string report,
                             const Relays& relays, const wire::Run& run) {
  wire::Letter letter = make_request(request, index, keepers_life_, std::move(report));
  letter.greeting.target_rank = letter.greeting.job_size = relays.job_size;
  letter.greeting.sender.run = run;
  wire::Letter answer = send(letter, relays.members);
  const bool is_a_question =
      request == Request::read || request == Request::wait || request == Request::inquire;
  if (is_a_question && find_a_better_keeper(answer.greeting.is_retry))
    answer = send(letter, relays.members);
  const std::uint64_t life = answer.greeting.sender.life;
  const std::uint64_t earlier = std::exchange(keepers_life_, life);
  if (earlier != 0 && life != earlier) throw KeeperRestarted(answered_at_);
  return answer;
}

}  // namespace landfall::membership
