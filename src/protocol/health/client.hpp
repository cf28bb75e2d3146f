#pragma once

#include <string>

#include "protocol/base/caller.hpp"
#include "protocol/base/incarnation.hpp"
#include "protocol/base/revocation_log.hpp"
#include "protocol/health/failure_detector.hpp"
#include "protocol/routes/route.hpp"

namespace landfall::protocol {

/// All that Health tells the Engine.
class HealthClient {
 public:
  /// A connection from the listener that is not for health.
  virtual void handle_caller(Caller caller) = 0;
  /// It follows every caller that had knocked before `asker` asked. See `Health::ask_about_call`.
  virtual void handle_question_about_call(Rank asker, Token call) = 0;
  virtual void handle_challenge_lost(Rank rank, Token call) = 0;
  /// Connections to `member` are to take this route from now on. It `is_news` if a link has died.
  virtual void handle_route(const wire::Member& member, const Route& route, bool is_news) = 0;
  /// As for `StallTimer::note_trial`. Short paths need no such word.
  virtual void handle_trial_step(const wire::Member& member, Duration round_trip,
                                 bool has_reached_peer) = 0;
  /// Tiles from `member` may take this route too, until the next `Health::note_trouble`.
  virtual void handle_stripe(const wire::Member& member, const Route& route) = 0;
  virtual void report_stripe(Rank peer, const Route& route, bool works) = 0;
  /// The connection that `Health::ask_for_call` asked for.
  virtual void handle_call_back(Rank peer, Token dial, std::unique_ptr<Socket> socket) = 0;

  // This node's own evidence.
  virtual void handle_findings(const FailureDetector::Findings& findings) = 0;
  /// It hears too few ranks to renew its `Lease` without one.
  virtual void ask_keeper() = 0;
  virtual void handle_crash(const wire::Member& member, const std::string& why) = 0;
  /// The notice that `Health::end_session` was asked for is on its way.
  virtual void handle_session_ended(const wire::Member& member, std::uint64_t session,
                                    const std::string& why) = 0;

  // News from other ranks.
  virtual void handle_member(const wire::Member& member) = 0;
  virtual void handle_replaced() = 0;
  virtual void handle_departure(const wire::Member& member) = 0;
  virtual void handle_revocation(const Revocation& revocation) = 0;
  virtual void handle_tile_trouble(const wire::Member& member, std::uint64_t session,
                                   const wire::TileTrouble& trouble, const std::string& why) = 0;
  virtual void handle_arrivals(const wire::Member& member, std::uint64_t session,
                               const wire::Arrivals& arrivals, bool is_question) = 0;
  virtual void handle_loss_notice(const wire::Member& member, std::uint64_t session,
                                  const std::string& why) = 0;

  virtual void note_corruption(Rank rank) = 0;
  /// The last notice of all.
  virtual void handle_health_finished() = 0;

 protected:
  ~HealthClient() = default;
};

}  // namespace landfall::protocol
