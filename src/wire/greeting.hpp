#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>

#include "wire/frame.hpp"
#include "wire/layout.hpp"
#include "wire/member.hpp"

// Every connection opens alike. The dialler knocks, the acceptor sends a Challenge, the dialler a
// Greeting signed over the challenge's nonce, and the acceptor one signed over the dialler's.
namespace landfall::wire {

inline constexpr std::uint32_t version = 9;

using Nonce = std::array<std::uint8_t, 16>;

Nonce random_nonce();

struct Secret {
  std::array<std::uint8_t, 32> key{};
  std::array<std::uint8_t, 16> job{};  ///< Tells apart the jobs that share a key.
  std::uint64_t stage = 0;             ///< Tells apart those that share an id too. It is a hash.
  Run run{};                           ///< Once set, processes of another run are strangers.
  /// Hashes of the ids by which an observer may name the job. The first is what it sends itself.
  std::array<std::uint64_t, 2> names{};

  bool operator==(const Secret&) const = default;
};

/// The same in every version, so that a mismatch can be explained.
struct Challenge {
  std::array<char, 8> magic{};
  Nonce nonce{};
  std::uint32_t version = 0;
  std::uint32_t checksum = 0;
};

Challenge make_challenge(const Nonce& nonce);
/// Why a dialler cannot go on. Empty if it came unharmed from Landfall of this version.
std::string fault_in(const Challenge& challenge);
/// Says "short of sockets: call again", in place of a challenge or an answer.
inline Challenge busy_signal() { return make_challenge({}); }

enum class Purpose : std::uint8_t {
  control,  ///< Carries a session's frames.
  bulk,     ///< Carries grants from the dialler, and chunks back.
  join,     ///< A running node answers `running`, and a report of every Member.
  fence,    ///< Its report lists the log's vacancies, and the answer's lists `Standing`s.
  health,   ///< Carries heartbeats and news, whatever the state of the session.
  log,      ///< Opens a line to the job's keeper. See membership/messages.hpp.
  // These concern routes.
  trial,      ///< Tests a route. `session` is its `Route::Kind`, plus the rank of any relay.
  call_back,  ///< The acceptor asked for it, for its dial `session`. The two then swap roles.
  relay,      ///< The acceptor is to dial rank `session`, and pass on all that follows.
  // These come from observers, who need the key. `target_life` names the job, or is 0 for any.
  status,  ///< `accepted` brings a report in JSON.
  roster,  ///< Answered as `join` is.
  /// From a member again: a question about copies of a checkpoint, whose number is `session`.
  handover,
  urgent,  ///< Carries the dialler's copies of urgent messages, for the session `session`.
};

constexpr bool is_about_routes(Purpose purpose) {
  return purpose >= Purpose::trial && purpose <= Purpose::relay;
}

/// The dialler's first byte. It proves nothing, and only says which part is to take the call.
constexpr std::byte knock_for(Purpose purpose) {
  if (is_about_routes(purpose)) return std::byte{0xA5};
  return purpose == Purpose::health ? std::byte{0xC7} : std::byte{0xF8};
}
constexpr bool is_knock(std::byte byte) {
  return byte == knock_for(Purpose::health) || byte == knock_for(Purpose::control) ||
         byte == knock_for(Purpose::trial);
}

enum class Verdict : std::uint8_t {
  accepted,
  joining,     ///< The acceptor is still inside `join`.
  running,     ///< The job has started already.
  busy,        ///< Short of sockets: try again.
  crossed,     ///< The acceptor's own dial wins.
  not_yet,     ///< The acceptor's application has not readmitted the dialler.
  lost,        ///< The dialler's session is over. `session` is the last one that is.
  left,        ///< The acceptor is closing.
  replaced,    ///< The acceptor knows that the dialler has been replaced or retired.
  wrong_peer,  ///< The acceptor is not the process that the dialler meant.
  unattended,  ///< Like `not_yet`, but its application has no handler to hear of the dialler.
};

/// What else a fence asks for, in `is_retry`. In the answer, that field says whether the process
/// has met a keeper.
enum class FenceRequest : std::uint8_t {
  nothing,
  call_back,
  introduction,  ///< Every rank has acknowledged the sender, which now holds its rank.
  abort,         ///< The job is over. The acceptor exits, with the status in `session`.
  question,      ///< The sender wants only the answer, and ends no process of its own rank.
};

/// The `session` of a replacement's fence, which asks for how long old processes may have a lease.
struct Doubt {
  std::uint32_t bound = 0;  ///< It concerns those of the sender's rank before this generation.
  /// They have had none from a keeper lately, and are too few to have one without those who answer.
  std::uint32_t have_only_the_ranks = 0;
};

/// For `bulk`, `is_retry` says in these units how long the last connection was silent.
inline constexpr std::chrono::milliseconds retry_unit{100};

struct Greeting {
  Member sender{};
  std::uint64_t target_life = 0;  ///< For `control`, `bulk` and `health`.
  std::uint64_t session = 0;
  std::uint64_t stage = 0;  ///< That of the sender's `Secret`. `sign` sets it.
  Rank target_rank = 0;
  Rank job_size = 0;
  /// For `health`: 0 if the acceptor's endpoint was dialled, or else which other one, from 1.
  /// For `relay`: how many more relays the acceptor may go through.
  std::uint32_t address = 0;
  std::uint32_t report_bytes = 0;  ///< In an answer: the length of what follows it.
  std::uint32_t report_checksum = 0;
  Purpose purpose = Purpose::control;
  Verdict verdict = Verdict::accepted;  ///< In an answer.
  std::uint8_t is_answer = 0;           ///< Keeps a greeting from being played back as its answer.
  std::uint8_t is_retry = 0;            ///< The dialler's last connection of this kind has failed.
  Nonce nonce{};
  std::array<std::uint8_t, 32> signature{};
};

/// Asks `relay` to put the caller through to the rank that `greeting` is for.
inline Greeting passage_for(const Greeting& greeting, const Member& relay) {
  return {.sender = greeting.sender,
          .target_life = relay.life,
          .session = greeting.target_rank,
          .target_rank = relay.rank,
          .job_size = greeting.job_size,
          .purpose = Purpose::relay,
          .is_retry = std::uint8_t{greeting.purpose == Purpose::trial}};
}

/// To a relay, the keeper is the rank after the last.
inline bool asks_for_keeper(const Greeting& greeting) {
  return greeting.purpose == Purpose::relay && greeting.session == greeting.job_size;
}

/// In the answer to a fence: a rank that the acceptor knows to have changed or closed.
struct Standing {
  Member member{};
  std::uint64_t has_left = 0;
};

/// Of the first frame that follows a greeting with this nonce.
inline Position first_position(const Nonce& nonce) { return load<Position>(bytes_of(nonce)); }

void sign(Greeting& greeting, const Secret& secret, const Nonce& their_nonce);
bool is_signed(const Greeting& greeting, const Secret& secret, const Nonce& my_nonce);

static_assert(Packed<Challenge> && sizeof(Challenge) == 32);
static_assert(Packed<Standing> && sizeof(Standing) == 72);
static_assert(Packed<Greeting> && sizeof(Greeting) == 160);

}  // namespace landfall::wire
