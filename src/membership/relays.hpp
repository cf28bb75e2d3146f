#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "landfall/options.hpp"
#include "wire/member.hpp"

namespace landfall::membership {

/// Ranks that may put a call to the keeper through, if it does not connect.
struct Relays {
  Rank job_size = 0;
  std::vector<wire::Member> members{};

  /// A few of those that `find` knows, one for each host but that of `self`. They vary from call to
  /// call, so that one which works is found.
  static Relays choose(const wire::Member& self, Rank job_size,
                       absl::FunctionRef<std::optional<wire::Member>(Rank)> find);
  /// A relay of which only these addresses are known. There must be one.
  static wire::Member listed_at(Rank rank, const std::vector<wire::Endpoint>& endpoints);
};

/// Finds relays for a process that has no roster, where the hosts file or the job folder lists the
/// ranks. There are none if it has neither.
class ListedRelays {
 public:
  explicit ListedRelays(const Options& job);

  /// Another few every couple of seconds. It waits only a moment for a folder or a name server.
  Relays operator()();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace landfall::membership
