#pragma once

#include <string>
#include <vector>

#include "protocol/node_context.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/peer_repairs.hpp"
#include "protocol/session/tile_troubles.hpp"
#include "wire/view_report.hpp"

namespace landfall::protocol {

class Endings;
class Links;
class Messaging;
class Pipes;
class Signs;
class Views;
class Watchlist;

/// Decides whom this node talks to: which process holds each rank, and when a session with it
/// begins and ends.
///
///   live -> lost          this node's own evidence, the peer's word, or an entry in the job's log
///   lost -> readmitting   the application asks
///   readmitting -> live   both ends have asked, and agree on a new session number
///   live -> left          the two have exchanged `leave`, or news of its departure came
class Sessions final : public Connector::Client {
 public:
  Sessions(const NodeContext& context, Links& links, Connector& connector, Messaging& messaging,
           Watchlist& watchlist, Views& views, Signs& signs, Endings& endings, Pipes& pipes);
  /// Once the engine is whole: marks the ranks that are vacant from the start as lost.
  void start();

  // Connector::Client.
  std::optional<Connector::Call> prepare_dial(Rank rank, wire::Purpose purpose) override;
  void handle_shortage(const std::string& why) override;
  wire::Letter answer(const wire::Greeting& greeting) override;
  void handle_greeted(Greeted greeted) override;
  void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) override;
  void handle_dial_step(const wire::Greeting& mine, Duration took) override;

  /// Takes in a vacancy, or a process that has joined, and rejects the rank's earlier processes
  /// from now on. False if `member` is outdated itself.
  bool learn(const wire::Member& member);
  /// A replacement that is still joining, and has called at that time, if at all.
  void note_joiner(const wire::Member& member, Time heard_at);
  /// For the keeper, in place of an answer to each replacement's fence.
  [[nodiscard]] wire::Acknowledgement acknowledgement() const;
  void be_replaced(bool is_planned = false);

  /// Replaces the peer's connections by ones on that route. Any trouble keeps its deadline.
  void reroute(Peer& peer, const Route& route, bool is_news);
  void handle_trial_step(Peer& peer, Duration round_trip, bool has_reached_peer);
  /// Spreads the connections for the peer's tiles over that route too.
  void add_stripe(const Peer& peer, const Route& route);
  void report_stripe(const Peer& peer, const Route& route, bool works);

  /// Whenever the `Watchlist` looks at the peer. Returns whether this node waits for it.
  bool review(Peer& peer);
  [[nodiscard]] bool is_awaited(const Peer& peer) const;
  [[nodiscard]] bool must_ask_for_admission(const Peer& peer) const;
  /// Whether it must be reviewed at the next tick too.
  [[nodiscard]] bool needs_attention(const Peer& peer) const;
  /// Whether a live peer is worth a connection.
  [[nodiscard]] bool has_business_with(const Peer& peer) const;

  void lose(Peer& peer, const std::string& evidence, bool send_notice = true);
  /// Like `lose`, for a fault that only this end can see. The peer is told first.
  void give_up(Peer& peer, const std::string& why);
  /// For such a fault that is no reason to give up here. The peer decides for itself.
  void report_stall(const Peer& peer, const std::string& why);
  void handle_loss_notice(Peer& peer, std::uint64_t session, const std::string& why);
  void readmit(Operation& operation);
  /// For a peer that is lost, and of whose last session no operation is left.
  void begin_readmission(Peer& peer);
  void handle_leave(Peer& peer, const wire::Frame& frame);
  void handle_departure(Peer& peer);

  /// Takes the calls of processes that hand over copies of a checkpoint with no session.
  struct Handovers {
    /// The answer to that rank's question of that number, if it has one.
    std::function<std::optional<std::string>(Rank, std::uint64_t)> find;
    std::function<void(Rank, std::uint64_t, std::string_view question)> take;
    /// The answer to `Question::copies`.
    std::function<std::string()> list;
    /// The report that follows that question.
    std::function<void(std::string_view)> warn;
  };
  /// They are kept until the node begins to close.
  void serve_handovers(Handovers handovers) {
    if (!is_closing()) handovers_ = std::move(handovers);
  }

  /// The newest that is known, even one that is still joining, or else a vacancy.
  [[nodiscard]] const wire::Member& newest_process_of(const Peer& peer) const;

  /// `close` has taken `time_spent` already, which counts towards its limit.
  void begin_closing(Duration time_spent = {});
  /// The process is exiting. From now on nothing is received, confirmed or queued, and no send
  /// reads the program's memory. Unless it `closes`, the peers then see a crash.
  void begin_exit(bool closes);
  void send_leave_if_due(Peer& peer);
  [[nodiscard]] bool is_closing() const { return closing_since_ != never; }
  /// Whether this closing node must still tell the peer so.
  [[nodiscard]] bool owes_farewell(const Peer& peer) const;
  /// Ends what remains once the farewells are over. Returns whether they are.
  bool finish_closing();

  Pipes& pipes() { return pipes_; }
  TileTroubles& tile_troubles() { return tile_troubles_; }
  void set_handler(PeerEventHandler handler);
  /// Set once the node is closing or has been replaced.
  [[nodiscard]] const CauseRef& end_cause() const { return end_cause_; }
  [[nodiscard]] Rank count(PeerState state) const {
    return counts_[static_cast<std::size_t>(state)];
  }

 private:
  static constexpr std::string_view lost_prefix = "the peer is lost: ";

  wire::Verdict judge(const wire::Greeting& greeting, wire::Greeting& answer);
  wire::Verdict judge_fence(const wire::Greeting& greeting);
  wire::Verdict judge_session(Peer& peer, const wire::Greeting& greeting, wire::Greeting& answer);
  wire::Letter answer_handover(const wire::Greeting& greeting, wire::Greeting answer);
  std::string members();
  std::vector<wire::Standing> standings();
  /// True if the connection may be used.
  bool take_answer(Peer& peer, const Greeted& greeted);
  void take_control_answer(Peer& peer, wire::Verdict verdict);
  void hand_to_bulk(Greeted greeted);
  /// Whether it is awaited for more than its being a member of the view.
  [[nodiscard]] bool is_needed(const Peer& peer) const;
  [[nodiscard]] bool is_farewell_needless(const Peer& peer) const;
  [[nodiscard]] bool is_short_of_sockets() const;
  [[nodiscard]] std::string with_shortage(const std::string& why) const;
  [[nodiscard]] std::string describe_stall(const Peer& peer) const;
  void review_supply(Peer& peer);
  void vacate(Peer& peer, const wire::Member& vacancy);
  void replace(Peer& peer, const wire::Member& member);
  void begin(Peer& peer, bool is_connected = true);
  bool begin_without_a_call(Peer& peer);
  void end(Peer& peer, PeerState state, const CauseRef& cause, bool certain);
  void disconnect(Peer& peer);
  void set_state(Peer& peer, PeerState state);
  void announce(PeerEvent::Kind kind, const Peer& peer, std::string cause = {});

  const NodeContext& context_;
  Links& links_;
  Connector& connector_;
  Messaging& messaging_;
  Watchlist& watchlist_;
  Views& views_;
  Signs& signs_;
  Endings& endings_;
  Pipes& pipes_;
  TileTroubles tile_troubles_;
  PeerRepairs peer_repairs_{context_.config};
  std::shared_ptr<const PeerEventHandler> handler_;
  std::array<Rank, 4> counts_{};  ///< Of each state but `live`.
  Handovers handovers_;
  std::map<Rank, wire::Member> joiners_;  ///< The newest replacements that are known to be joining.
  CauseRef end_cause_;
  Time closing_since_ = never;
  std::string shortage_;  ///< Why a connection could last not be opened or accepted.
  Time short_at_{};
  bool is_replaced_ = false;
  bool closed_ = false;
};

}  // namespace landfall::protocol
