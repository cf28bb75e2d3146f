#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/hosts.hpp"

namespace landfall::membership {

/// What a call to the keeper asks for. It travels in the greeting's `is_retry`, and an index into
/// the log in its `session`.
enum class Request : std::uint8_t {
  read,   ///< The answer's report has entries from that index on.
  offer,  ///< The caller's report is an entry for that index.
};

/// As the last of a keeper's addresses, it lets the job start although none of the others answers.
inline constexpr std::string_view or_no_keeper = ",none";

/// What ranks and their keeper sign their calls with.
wire::Secret secret_of(const Options& options);

/// Makes blocking calls to one keeper.
class KeeperLine {
 public:
  explicit KeeperLine(const Options& options);

  /// Throws `KeeperUnreachable` if no answer comes. Throws `Exception` if one comes from another
  /// keeper than before, whose log is another log.
  wire::Letter ask(Request request, std::uint64_t index, std::string report = {});

 private:
  bootstrap::Endpoints resolve();

  std::vector<HostSlot> places_;
  bootstrap::Resolver resolver_;
  bootstrap::RpcLoop rpc_;
  Clock::duration timeout_;
  std::uint64_t keepers_life_ = 0;
};

}  // namespace landfall::membership
