#include <array>

#include "landfall/error.hpp"

namespace landfall {
namespace {

struct Entry {
  std::string_view name;
  std::string_view meaning;
};

#define LANDFALL_ENTRY(name, meaning) Entry{#name, meaning},
constexpr std::array entries{LANDFALL_ERROR_CODES(LANDFALL_ENTRY)};
#undef LANDFALL_ENTRY

Entry entry_of(ErrorCode code) {
  const auto index = static_cast<std::size_t>(code);
  return index < entries.size() ? entries[index] : Entry{"unknown", "an unknown error"};
}

}  // namespace

std::string_view name_of(ErrorCode code) { return entry_of(code).name; }
std::string_view meaning_of(ErrorCode code) { return entry_of(code).meaning; }

}  // namespace landfall
