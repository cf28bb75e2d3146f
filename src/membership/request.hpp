#pragma once

#include <cstdint>

#include "wire/handshake.hpp"

namespace landfall::membership {

/// What a call to the keeper asks for. It travels in the greeting's `is_retry`, and an index into
/// the log in its `session`.
enum class Request : std::uint8_t {
  read,          ///< The answer's report has entries from that index on.
  offer,         ///< The caller's report is an entry for that index.
  report,        ///< A read by a rank, which brings a `ViewReport`.
  wait,          ///< A read by a spare.
  restore,       ///< A rank brings the entries from that index on, which a restarted keeper lacks.
  stay,          ///< The connection becomes a hotline.
  notice,        ///< From the keeper, on a hotline: there is news. See `Desk::notice`.
  declare_dead,  ///< The operator states that the processes in the report are dead.
  inquire,       ///< The answer gives the `Backing` of the sender's job.
  withdraw,      ///< The processes in the report have given up their `join`, and never pledged.
  excuse,        ///< The operator states that they are dead, and got no further than the log.
  /// The answer has a `Standing` for each process whose end the keeper has witnessed, and for each
  /// that it has heard within so many milliseconds as `session` says.
  census,
};

/// The answer to a read, a wait or an inquiry gives the keeper's *following* in `is_retry`: this if
/// it is sure and hears an anchor, and otherwise the number of ranks that it hears, up to one less.
inline constexpr std::uint8_t full_following = 255;

/// `proof` is the keeper's identity in an offer. Otherwise it is the digest of the sender's log up
/// to `index`.
inline wire::Letter make_request(Request request, std::uint64_t index, std::uint64_t proof = 0,
                                 std::string report = {}) {
  return {{.target_life = proof,
           .session = index,
           .purpose = wire::Purpose::log,
           .is_retry = static_cast<std::uint8_t>(request)},
          std::move(report)};
}

}  // namespace landfall::membership
