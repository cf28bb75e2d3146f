#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "protocol/base/backoff.hpp"
#include "protocol/base/caller.hpp"
#include "protocol/base/handshakes.hpp"
#include "protocol/routes/route_table.hpp"

namespace landfall::protocol {

/// Opens and accepts the connections that carry data, within their share of the sockets.
///
/// Dials wait in line for as long as it takes, and nobody is timed by that. They go out in rank
/// order from this rank on, a window at a time. So in a dense job each rank is called by few at
/// once, and most of its peers call it before it would have called them.
class Connector final : Handshakes::Owner {
 public:
  struct Call {
    wire::Endpoint endpoint;
    wire::Greeting greeting;
    bool may_overtake = false;  ///< See `Handshakes::Way`.
  };

  class Client {
   public:
    // As for Handshakes::Owner.
    virtual wire::Letter answer(const wire::Greeting& greeting) = 0;
    virtual void handle_greeted(Greeted greeted) = 0;
    virtual void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) = 0;
    virtual void handle_dial_step(const wire::Greeting& mine, Duration took) = 0;

    /// Empty if the reason for the dial has passed while it waited.
    virtual std::optional<Call> prepare_dial(Rank rank, wire::Purpose purpose) = 0;
    virtual void handle_shortage(const std::string& why) = 0;

   protected:
    ~Client() = default;
  };

  Connector(const Config& config, const AwakeClock& clock, EngineHost& host, SharedState& shared,
            Rank size, Client& client);

  /// Does nothing if one is under way.
  void dial_control(Rank rank);
  [[nodiscard]] bool is_in_line(Rank rank) const {
    return contacts_[rank].state == Contact::State::queued;
  }
  void dial_bulk(Rank rank) { bulk_queue_.emplace_back(rank, 0); }
  /// It waits in no line, and gets no rival. False if there is no room for it now.
  bool dial_urgent(Rank rank);
  /// For connections that only save time.
  [[nodiscard]] bool has_sockets_to_spare() const {
    return sockets_.used() < config_.sockets.data / 2 && excess_sockets() == 0;
  }
  /// For a connection that has stalled. They may decline, if hosts are busy.
  void redial_control(Rank rank);
  void withdraw_redial(Rank rank);
  void redial_bulk(Rank rank, Duration silence);
  [[nodiscard]] Duration stretch(Duration patience) const { return handshakes_.stretch(patience); }
  [[nodiscard]] Duration slowness() const { return handshakes_.slowness(); }
  void accept(Caller caller);
  /// Accepts while there are sockets to spare. Health sees to the rest.
  void handle_listener();
  /// Ends the handshakes with `rank`, for one purpose or for all.
  void abandon(Rank rank, std::optional<wire::Purpose> purpose);
  void hang_up_on_everyone();
  /// Whether to refuse the peer's call for a control dial that has sent its greeting, and may be
  /// accepted at any moment. A peer that calls again has not got that greeting, so once is enough.
  bool insist_on_own_dial(Rank rank);

  /// Dials to that process take this route from now on. Those under way end.
  void set_route(const wire::Member& peer, const Route& route);
  RouteTable& routes() { return routes_; }
  [[nodiscard]] const RouteTable& routes() const { return routes_; }
  /// Has Health look for a better route.
  void note_trouble(Rank rank);
  void handle_call_back(Rank rank, Token dial, std::unique_ptr<Socket> socket) {
    handshakes_.supply(rank, dial, std::move(socket));
  }

  /// Makes the next control dial wait longer, but no more than `longest`.
  void back_off(Rank rank, Duration longest);
  void note_success(Rank rank) { contacts_[rank].backoff.reset(); }
  /// Suspects get only a few of the sockets, since a stopped process would keep them.
  void set_suspected(Rank rank, bool is_suspected) { contacts_[rank].is_suspected = is_suspected; }

  void handle_socket(Token token, bool readable);
  void handle_tick() { handshakes_.handle_tick(); }
  [[nodiscard]] bool has_challenged_all() const { return handshakes_.has_challenged_all(); }
  void handle_challenge_lost(Rank rank, Token rival) {
    handshakes_.handle_challenge_lost(rank, rival);
  }
  /// Starts the dials that are due.
  void handle_turn();
  /// On the awake clock.
  [[nodiscard]] Time deadline() const { return deadline_; }

  /// How many sockets should be given back, to leave room for those that come and go.
  [[nodiscard]] std::uint32_t excess_sockets() const;
  /// Whether calls are being turned away, so that even a busy connection must take turns.
  [[nodiscard]] bool is_exhausted() const { return sockets_.used() + 1 >= config_.sockets.data; }

 private:
  struct Contact {
    enum class State : std::uint8_t { idle, delayed, queued, dialling };

    Time not_before{};
    Backoff backoff{};
    State state = State::idle;
    bool was_insisted_on = false;
    bool is_suspected = false;
    bool bulk_dial_failed = false;  ///< The last one. The next is a retry, and is judged sooner.
  };

  wire::Letter answer(const wire::Greeting& greeting) override { return client_.answer(greeting); }
  void handle_greeted(Greeted greeted) override;
  void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) override;
  void handle_dial_step(const wire::Greeting& mine, const Handshakes::Attempt& attempt,
                        const Socket& /*socket*/) override {
    client_.handle_dial_step(mine, attempt.age);
  }
  void dial_rival(const wire::Greeting& mine, Token first, bool is_connected) override;
  void ask_about_call(const wire::Greeting& mine, Token rival) override;

  [[nodiscard]] bool has_greeted(Rank rank) const;
  [[nodiscard]] bool is_to_suspect(const Handshakes::Attempt& attempt) const;
  void note_step() { stepped_at_.store(host_.clock(), std::memory_order_relaxed); }
  void note_shortage(const DialFailure& failure);
  void enqueue(Rank rank);
  void withdraw(Rank rank);
  bool start_next();
  Rank pop_control();
  void start(Rank rank, wire::Purpose purpose, SocketBudget::Ticket ticket,
             std::uint8_t is_retry = 0);
  void call(const Call& call, SocketBudget::Ticket ticket, Token first);

  const Config& config_;
  const AwakeClock& clock_;
  EngineHost& host_;
  SocketBudget& sockets_;
  std::atomic<Time>& stepped_at_;
  Client& client_;
  Handshakes handshakes_;

  std::vector<Contact> contacts_;
  RouteTable routes_{config_.rank};
  std::set<std::pair<Time, Rank>> delayed_;
  std::set<Rank> control_queue_;
  std::deque<std::pair<Rank, std::uint8_t>> bulk_queue_;  ///< With its greeting's `is_retry`.
  Rank last_dialled_;
  Time short_until_{};  ///< The process has run out of something that closing a socket frees.
  bool is_accepting_ = true;
  bool has_hung_up_ = false;
  bool bulk_goes_next_ = false;
  Time deadline_ = never;
};

}  // namespace landfall::protocol
