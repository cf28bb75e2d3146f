#include "membership/keeper_line.hpp"

#include <algorithm>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "membership/storage.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

std::vector<HostSlot> parse_places(std::string text) {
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

}  // namespace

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

std::vector<HostSlot> KeeperLine::places() const {
  if (job_dir_.empty()) return parse_places(addresses_);
  // It is read each time, since a keeper that is restarted may listen elsewhere.
  if (const auto text = bootstrap::PrivateFolder(job_dir_).read(keeper_file))
    return parse_places(*text);
  throw KeeperUnreachable(fmt::format(
      "the job has no keeper: start it with `landfall run`, or run `landfall keeper {}` beside it",
      job_dir_));
}

bootstrap::Endpoints KeeperLine::resolve() {
  const auto deadline = Clock::now() + timeout_;
  bootstrap::Endpoints endpoints;
  std::string problem;
  for (const HostSlot& place : places()) {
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
  if (const auto last = std::ranges::find(endpoints, answered_at_); last != endpoints.end())
    std::iter_swap(endpoints.begin(), last);
  return endpoints;
}

wire::Letter KeeperLine::call(wire::Letter letter, std::vector<wire::Member> relays) {
  const bool is_report = Request{letter.greeting.is_retry} == Request::report;
  bootstrap::Outcome outcome;
  const bootstrap::Endpoints endpoints = resolve();
  rpc_.call(
      endpoints, std::move(letter), timeout_,
      [&outcome](bootstrap::Outcome& ended) { outcome = std::move(ended); }, std::move(relays));
  while (rpc_.has_calls() && !is_unwanted_()) rpc_.wait(Clock::now() + 50ms);
  rpc_.abandon_calls();
  if (!outcome.is(wire::Verdict::accepted) && !outcome.is(wire::Verdict::lost)) {
    throw KeeperUnreachable(fmt::format(
        "the job's keeper does not answer ({}): check that it runs, {}and that its host lets calls "
        "in",
        outcome.problem.empty() ? "what listens there is no keeper" : outcome.problem,
        job_dir_.empty() ? "that LANDFALL_KEEPER names it, " : ""));
  }
  if (std::ranges::count(endpoints, outcome.remote) > 0) {
    answered_at_ = outcome.remote;
    if (is_report && outcome.socket) lifeline_.renew(std::move(outcome.socket));
  }
  return std::move(outcome.message);
}

wire::Letter KeeperLine::ask(Request request, std::uint64_t index, std::string report) {
  wire::Letter answer = call(make_request(request, index, keepers_life_, std::move(report)));
  const std::uint64_t life = answer.greeting.sender.life;
  if (keepers_life_ != 0 && life != keepers_life_) throw KeeperRestarted();
  keepers_life_ = life;
  return answer;
}

}  // namespace landfall::membership
