#pragma once

#include <cstdint>
#include <optional>

#include "landfall/view.hpp"
#include "wire/member.hpp"

namespace landfall::bootstrap {

/// What a resume inherits from the stages that it goes on with. All zeros in any other stage.
struct EarlierStages {
  wire::Run run{};          ///< Of the first.
  std::uint64_t views = 0;  ///< Of all together, since each stage counts from 1.
  std::optional<Commit> last_commit{};
};

}  // namespace landfall::bootstrap
