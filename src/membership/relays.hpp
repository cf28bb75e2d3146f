#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "wire/member.hpp"

namespace landfall::membership {

/// Ranks that may put a call to the keeper through, if it does not connect.
struct Relays {
  Rank job_size = 0;
  std::vector<wire::Member> members{};

  /// A few of those that `find` knows, on other hosts than `self`. They vary from call to call, so
  /// that one which works is found.
  static Relays choose(const wire::Member& self, Rank job_size,
                       absl::FunctionRef<std::optional<wire::Member>(Rank)> find);
};

}  // namespace landfall::membership
