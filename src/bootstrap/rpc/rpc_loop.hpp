#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "bootstrap/rpc/call.hpp"
#include "wire/detours.hpp"

namespace landfall::bootstrap {

/// The bootstrap RPC client and server: one request and one reply for each connection. It runs on
/// the calling thread, within the descriptor limit. Handlers run inside `wait`.
class RpcLoop {
 public:
  explicit RpcLoop(const wire::Secret& secret);

  /// From now on, `answerer` replies to each authenticated request. `on_request` then gets the
  /// request, with its report if the reply was `accepted`.
  void serve(std::span<const os::Descriptor> listeners, Answerer answerer, CallHandler on_request);
  void serve(const os::Descriptor& listener, Answerer answerer, CallHandler on_request) {
    serve({&listener, 1}, std::move(answerer), std::move(on_request));
  }

  void add_listener(const os::Descriptor& listener) { listeners_.push_back(listener.get()); }

  /// Calls queue for descriptors. The timeout starts when this one leaves the queue. `relays` are
  /// running ranks that may put it through, if it cannot connect.
  void call(const Endpoints& endpoints, Letter message, Clock::duration timeout,
            CallHandler handler, std::vector<wire::Member> relays = {});
  /// The same, to a process at all of its cards. A failure is that of its advertised address.
  void call_member(const wire::Member& member, Letter message, Clock::duration timeout,
                   CallHandler handler, std::vector<wire::Member> relays = {});
  /// From now on, calls to the first address go to the second.
  wire::Detours& detours() { return detours_; }
  [[nodiscard]] bool has_calls() const { return !calls_.empty() || !queued_.empty(); }
  /// Drops every outgoing call, without running its handler.
  void abandon_calls();

  /// Returns when something has happened, or at `deadline`, or when the descriptor `signal` is
  /// readable.
  void wait(Clock::time_point deadline, int signal = -1);
  /// Keeps serving for all of `duration`.
  void wait_for(Clock::duration duration);
  void finish_calls();
  /// Takes no more connections, and gives those in mid-handshake a moment to get their answer.
  void stop_serving();

  /// For how long this process has been stopped inside `wait`.
  [[nodiscard]] Clock::duration time_paused() const { return time_paused_; }

 private:
  [[nodiscard]] Endpoints with_detours(Endpoints endpoints) const;
  void enqueue(const Endpoints& endpoints, Endpoints other_cards, Letter message,
               Clock::duration timeout, CallHandler handler, std::vector<wire::Member> relays);
  bool update_calls();
  void update_inbound();
  void accept_inbound(int listener);
  [[nodiscard]] Clock::time_point next_accept() const;

  wire::Secret secret_;
  std::size_t max_outbound_;
  std::size_t max_inbound_;
  wire::Detours detours_;
  std::map<Rank, wire::Member> proven_relays_;  ///< That put the last call to each rank through.
  std::list<Call> queued_;
  std::list<Call> calls_;

  std::vector<int> listeners_;
  Answerer answerer_;
  CallHandler on_request_;
  std::list<Connection> inbound_;  // Oldest first.
  Clock::time_point accept_paused_until_{};
  Clock::duration time_paused_{};
};

}  // namespace landfall::bootstrap
