#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Passes bytes between pairs of sockets, for two ranks that cannot reach each other. Each pair is
/// a *splice*.
///
/// It looks at none of the bytes and confirms none, so a relay that fails is only a broken
/// connection to its users. Each connection has its own splice, and each splice gets one read in a
/// turn, so records pass tiles here too.
class Relay {
 public:
  /// A splice holds at most this much in each direction, and reads no more until it has gone.
  static constexpr std::size_t buffer_bytes = 128 << 10;
  /// Its sockets' tokens start here.
  static constexpr Token first_token = Token{1} << 61;

  /// The ranks at the two ends, lower first.
  using Pair = std::pair<Rank, Rank>;

  Relay(const Config& config, const AwakeClock& clock) : config_(config), clock_(clock) {}

  /// `callee` may still be connecting. Neither may be watched yet.
  void splice(Pair pair, std::unique_ptr<Socket> caller, std::unique_ptr<Socket> callee);
  [[nodiscard]] bool carries(Pair pair) const;
  /// Frees the sockets of a splice that is idle or has had its turn. False if there is none.
  bool end_a_turn();
  [[nodiscard]] bool can_end_a_turn() const { return first_to_give_way().has_value(); }
  /// False if the token is not one of its own.
  bool handle_socket(Token token, bool readable);
  /// Ends the splices that cannot connect, or whose users have gone without a word.
  void handle_tick();
  void clear() { splices_.clear(); }

  [[nodiscard]] std::size_t sockets() const { return 2 * splices_.size(); }

 private:
  struct End {
    std::unique_ptr<Socket> socket;
    Token token;
    std::vector<std::byte> unwritten{};
    bool awaits_readable = false;
    bool awaits_writable = false;
  };

  struct Splice {
    std::array<End, 2> ends;
    Time moved_at;
    Pair pair;
    Time began = moved_at;
  };

  [[nodiscard]] std::optional<Token> first_to_give_way() const;
  static std::size_t write(End& end, std::span<const std::byte> bytes);
  static bool has_given_up(const End& caller);
  static void watch(End& end, const End& other);

  const Config& config_;
  const AwakeClock& clock_;
  std::map<Token, Splice>
      splices_;  ///< By the caller's token, which is even. The callee's follows.
  Token next_token_ = first_token;
  std::vector<std::byte> buffer_;  ///< Made on first use, since most ranks never relay.
};

}  // namespace landfall::protocol
