#include "bootstrap/hosts/racks.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/hosts/host_rows.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

/// Without what a typist or a spreadsheet may vary in one name.
std::string plainest(std::string_view rack) {
  std::string name = lower(rack);
  absl::RemoveExtraAsciiWhitespace(&name);
  const std::size_t point = name.find('.');
  if (!is_number(name) || name.find_first_not_of(".0", point) != std::string::npos) return name;
  name = name.substr(0, point);
  return name.substr(std::min(name.find_first_not_of('0'), name.size()));
}

/// Such as "-" or "?", which may mean none or "as above", and a formula's #N/A.
bool is_placeholder(std::string_view rack) {
  const auto names = [](char c) { return absl::ascii_isalnum(c) || !absl::ascii_isascii(c); };
  const bool is_error = rack.starts_with('#') && (!has_digit(rack) || rack.ends_with('!'));
  return is_error || lower(rack) == "n/a" || std::ranges::none_of(rack, names);
}

}  // namespace

std::size_t find_comment_on_rack(std::string_view cell) {
  for (std::size_t at = 0; (at = cell.find("# ", at)) != std::string_view::npos; ++at) {
    if (at == 0 || !is_number(trim(cell.substr(at + 1)))) return at;
  }
  return std::string_view::npos;
}

void RackCheck::add(const HostSlot& slot) {
  const std::string& rack = racks_.try_emplace(slot.host, slot.rack).first->second;
  if (!rack.empty() && !slot.rack.empty() && rack != slot.rack)
    refuse("{} is in two racks, {} and {}", slot.host, quote(rack), quote(slot.rack));
  // All earlier hosts agree in this, so one of them is at either end.
  for (const auto& [host, other] : {*racks_.begin(), *racks_.rbegin()}) {
    if (other.empty() == slot.rack.empty()) continue;
    refuse("{} has no rack, but {} has: name a rack on every line, or on none",
           other.empty() ? host : slot.host, other.empty() ? slot.host : host);
  }
  if (!slot.rack.empty()) add_name(slot.rack);
}

void RackCheck::add_name(const std::string& rack) {
  if (is_placeholder(rack)) refuse("{} is not a rack's name", quote(rack));
  const auto refuse_twin = [&](const std::map<std::string, std::string>& names,
                               const std::string& key) {
    const auto twin = names.find(key);
    if (twin == names.end() || twin->second == rack) return;
    refuse("{} and {} may be one rack or two: spell one rack in one way", quote(twin->second),
           quote(rack));
  };
  const std::string name = plainest(rack);
  refuse_twin(spellings_, name);
  refuse_twin(stems_, name);
  spellings_.emplace(name, rack);
  if (const std::size_t hash = rack.find('#'); hash != std::string::npos && hash > 0) {
    const std::string stem = plainest(rack.substr(0, hash));
    refuse_twin(spellings_, stem);
    stems_.emplace(stem, rack);
  }
}

}  // namespace landfall::bootstrap
