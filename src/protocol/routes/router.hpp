#pragma once

#include <map>

#include "protocol/base/caller.hpp"
#include "protocol/routes/pathfinder.hpp"
#include "protocol/routes/relay.hpp"
#include "protocol/routes/stripes.hpp"

namespace landfall::protocol {

/// Makes and takes all calls that concern routes: trials, calls back and requests to relay.
///
/// It runs on the health thread, within its own share of the sockets. So it needs no worker, and
/// holds up none of this rank's own messages.
class Router final : Handshakes::Owner, Pathfinder::Driver, Stripes::Driver {
 public:
  class Listener {
   public:
    /// Has the peer's router hear of it by `call_back`.
    virtual void tell_of_detour(Rank peer, Rank relay, bool is_padded) = 0;
    virtual void ask_for_call(Rank peer, Token dial, std::uint8_t card) = 0;
    /// A connection that this rank has made for a peer, which is the caller on it from now on.
    virtual void take_call(Caller caller) = 0;

   protected:
    ~Listener() = default;
  };

  /// A relay takes on another pair only with room for its records, a trial, and two streams of
  /// tiles each way.
  static constexpr std::uint32_t sockets_for_a_pair = 12;
  /// One that has fewer in all carries a single pair, if each direction is sure of a stream.
  static constexpr std::uint32_t fewest_for_a_pair = 8;

  Router(const Config& config, const AwakeClock& clock, HealthHost& host, SharedState& shared,
         const Roster& roster, const FailureDetector& detector, const Detours& detours,
         Listener& listener);

  Pathfinder& pathfinder() { return pathfinder_; }
  void note_tiles(Rank peer) { stripes_.note_tiles(peer); }
  void note_traffic(Rank peer);
  void note_trouble(Rank peer);
  void note_replaced(Rank rank);
  /// Where to put through those that ask for the job's keeper.
  void note_keeper(const wire::Endpoint& endpoint) {
    keeper_ = endpoint.port != 0 ? std::optional(endpoint) : std::nullopt;
  }
  void accept(std::unique_ptr<Socket> socket);
  /// The peer cannot reach this rank, and asks for a connection for one of its dials.
  void call_back(Rank peer, Token dial, std::uint8_t card);

  /// False if the token is not one of its own.
  bool handle_socket(Token token, bool readable);
  void handle_tick();
  void stop();

  /// On the awake clock.
  [[nodiscard]] Time deadline() const { return pathfinder_.deadline(); }
  [[nodiscard]] bool is_relaying() const { return relayed_sockets() > 0; }

 private:
  /// Apart from the tokens of the Engine, the overlay and the relay.
  static constexpr Token first_token = 2 * Relay::first_token;

  struct OwnTrial {
    Pathfinder::Trial trial;
    Time began;
    /// After the handshake. The peer hangs up on it once it has verified what this rank sent.
    std::optional<Connection> connection{};
    Time answered_at = never;
  };

  struct Padding {
    std::size_t bytes = 0;  ///< 0 stands for the least.
    Time raised_at{};
  };

  struct ChainedCaller {
    Relay::Pair pair;
    std::unique_ptr<Socket> socket;
  };

  // Handshakes::Owner.
  wire::Letter answer(const wire::Greeting& greeting) override;
  void handle_greeted(Greeted greeted) override;
  void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) override;
  void handle_dial_step(const wire::Greeting& mine, const Handshakes::Attempt& attempt,
                        const Socket& socket) override;
  void dial_rival(const wire::Greeting& /*mine*/, Token /*first*/, bool /*is_connected*/) override {
  }

  // Pathfinder::Driver.
  bool start_trial(const Pathfinder::Trial& trial) override;
  [[nodiscard]] bool may_be_busy(Rank peer) const override;
  [[nodiscard]] bool is_in_line_at(Rank peer) const override;
  void end_trials(Rank peer, bool keeps_direct) override;
  void pad_trials(Rank peer) override;
  void tell_of_detour(Rank peer, Rank relay, bool is_padded) override {
    listener_.tell_of_detour(peer, relay, is_padded);
  }
  void change_route(Rank peer, const Route& route, bool is_news) override;

  // Stripes::Driver.
  void add_stripe(Rank peer, const Route& route) override;
  void report_stripe(Rank peer, const Route& route, bool works) override;

  [[nodiscard]] wire::Greeting greeting_to(Rank peer, wire::Purpose purpose) const;
  std::string padding_for(Rank peer);
  [[nodiscard]] wire::Verdict judge(const wire::Greeting& greeting) const;
  [[nodiscard]] wire::Verdict judge_request_to_relay(const wire::Greeting& greeting) const;
  /// What a request to relay names. The number after the last rank stands for the keeper.
  [[nodiscard]] std::optional<wire::Endpoint> callee_of(const wire::Greeting& request) const;
  [[nodiscard]] bool has_room_to_relay(std::size_t sockets) const;
  void put_through(Greeted greeted);
  void join_chain(Greeted greeted);
  void drop_stranded_callers();
  void handle_trial(Greeted greeted);
  void report_step(const Pathfinder::Trial& trial, const Socket& socket, bool has_reached_peer);
  void handle_call_back(Greeted greeted);
  void finish_trial(std::map<Token, OwnTrial>::iterator own);
  [[nodiscard]] bool is_connected_direct_trial(const Handshakes::Attempt& attempt) const;
  [[nodiscard]] std::size_t sockets() const;
  [[nodiscard]] std::size_t relayed_sockets() const {
    return relay_.sockets() + 2 * chained_callers_.size();
  }
  bool make_room(std::size_t sockets_to_spare);
  bool borrow_a_socket();
  bool end_unfinished_trials();

  const Config& config_;
  const AwakeClock& clock_;
  HealthHost& host_;
  SocketBudget& data_sockets_;
  const Roster& roster_;
  const Detours& detours_;
  Listener& listener_;
  Handshakes handshakes_;
  Pathfinder pathfinder_;
  Stripes stripes_{config_, clock_, roster_, *this};
  Relay relay_{config_, clock_};
  std::map<Token, OwnTrial> trials_;
  std::map<Rank, Padding> paddings_;
  std::vector<SocketBudget::Ticket> borrowed_;  ///< From the share for data.
  /// Those that wait for the next relay of their chain, by the dial to it.
  std::map<Token, ChainedCaller> chained_callers_;
  std::optional<wire::Endpoint> keeper_;
};

}  // namespace landfall::protocol
