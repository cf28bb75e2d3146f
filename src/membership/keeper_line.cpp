#include "membership/keeper_line.hpp"

#include <algorithm>
#include <thread>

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

KeeperLine::KeeperLine(const Options& options)
    : places_(parse_places(options.keeper)),
      rpc_(secret_of(options)),
      // A job that can do without its keeper should not wait long for a firewall.
      timeout_(options.keeper.ends_with(or_no_keeper) ? 1500ms : bootstrap::call_timeout) {}

bootstrap::Endpoints KeeperLine::resolve() {
  const auto deadline = Clock::now() + timeout_;
  bootstrap::Endpoints endpoints;
  std::string problem;
  for (const HostSlot& place : places_) {
    bootstrap::Listing listing;
    while ((listing = resolver_.look_up(place.host)).is_pending && Clock::now() < deadline)
      std::this_thread::sleep_for(2ms);
    for (const wire::Endpoint& at : listing.endpoints)
      endpoints.push_back({at.address, place.port});
    problem = listing.problem;
  }
  if (endpoints.empty()) throw KeeperUnreachable("cannot find the job's keeper: " + problem);
  return endpoints;
}

wire::Letter KeeperLine::ask(Request request, std::uint64_t index, std::string report) {
  wire::Letter letter{{.target_life = keepers_life_,
                       .session = index,
                       .purpose = wire::Purpose::log,
                       .is_retry = static_cast<std::uint8_t>(request)},
                      std::move(report)};
  bootstrap::Outcome outcome;
  rpc_.call(resolve(), std::move(letter), timeout_,
            [&outcome](bootstrap::Outcome& ended) { outcome = std::move(ended); });
  rpc_.finish_calls();
  if (!outcome.is(wire::Verdict::accepted)) {
    throw KeeperUnreachable(fmt::format(
        "the job's keeper does not answer ({}): check that it runs, that LANDFALL_KEEPER names "
        "it, and that its host lets calls in",
        outcome.problem.empty() ? "what listens there is no keeper" : outcome.problem));
  }
  const std::uint64_t life = outcome.message.greeting.sender.life;
  if (keepers_life_ != 0 && life != keepers_life_)
    bootstrap::give_up("the job's keeper was restarted while this process was using its log");
  keepers_life_ = life;
  return std::move(outcome.message);
}

}  // namespace landfall::membership
