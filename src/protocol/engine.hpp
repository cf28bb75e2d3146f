#pragma once

#include <span>
#include <vector>
#include "protocol/balancer.hpp"
#include "protocol/base/printer.hpp"

#include "protocol/base/config.hpp"
#include "protocol/base/ledger.hpp"
#include "protocol/health/client.hpp"
#include "protocol/messaging/copies.hpp"
#include "protocol/messaging/messaging.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/endings.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/session/signs.hpp"
#include "protocol/session/views.hpp"
#include "protocol/session/watchlist.hpp"
#include "protocol/session_bridge.hpp"
#include "protocol/urgent/pipes.hpp"

namespace landfall::protocol {

/// One node's protocol, apart from health and the moving of large payloads. It routes each input to
/// the part that it concerns.
///
/// One thread drives it, in turns: `begin_turn`, any inputs, `end_turn`. Only `claim_express_lane`
/// may be called from elsewhere.
///
/// After a turn it may lend its `Shards`. Their threads then take turns in the same way, each in a
/// `Shards::Scope`, with the sockets, sends and receives of its own peers as the only inputs.
class Engine final : public BulkClient, public HealthClient, public Reporter {
 public:
  Engine(Config config, EngineHost& host, SharedState& shared,
         std::span<const wire::Member> roster);

  void begin_turn();
  /// Runs timers, delivers completions, and then writes. Returns true if another turn is due now.
  bool end_turn();
  /// When the next turn is due at the latest, on the host's clock.
  [[nodiscard]] Time deadline() const;
  /// False while posting a receive need not start a turn, since it could do nothing but wait.
  [[nodiscard]] bool could_use_a_receive() const { return messaging_.could_use_a_receive(); }
  /// After `sessions().begin_closing()`: whether every operation has completed.
  [[nodiscard]] bool is_finished() const {
    return closed_ && health_finished_ && ledger_.has_only_drains() &&
           !messaging_.has_deferred_work();
  }

  /// Follows each of the node's turns, and may split or merge the engine. If it returns true, the
  /// shards are lent, and the node
  /// may only ask for its `deadline` until it has recalled them. If not, a split engine needs
  /// another turn at once.
  bool lend_shards(bool has_posts_left);
  /// Right after that: whether the shard must take a turn, even with no event or post.
  [[nodiscard]] bool must_wake(ShardIndex shard) const {
    return must_wake_all_ || links_.has_work_for(shard);
  }
  /// For a turn of the node that has no post or event of its own: whether it may leave the shards'
  /// posts to them. Otherwise each tick would have one thread do the work of all.
  [[nodiscard]] bool may_leave_posts_to_shards() {
    // A receive among them would go before a subscription, and a send before an urgent one.
    return shards_.is_split() && !shards_.has_errands() && usher().lane() == nullptr &&
           (standing().empty() || !could_use_a_receive()) && !messaging_.has_readmits() &&
           !messaging_.has_deferred_work() && !views_.has_work();
  }
  /// No shard may be in a turn, unless that will never end. The host has `waited` so long for that.
  void recall_shards(Duration waited = {});

  /// Call it before the next `begin_turn`, if the last turn is held up in the copy of `held` and
  /// will never end. `handle_copied` must follow when that copy does.
  void take_over(Operation& held, ShardIndex shard = whole_node);
  void handle_copied(Operation& operation) { messaging_.handle_copied(operation); }

  // Inputs from the application. The parts take the rest directly.
  void post(Operation& operation) {
    if (operation.is_urgent && operation.kind == Operation::Kind::send)
      pipes_.want(operation.peer());
    messaging_.post(operation);
  }
  void cancel(std::uint64_t id) { messaging_.cancel(id); }
  void watch(const Sources& peers) { watchlist_.watch(peers); }
  Snapshot snapshot() override;
  /// Lays `send` out in `space` and enters its peer's lane. A writer must pass `parcel` to that
  /// lane's `write`, a passenger must leave it and `space` alone until it is given back, and a send
  /// that is refused has to be posted. Call it only while no earlier post waits for a turn, or the
  /// send would overtake it.
  ExpressLane::Entry claim_express_lane(Operation& send, ExpressLane::Space& space,
                                        ExpressLane::Parcel& parcel) {
    return links_.claim_lane(send, space, parcel);
  }

  // Inputs from the network.
  void handle_listener() { connector_.handle_listener(); }
  void handle_socket(Token token, bool readable);

  // Inputs from Bulk.
  void handle_released(Operation& operation) override { messaging_.handle_released(operation); }
  void handle_pieces_released(Operation& send, std::uint64_t pieces) override {
    messaging_.handle_members_released(send, pieces);
  }
  void handle_stall(Rank rank, const std::string& why) override;
  void report_stall(Rank rank, const std::string& why) override {
    if (rank != config_.rank && peers_.is_live(rank)) sessions_.report_stall(peers_[rank], why);
  }
  void report_tile_trouble(Rank rank, const wire::TileTrouble& trouble,
                           const std::string& why) override;
  void dial_bulk(Rank rank) override { connector_.dial_bulk(rank); }
  void redial_bulk(Rank rank, Duration silence) override { connector_.redial_bulk(rank, silence); }
  void note_bulk_moved(Rank rank) override {
    sessions_.tile_troubles().forget(rank);
    signs_.note(peers_[rank], Health::Sign::Kind::progress, wall_time());
  }
  void note_corruption(Rank rank) override;

  // Inputs from Health.
  void handle_caller(Caller caller) override;
  void handle_question_about_call(Rank asker, Token call) override;
  void handle_challenge_lost(Rank rank, Token call) override {
    connector_.handle_challenge_lost(rank, call);
  }
  void handle_route(const wire::Member& member, const Route& route, bool is_news) override;
  void handle_trial_step(const wire::Member& member, Duration round_trip,
                         bool has_reached_peer) override;
  void handle_stripe(const wire::Member& member, const Route& route) override;
  void report_stripe(Rank peer, const Route& route, bool works) override {
    sessions_.report_stripe(peers_[peer], route, works);
  }
  void handle_call_back(Rank peer, Token dial, std::unique_ptr<Socket> socket) override {
    connector_.handle_call_back(peer, dial, std::move(socket));
  }
  void handle_findings(const FailureDetector::Findings& findings) override;
  void ask_keeper() override {
    if (!sessions_.end_cause()) config_.ask_keeper();
  }
  void handle_crash(const wire::Member& member, const std::string& why) override;
  void handle_session_ended(const wire::Member& member, std::uint64_t session,
                            const std::string& why) override;
  void handle_member(const wire::Member& member) override;
  void handle_replaced() override { sessions_.be_replaced(); }
  void handle_departure(const wire::Member& member) override;
  void handle_revocation(const Revocation& revocation) override {
    revocations().handle_flooded(revocation);
  }
  void handle_tile_trouble(const wire::Member& member, std::uint64_t session,
                           const wire::TileTrouble& trouble, const std::string& why) override;
  void handle_arrivals(const wire::Member& member, std::uint64_t session,
                       const wire::Arrivals& arrivals, bool is_question) override;
  void handle_loss_notice(const wire::Member& member, std::uint64_t session,
                          const std::string& why) override;
  void handle_health_finished() override { health_finished_ = true; }

  // For the host, and the commands that it runs.
  [[nodiscard]] const Config& config() const { return config_; }
  /// For tests.
  void set_bundle_rules(const BundleRules& rules) { config_.bundles = rules; }
  EngineHost& host() { return host_; }
  Shards& shards() { return shards_; }
  Ledger& ledger() { return ledger_; }
  Links& links() { return links_; }
  Connector& connector() { return connector_; }
  Sessions& sessions() { return sessions_; }
  Views& views() { return views_; }
  Messaging& messaging() { return messaging_; }
  Usher& usher() { return messaging_.usher(); }
  Outbox& outbox() { return messaging_.outbox(); }
  Inbox& inbox() { return messaging_.inbox(); }
  StandingReceives& standing() { return messaging_.standing(); }
  Revocations& revocations() { return messaging_.revocations(); }

  Peers& peers() { return peers_; }
  Peer& peer(Rank rank) { return peers_[rank]; }
  Peer& self() { return peers_[config_.rank]; }
  [[nodiscard]] bool is_self(const Peer& peer) const { return peer.rank() == config_.rank; }
  [[nodiscard]] Rank size() const { return peers_.size(); }

  /// The node's own clock, which leaves out its pauses: nobody can answer a process that is
  /// stopped.
  [[nodiscard]] Time now() const { return clock_->awake(); }
  [[nodiscard]] Time wall_time() const { return clock_->wall(); }

  void tell_bulk(Function<void(Bulk&)> command) { host_.tell_bulk(std::move(command)); }
  void log(LogLevel level, std::string text) override;
  void note_revoked(ChannelId channel) override { views_.handle_revocation(channel); }
  void warn_rarely(std::string text) override;

 private:
  struct AgeWarnings {
    Time period_ends{};
    std::uint64_t lines = 0;
  };

  bool end_turn_of_shard();
  void assign_slices(std::span<const ShardIndex> owners);
  void handle_tick();
  void sweep_peers();
  /// Null unless `member` is the process that this node takes for that rank.
  Peer* find(const wire::Member& member);
  [[nodiscard]] Duration unanswered_for(const Peer& peer) const;
  void warn_of_old_operations();

  Config config_;
  EngineHost& host_;
  SharedState& shared_;
  Shards shards_;
  PerShard<AwakeClock> clock_;
  Balancer balancer_{config_, shards_, wall_time()};
  unsigned turns_without_lending_ = 0;
  bool must_wake_all_ = false;
  Time next_tick_;
  Time next_warning_{};
  std::shared_ptr<Printer> printer_ = std::make_shared<Printer>();
  AgeWarnings of_sends_;
  AgeWarnings of_receives_;
  bool closed_ = false;
  bool health_finished_ = false;

  Peers peers_;
  Copies copies_{host_, shared_.copy_watch, shards_};
  Loans loans_{config_};
  Ledger ledger_{shards_};
  const NodeContext context_{config_, host_, shards_, clock_, peers_, ledger_, *this};
  Signs signs_{context_};
  // The parts only keep these references while they are made, so some may be to later ones.
  Links links_{context_, sessions_, connector_, messaging_, signs_};
  Endings endings_{context_, shared_};
  Sessions sessions_{context_, links_, connector_, messaging_, watchlist_,
                     views_,   signs_, endings_,   pipes_};
  Connector connector_{config_, clock_.of_node(), host_, shared_, size(), sessions_};
  Watchlist watchlist_{size(), wall_time()};
  SessionBridge session_bridge_{links_, sessions_};
  Messaging messaging_{{context_, shared_.presence, copies_, loans_, session_bridge_}};
  Views views_{context_, sessions_, messaging_};
  Pipes pipes_{context_, connector_, messaging_.usher()};
};

}  // namespace landfall::protocol
