// How a session moves to another route.

#include <fmt/format.h>

#include "protocol/bulk/bulk.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"

namespace landfall::protocol {
namespace {

std::string describe(const Route& route) {
  if (route.is_direct()) return "works again";
  if (route.kind == Route::Kind::other_address)
    return fmt::format("does not work, so its traffic goes to {}", wire::to_string(route.address));
  if (route.kind == Route::Kind::call_back)
    return "passes no calls from here, so that rank calls back";
  return fmt::format("does not work, so its traffic goes through rank {}{}", route.relay.rank,
                     route.is_chain ? " and others" : "");
}

}  // namespace

void Sessions::reroute(Peer& peer, const Route& route, bool is_news) {
  context_.reporter.log(is_news ? LogLevel::warning : LogLevel::info,
                        fmt::format("the link to rank {} ({}) {}", peer.rank(),
                                    wire::to_string(peer.member.endpoint), describe(route)));
  context_.host.tell_bulk(
      [rank = peer.rank()](Bulk& bulk) { bulk.puller().replace_streams(rank); });
  links_.hang_up(peer);
  connector_.set_route(peer.member, route);
}

void Sessions::handle_trial_step(Peer& peer, Duration round_trip, bool has_reached_peer) {
  peer.stall.note_trial(context_.now(), round_trip, has_reached_peer, context_.config);
  context_.host.tell_bulk([=, rank = peer.rank()](Bulk& bulk) {
    bulk.puller().handle_trial_step(rank, round_trip, has_reached_peer);
  });
}

void Sessions::add_stripe(const Peer& peer, const Route& route) {
  connector_.routes().add_stripe(peer.member, route);
  context_.host.tell_bulk([rank = peer.rank()](Bulk& bulk) { bulk.puller().renew_streams(rank); });
}

void Sessions::report_stripe(const Peer& peer, const Route& route, bool works) {
  context_.reporter.log(
      works ? LogLevel::info : LogLevel::warning,
      fmt::format("the link to rank {} ({}) {}", peer.rank(), wire::to_string(route.address),
                  works ? "works again" : "does not work, so its tiles take the others"));
}

}  // namespace landfall::protocol
