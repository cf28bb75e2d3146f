#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "os/descriptor.hpp"
#include "wire/handshake.hpp"

// A *hotline* is a connection to the keeper that stays open after its handshake. A request and its
// answer then take a packet each, where a call takes a dozen, and the keeper sends a notice on it
// whenever it has news. Whatever fails on a hotline is done again by a call.
//
// A process that dies with a request unread resets that connection, and notices may be lost with
// it. So a rank also keeps a *quiet* hotline, on which it sends nothing, to see the keeper end.
namespace landfall::membership {

/// Either end. Nothing here waits.
class Hotline {
 public:
  enum class State : std::uint8_t {
    open,
    ended,  ///< In order, so all that was sent has been received.
    broken,
  };

  explicit Hotline(os::Descriptor socket);

  /// It breaks the line if the socket has no room for all of it.
  void send(const wire::Letter& letter);
  std::optional<wire::Letter> receive();
  /// So that the other end does not take this one's closing for the end of its process.
  void break_off();

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] int socket() const { return socket_.get(); }

 private:
  bool read_up_to(std::size_t size);

  os::Descriptor socket_;
  std::string input_;
  State state_ = State::open;
};

/// The keeper's ends. They take a third of its descriptors at most.
class Hotlines {
 public:
  /// `notice` gives the latest for the ranks of a job.
  explicit Hotlines(std::function<wire::Letter(const wire::Run&)> notice);

  /// The line begins with the latest notice. A quiet one gets only those that differ from the last.
  void hold(os::Descriptor socket, const wire::Run& run, bool is_quiet);
  /// Sends it on every line.
  void notify();
  /// Answers requests that have come.
  void serve(const std::function<wire::Letter(const wire::Letter&)>& answer);
  /// It is readable when `serve` has work.
  [[nodiscard]] int signal() const { return poller_.get(); }

 private:
  struct Held {
    Hotline line;
    wire::Run run;
    bool is_quiet;
    wire::Greeting last_notice;
  };

  std::function<wire::Letter(const wire::Run&)> notice_;
  std::size_t most_;
  os::Descriptor poller_;
  std::map<int, Held> lines_;  ///< By socket.
};

}  // namespace landfall::membership
