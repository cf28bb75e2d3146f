#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/hosts.hpp"
#include "landfall/options.hpp"
#include "membership/lifelines.hpp"
#include "membership/request.hpp"

namespace landfall::membership {

/// As the last of a keeper's addresses, it lets the job start although none of the others answers.
inline constexpr std::string_view or_no_keeper = ",none";

/// What ranks and their keeper sign their calls with.
wire::Secret secret_of(const Options& options);

/// In a job folder, the keeper's addresses.
inline constexpr const char* keeper_file = "keeper";

/// Makes blocking calls to a job's keeper.
class KeeperLine {
 public:
  /// A call is given up as soon as `is_unwanted` says so.
  KeeperLine(
      const Options& options, const wire::Secret& secret,
      std::function<bool()> is_unwanted = [] { return false; });

  /// Throws `KeeperUnreachable` if no keeper answers. `relays` are ranks that may put the call
  /// through, if it does not connect.
  wire::Letter call(wire::Letter letter, std::vector<wire::Member> relays = {});
  /// The same, but it throws `KeeperRestarted` if the answer comes from another keeper than before.
  wire::Letter ask(Request request, std::uint64_t index, std::string report = {});
  /// Where the keeper last answered a direct call. All zeros if it has not.
  [[nodiscard]] const wire::Endpoint& answered_at() const { return answered_at_; }

 private:
  [[nodiscard]] std::vector<HostSlot> places() const;
  bootstrap::Endpoints resolve();

  std::string addresses_;
  std::string job_dir_;  ///< If it is set, the folder has the addresses.
  std::function<bool()> is_unwanted_;
  bootstrap::Resolver resolver_;
  bootstrap::RpcLoop rpc_;
  Clock::duration timeout_;
  wire::Endpoint answered_at_{};
  Lifeline lifeline_;
  std::uint64_t keepers_life_ = 0;
};

}  // namespace landfall::membership
