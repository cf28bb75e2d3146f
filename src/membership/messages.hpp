#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "wire/greeting.hpp"
#include "wire/view_report.hpp"

// All that travels on a line to the keeper, in the form of wire/codec.hpp. Entries are in the
// log's own format. A message's place in `Request` or `Reply` is its number on the wire.
namespace landfall::membership {

/// A keeper's *following* is this if it is sure and hears a majority. Otherwise its upper half
/// counts the holders that it has seen end, which no other keeper can do without, and its lower
/// half those that it hears.
inline constexpr std::uint64_t full_following = UINT64_MAX;

/// How far the ranks of a job stand behind its log.
struct Backing {
  /// No keeper can take over without so many of the job's changes of holders.
  std::uint64_t changes = UINT64_MAX;
  std::vector<wire::Member> unheard{};  ///< The processes whose word the keeper lacks.
  std::uint64_t dead_holders = 0;       ///< How many it can do without.
  std::uint64_t following = 0;
  /// No keeper has given a lease that still lasts to a process which the log has ousted.
  bool are_the_ousted_silent = false;

  static auto fields(auto& m) {
    return std::tie(m.changes, m.unheard, m.dead_holders, m.following, m.are_the_ousted_silent);
  }
};

/// The report in the keeper's half of the handshake.
struct Welcome {
  bool is_lasting = false;  ///< Otherwise it is short of descriptors, and takes only one request.
  bool wants_a_lifeline = false;
  bool may_have_a_successor = false;

  static auto fields(auto& m) {
    return std::tie(m.is_lasting, m.wants_a_lifeline, m.may_have_a_successor);
  }
};

namespace reply {

struct Entries {
  std::string entries{};
  std::uint64_t following = 0;
  bool are_all = false;  ///< The log had no more just then.

  static auto fields(auto& m) { return std::tie(m.entries, m.following, m.are_all); }
};

struct Receipt {
  bool is_refused = false;

  static auto fields(auto& m) { return std::tie(m.is_refused); }
};

/// To a rank whose copy is a beginning of the keeper's.
struct Update {
  std::uint64_t keeper = 0;  ///< Its identity.
  wire::KeepersWord word{};
  std::uint64_t ended_view = 0;  ///< The newest view, if that is over.
  /// How long ago a majority was last known to follow the keeper. Only a pledged holder is told.
  std::optional<std::uint32_t> age_of_majority_ms{};
  std::uint64_t following = 0;
  std::string entries{};    ///< The next that the rank lacks.
  wire::RankSet joiners{};  ///< The replacements that it hears from inside `join`.

  static auto fields(auto& m) {
    return std::tie(m.keeper, m.word, m.ended_view, m.age_of_majority_ms, m.following, m.entries,
                    m.joiners);
  }
};

/// To any other rank, with the keeper's own copy of that job.
struct Mismatch {
  std::uint64_t keeper = 0;
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  wire::KeepersWord word{};

  static auto fields(auto& m) { return std::tie(m.keeper, m.length, m.digest, m.word); }
};

struct Standings {
  std::vector<wire::Standing> standings{};

  static auto fields(auto& m) { return std::tie(m.standings); }
};

/// The holders that have acknowledged all that a replacement has read of the log.
struct Roll {
  wire::RankSet running{};
  // Those of them that say so in their `Acknowledgement`.
  wire::RankSet past_all_leases{};
  wire::RankSet past_silent_leases{};
  wire::RankSet joining{};
  /// All that talk to the keeper, and so will soon be among those without a call.
  wire::RankSet expected{};
  std::uint64_t revoked_channels = 0;

  static auto fields(auto& m) {
    return std::tie(m.running, m.past_all_leases, m.past_silent_leases, m.joining, m.expected,
                    m.revoked_channels);
  }
};

/// To any request, if the keeper cannot use its log.
struct Failure {
  std::string cause{};

  static auto fields(auto& m) { return std::tie(m.cause); }
};

/// It comes unasked to ranks and spares, once between two requests at most.
struct News {
  static auto fields(auto&) { return std::tie(); }
};

}  // namespace reply

using Reply = std::variant<reply::Entries, reply::Receipt, reply::Update, reply::Mismatch, Backing,
                           reply::Standings, reply::Failure, reply::News, reply::Roll>;

namespace request {

struct Read {
  using Answer = reply::Entries;
  std::uint64_t from = 0;
  bool is_spare = false;

  static auto fields(auto& m) { return std::tie(m.from, m.is_spare); }
};

/// It is not refused if that index has an entry afterwards, whosever that is.
struct Offer {
  using Answer = reply::Receipt;
  std::uint64_t keeper = 0;  ///< On whose log the entry was decided.
  std::uint64_t index = 0;
  std::string entry{};

  static auto fields(auto& m) { return std::tie(m.keeper, m.index, m.entry); }
};

/// The answer is an `Update` or a `Mismatch`.
struct Report {
  wire::Member sender{};
  std::uint64_t length = 0;  ///< Of the sender's copy of its job's entries.
  std::uint64_t digest = 0;
  wire::ViewReport report{};

  static auto fields(auto& m) { return std::tie(m.sender, m.length, m.digest, m.report); }
};

/// A rank brings entries that follow on from the keeper's. With none, it asks for its turn.
struct Restore {
  using Answer = reply::Receipt;
  wire::Run run{};
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  std::string entries{};

  static auto fields(auto& m) { return std::tie(m.run, m.length, m.digest, m.entries); }
};

struct Inquire {
  using Answer = Backing;
  wire::Run run{};

  static auto fields(auto& m) { return std::tie(m.run); }
};

struct Ends {
  using Answer = reply::Receipt;
  enum class Kind : std::uint8_t {
    dead,       ///< The operator states that they are dead.
    excused,    ///< And that they got no further than the log.
    withdrawn,  ///< They have given up their `join`, or have ended their sessions as planned.
  };

  Kind kind = Kind::dead;
  std::vector<wire::Member> processes{};

  static auto fields(auto& m) { return std::tie(m.kind, m.processes); }
};

/// Asks for each process whose end the keeper has witnessed, and each that it has heard so lately.
struct Census {
  using Answer = reply::Standings;
  wire::Run run{};
  std::uint32_t lately_ms = 0;

  static auto fields(auto& m) { return std::tie(m.run, m.lately_ms); }
};

/// From a replacement that is in the log. It is also that process's own acknowledgement.
struct Roll {
  using Answer = reply::Roll;
  wire::Member sender{};
  // Of its copy of its job's entries.
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  std::uint64_t changes = 0;

  static auto fields(auto& m) { return std::tie(m.sender, m.length, m.digest, m.changes); }
};

/// Makes the line that process's lifeline. It has no answer.
struct Vigil {
  wire::Member process{};
  bool is_farewell = false;  ///< The process is closing, so the line's end is no crash.

  static auto fields(auto& m) { return std::tie(m.process, m.is_farewell); }
};

}  // namespace request

using Request =
    std::variant<request::Read, request::Offer, request::Report, request::Restore, request::Inquire,
                 request::Ends, request::Census, request::Vigil, request::Roll>;

}  // namespace landfall::membership
