#pragma once

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Tags of channel 0 that are always served.
inline constexpr Tag plan_tag = 100;
inline constexpr Tag subscribed_tag = 101;
inline constexpr Tag any_source_tag = 102;
inline constexpr Tag first_offered_tag = Tag{1} << 63;

constexpr bool is_service(Tag tag) {
  return tag == subscribed_tag || tag == any_source_tag || tag >= first_offered_tag;
}

}  // namespace landfall::chaos
