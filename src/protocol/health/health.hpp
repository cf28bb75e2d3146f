#pragma once

#include <deque>
#include <set>
#include <span>

#include "protocol/base/handshakes.hpp"
#include "protocol/health/client.hpp"
#include "protocol/health/lease.hpp"
#include "protocol/health/loss_notices.hpp"
#include "protocol/health/overlay.hpp"
#include "protocol/routes/router.hpp"

namespace landfall::protocol {

/// Watches the other ranks, on a thread and connections of its own, so that nothing on the data
/// path can delay it. It also drains the listener's queue when the Engine does not, since a full
/// one drops calls for heartbeats. The `Router` shares its thread.
///
/// It knows nothing of messages or sessions. The Engine says whom it waits for, and hears of losses
/// and news through `HealthClient`. A turn is `begin_turn`, any inputs, then `end_turn`.
class Health final : Handshakes::Owner, Gossip::Listener, Overlay::Listener, Router::Listener {
 public:
  struct Interest {
    Rank rank;
    FailureDetector::Epoch epoch;
    Time since;  ///< The wait did not begin earlier.
  };

  /// A sign of life from the data path.
  struct Sign {
    enum class Kind : std::uint8_t {
      round_trip,  ///< The process has answered a question that was asked after `at`.
      progress,    ///< Bytes were moving at `at`, which its kernel alone could have done.
      drain,       ///< The same, and it was this node's bytes, through a queue past the limit.
      stream,      ///< The same as `progress`, and messages worth several full packets completed.
    };

    Kind kind;
    Rank rank;
    std::uint64_t life;
    Time at;
  };

  Health(Config config, HealthHost& host, SharedState& shared,
         std::span<const wire::Member> members);

  void begin_turn();
  void end_turn();
  /// When the next turn is due at the latest, on the host's clock.
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool is_finished() const { return stage_ == Stage::finished; }

  // Inputs from the network.
  void handle_listener();
  void handle_socket(Token token, bool readable);

  // Inputs from the Engine.

  void take_call(Caller caller) override;
  void ask_for_call(Rank peer, Token dial, std::uint8_t card) override {
    send_notice(peer, wire::Notice::Kind::call_back, dial, std::string(1, static_cast<char>(card)));
  }
  void tell_of_detour(Rank peer, Rank relay, bool is_padded) override {
    send_notice(peer, wire::Notice::Kind::detour, relay, is_padded ? "padded" : "");
  }
  /// A connection or a dial to the peer is not getting through, so it may need another route.
  void note_trouble(Rank peer) { router_.note_trouble(peer); }
  void note_overtaking(Rank rank) { router_.pathfinder().note_overtaking(rank); }
  /// This rank pulls tiles from the peer, so its other addresses are worth a trial.
  void note_tiles(Rank peer) { router_.note_tiles(peer); }
  void note_keeper(const wire::Endpoint& endpoint) { router_.note_keeper(endpoint); }
  /// The keeper says that most of the job has answered it since then.
  void note_keepers_word(Time answered_since) { lease_.note_keepers_word(answered_since); }
  void note_newcomer(const wire::Member& member, Time at) { lease_.note_newcomer(member, at); }
  void set_awaited(std::span<const Interest> changes);
  /// As in a job with views.
  void note_that_all_await_all() { topology_.note_that_all_await_all(); }
  void note_sign(const Sign& sign);
  void ask_about_all(std::uint64_t round) { detector_.ask_about_all(round); }
  void note_broken(const wire::Member& member, bool was_unprovoked);
  void note_departure(const wire::Member& member);
  Precedence learn(const wire::Member& member);
  void revoke(const Revocation& revocation);
  /// Shows a replacement that is still joining that this host can reach it.
  void call_joiner(const wire::Endpoint& endpoint);
  /// Tells the peer until it acknowledges.
  void send_loss_notice(const wire::Member& member, std::uint64_t session, std::string why);
  /// Tells the peer first and the Engine next, since a program may exit at its first error.
  void end_session(const wire::Member& member, std::uint64_t session, std::string why);
  /// Tells the peer once, since the Engine repeats it.
  void report_stall(const wire::Member& member, std::uint64_t session, std::string_view why);
  /// Likewise.
  void report_tile_trouble(const wire::Member& member, std::uint64_t session,
                           const wire::TileTrouble& trouble, std::string_view why);
  /// Sends a question about the peer's end of a session, or the answer to one.
  void send_arrivals(const wire::Member& member, std::uint64_t session, wire::Notice::Kind kind,
                     const wire::Arrivals& arrivals);
  /// Asks the peer, by relay, whether a call that has had no challenge may still be waiting there.
  void ask_about_call(Rank rank, Token call);
  /// Answers that it is not.
  void deny_call(Rank asker, Token call) {
    send_notice(asker, wire::Notice::Kind::no_caller, call);
  }
  /// Passes the word on along the heartbeats' connections, round any dead link, and exits.
  void abort(int status);
  /// A replaced process has nothing more to say to anybody.
  void fall_silent() { is_replaced_ = true; }
  void begin_closing();
  /// Lets it finish, once another rank has taken its news.
  void finish_closing() { stage_ = std::max(stage_, Stage::handing_over); }

 private:
  enum class Stage : std::uint8_t { running, closing, handing_over, finished };

  /// A dial that may give way to another keeps its socket for at least this long.
  static constexpr Duration shortest_dial = 30ms;

  // Handshakes::Owner.
  wire::Letter answer(const wire::Greeting& greeting) override;
  void handle_greeted(Greeted greeted) override;
  void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) override;
  void dial_rival(const wire::Greeting& mine, Token first, bool is_connected) override;

  // Gossip::Listener.
  void handle_member(const wire::Member& member) override { learn(member); }
  void handle_departures(std::span<const Rank> ranks) override;
  void handle_revocation(const Revocation& revocation) override;
  void handle_heartbeat(Rank rank) override;
  void handle_round_trip(Rank rank, Time asked_at, Duration took) override;

  // Overlay::Listener.
  void handle_linked(Rank rank, bool is_linked) override {
    shared_.has_health_link[rank] = is_linked;
  }
  void handle_notice(const wire::Notice& notice, std::string_view why) override;
  void handle_broken(Rank rank, bool was_unprovoked) override;
  void handle_corruption(Rank rank) override;

  void handle_tick();
  void note_word_from(Rank rank, std::uint64_t life);
  void judge_peers();
  [[nodiscard]] Time newest_proof_of(Rank rank) const;
  void pass_on_revocations();
  void pass_on_questions();
  void watch_listener();
  [[nodiscard]] bool has_room() const;
  bool make_room(bool is_pressing);
  void dial();
  void call(wire::Greeting greeting, Token first = 0);
  /// To the address after the one that this greeting was for.
  void move_on_from(const wire::Greeting& mine) {
    addresses_.choose(mine.target_rank, mine.address + 1);
  }
  void note_refused(Rank rank, const std::string& why, bool is_certain);
  void send_notice(Rank to, wire::Notice::Kind kind, std::uint64_t session,
                   std::string_view why = {});
  void be_replaced();
  [[nodiscard]] Time engine_running_until() const;
  [[nodiscard]] bool is_engine_stuck() const;
  void spread_news();
  void continue_closing();
  bool has_handed_over();

  const Config config_;
  HealthHost& host_;
  SharedState& shared_;
  AwakeClock clock_;
  Roster roster_;
  RevocationLog revocations_{config_};
  std::size_t revocations_passed_on_ = 0;  ///< To the engine, or from it.
  std::shared_ptr<void> revocation_notices_ =
      std::make_shared<char>();  ///< Each holds a reference.
  FailureDetector detector_{config_, clock_, roster_.size()};
  Lease lease_{config_, clock_, roster_};
  /// The last word of any kind from each rank's process, for `Endings`.
  std::vector<Time> heard_at_ = std::vector(roster_.size(), clock_.wall());
  Topology topology_{config_, clock_, roster_, detector_};
  Gossip gossip_{roster_, revocations_, *this, config_.peer_timeout};
  LossNotices notices_{roster_, detector_};
  Handshakes handshakes_{config_, clock_, shared_, health_loop, *this};
  Overlay overlay_{config_, clock_, host_, roster_, topology_, gossip_, *this};
  Addresses addresses_{roster_};
  Detours detours_{config_, roster_, detector_, topology_, gossip_, addresses_};
  Router router_{config_, clock_, host_, shared_, roster_, detector_, detours_, *this};

  std::deque<std::pair<Time, wire::Notice>> enclosed_notices_;  ///< With when each is due.
  std::set<std::pair<Rank, Token>> questions_;                  ///< About calls, from this turn.
  Stage stage_ = Stage::running;
  bool is_replaced_ = false;
  bool has_aborted_ = false;
  bool is_accepting_ = false;
  bool has_backlog_ = false;
  bool cannot_accept_ = false;
  std::uint64_t version_spread_ = 1;
  std::uint64_t version_owed_ = 0;  ///< The news that this closing node must hand over.
  std::uint64_t version_handed_over_ = 0;
  Duration cpu_time_ = host_.cpu_time();  ///< At the last tick.
  std::uint32_t engine_ticks_ = 0;
  Time engine_ticked_at_ = clock_.wall();
  Duration engine_silence_{};  ///< Counted in ticks, which a pause of the whole process stops too.
  Time engine_late_at_{};  ///< Heartbeats up to then may have carried an old proof of this process.
  const Time join_began_ = std::min(clock_.wall(), config_.join_began);
  Time next_tick_;
  Time next_news_{};
  Time next_notices_{};
  Time explaining_until_{};
  Time closing_since_ = never;
};

}  // namespace landfall::protocol
