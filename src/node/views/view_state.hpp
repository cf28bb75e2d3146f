#pragma once

#include "landfall/view.hpp"
#include "membership/job.hpp"

namespace landfall::detail {

/// What the copies of a `View` share.
struct ViewState {
  ViewState(std::shared_ptr<Core> its_core, const membership::ViewStart& start);

  std::shared_ptr<Core> core;
  std::uint64_t number;
  membership::Roster places;
  std::vector<Rank> members;
  std::optional<Commit> committed;
  Collectives collectives;
};

}  // namespace landfall::detail
