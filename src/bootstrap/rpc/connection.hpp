#pragma once

#include <poll.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"
#include "os/descriptor.hpp"
#include "wire/handshake.hpp"

namespace landfall::bootstrap {

using wire::Answerer;
using wire::Handshake;
using wire::Letter;

/// How a call ended, in rising order of how far it got.
enum class Result : std::uint8_t {
  unlisted,     ///< There was no address to dial.
  unreachable,  ///< No connection could be made.
  refused,      ///< Nothing listens there, or a firewall says so. See `Joiner::call`.
  foreign,      ///< Something else listens there: another job, version or program.
  silent,       ///< The kernel took the connection, but the process did not answer in time.
  answered,
};

/// The problem of a call that the kernel took, as it does for a process that is stopped.
inline constexpr std::string_view process_is_silent =
    "the host is up, but the process does not answer";

struct Outcome {
  Result result = Result::unreachable;
  std::string problem{};
  Letter message{};
  wire::Endpoint local{};
  wire::Endpoint remote{};
  std::vector<wire::Endpoint> refusals{};   ///< Where the connection was refused.
  std::vector<wire::Endpoint> strangers{};  ///< Where something else listens.
  /// Of an answered call for the keeper, which its two ends may leave open.
  std::shared_ptr<os::Descriptor> socket{};
  bool is_other_rank = false;  ///< A stranger has proved the secret, so the link is not to blame.

  [[nodiscard]] bool is(wire::Verdict verdict) const {
    return result == Result::answered && message.greeting.verdict == verdict;
  }
};

/// Of a dial that ended with this errno value.
Outcome failed_dial(const wire::Endpoint& remote, int error);

/// A handshake on a non-blocking socket.
class Connection {
 public:
  enum class State : std::uint8_t { open, finished, refused, hung_up, garbled, busy };

  Connection(os::Descriptor socket, const wire::Endpoint& remote, Handshake handshake);
  /// The first handshake is with a relay, and this one follows if that accepts.
  void continue_with(Handshake handshake) { next_handshake_ = std::move(handshake); }

  /// Moves as many bytes as the socket allows.
  void advance();
  /// Before hanging up on a caller, which would otherwise blame its secret.
  void say_busy();

  [[nodiscard]] pollfd interest() const;
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] wire::Endpoint local() const;
  [[nodiscard]] const wire::Endpoint& remote() const { return remote_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Handshake::Stage stage() const { return handshake_.stage(); }
  [[nodiscard]] Clock::time_point opened_at() const { return opened_at_; }
  [[nodiscard]] Clock::time_point advanced_at() const { return advanced_at_; }

  /// Call it last. A connection that is still open counts as timed out.
  Outcome conclude();

 private:
  bool transfer();

  os::Descriptor socket_;
  wire::Endpoint remote_;
  Handshake handshake_;
  std::optional<Handshake> next_handshake_;
  State state_ = State::open;
  int error_ = 0;
  Clock::time_point opened_at_ = Clock::now();
  Clock::time_point advanced_at_{};
};

}  // namespace landfall::bootstrap
