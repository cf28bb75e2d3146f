#include "bootstrap/directory/berths.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "bootstrap/environment.hpp"
#include "landfall/error.hpp"

namespace landfall::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds look_period{50};

}  // namespace

std::optional<std::uint16_t> PortTurn::port_in(NumberRange range) const {
  std::uint64_t port = std::uint64_t{range.first} + earlier;
  for (const std::uint16_t taken : listed) port += range.first <= taken && taken <= port ? 1 : 0;
  return port <= range.last ? std::optional<std::uint16_t>(port) : std::nullopt;
}

std::vector<PortTurn> port_turns(std::span<const HostSlot> slots) {
  std::map<std::string_view, PortTurn> next;
  for (const HostSlot& slot : slots) {
    if (slot.port != 0) next[slot.host].listed.push_back(slot.port);
  }
  for (auto& [host, turn] : next) std::ranges::sort(turn.listed);
  std::vector<PortTurn> turns;
  for (const HostSlot& slot : slots) {
    turns.push_back(slot.port == 0 ? next[slot.host] : PortTurn{});
    if (slot.port == 0) ++next[slot.host].earlier;
  }
  return turns;
}

std::string BerthOfRank::line() const {
  return fmt::format("{} {} {} {} {} {}", rank, slot.host, slot.port, turn.earlier,
                     fmt::join(turn.listed, ","), absl::Base64Escape(slot.rack));
}

std::optional<BerthOfRank> BerthOfRank::parse(std::string_view line) {
  std::vector<std::string_view> words = split(line, ' ');
  words.resize(6);  // A wrapper may have dropped the spaces at its end.
  const auto rank = parse_number<Rank>(words[0]);
  const auto port = parse_number<std::uint16_t>(words[2]);
  const auto earlier = parse_number<std::uint32_t>(words[3]);
  if (!rank || !port || !earlier) return std::nullopt;
  BerthOfRank berth{*rank, {std::string(words[1]), *port}, {*earlier}};
  for (const std::string_view word : split(words[4], ',')) {
    if (const auto listed = parse_number<std::uint16_t>(word)) berth.turn.listed.push_back(*listed);
  }
  if (!absl::Base64Unescape(std::string(words[5]), &berth.slot.rack)) return std::nullopt;
  return berth;
}

Berths::Berths(const std::string& hosts_file) : path_(launchers_variable(berths_variable)) {
  if (fs::path(path_).parent_path() != fs::path(hosts_file).parent_path()) path_.clear();
  if (!path_.empty()) own_ = BerthOfRank::parse(launchers_variable(own_berth_variable));
}

std::vector<BerthOfRank> Berths::take_news() try {
  if (path_.empty() || Clock::now() < next_look_) return {};
  next_look_ = Clock::now() + look_period;
  std::string text = read_file(path_, "list of moved ranks");
  if (text == text_) return {};
  text_ = std::move(text);
  std::vector<BerthOfRank> berths;
  for (const std::string_view line : split(text_, '\n')) {
    if (auto berth = BerthOfRank::parse(line)) berths.push_back(std::move(*berth));
  }
  return berths;
} catch (const Exception&) {
  return {};  // A cleaner has taken it, and the agent puts it back.
}

}  // namespace landfall::bootstrap
