#include "launch/pool/spares.hpp"

#include <algorithm>

namespace landfall::launch {
namespace {

constexpr std::string_view page_of_host = "absence of ";
constexpr std::chrono::seconds shortest_pause_between_tries{5};
constexpr std::chrono::minutes longest_pause_between_tries{5};

}  // namespace

std::vector<Berth> berths_for(std::span<const HostSlot> slots,
                              absl::FunctionRef<Place(const HostSlot&)> place_for) {
  std::vector<bootstrap::PortTurn> turns = bootstrap::port_turns(slots);
  std::vector<Berth> berths;
  for (const HostSlot& slot : slots)
    berths.push_back({slot, place_for(slot), std::move(turns[berths.size()])});
  return berths;
}

void Spares::Absence::note_try(Calendar::time_point now) {
  const Calendar::duration tried_for = is_asked_for ? Calendar::duration{} : now - first_try;
  next_try = now + std::clamp<Calendar::duration>(tried_for / 20, shortest_pause_between_tries,
                                                  longest_pause_between_tries);
}

void Spares::remember(Notebook& notebook) const {
  notebook.put("spares", ready_);
  std::map<std::string, Page> pages;
  for (const auto& [host, losses] : losses_) pages[host].losses = losses;
  for (const auto& [host, absence] : absences_) pages[host].absence = absence;
  for (const auto& [host, page] : pages) notebook.put(std::string(page_of_host) + host, page);
}

void Spares::recall(const Notebook& kept) {
  kept.get("spares", ready_);
  for (const auto& [name, text] : kept.pages) {
    Page page;
    if (!name.starts_with(page_of_host) || !kept.get(name, page)) continue;
    const std::string host = name.substr(page_of_host.size());
    losses_[host] = page.losses;
    if (page.absence) absences_[host] = std::move(*page.absence);
  }
}

void Spares::for_each(absl::FunctionRef<void(const Berth&)> visit) const {
  std::ranges::for_each(ready_, visit);
  for (const auto& [host, absence] : absences_) std::ranges::for_each(absence.berths, visit);
}

std::optional<Berth> Spares::take(absl::FunctionRef<bool(const Berth&)> is_fit) {
  const auto found = std::ranges::find_if(ready_, is_fit);
  if (found == ready_.end()) return std::nullopt;
  Berth berth = std::move(*found);
  ready_.erase(found);
  return berth;
}

void Spares::put(const Berth& berth) {
  const auto absence = absences_.find(berth.slot.host);
  const bool is_away = absence != absences_.end() && absence->second.is_whole;
  (is_away ? absence->second.berths : ready_).push_back(berth);
}

Spares::Absence& Spares::set_aside(const std::string& host) {
  Absence& absence = absences_[host];
  absence.is_whole = true;
  absence.is_slow = absence.is_asked_for = false;
  absence.until = Calendar::time_point::max();
  const auto is_there = [&](const Berth& berth) { return berth.slot.host == host; };
  std::ranges::copy_if(ready_, std::back_inserter(absence.berths), is_there);
  std::erase_if(ready_, is_there);
  return absence;
}

Spares::Absence& Spares::note_loss(const std::string& host, Calendar::time_point now) {
  if (Absence& known = absences_[host]; known.is_whole) return known;
  Losses& losses = losses_[host];
  if (now >= losses.forgotten_at) losses.count = 0;
  const auto pause = std::min<Calendar::duration>(
      first_pause * (1 << std::min<std::uint32_t>(losses.count++, 16)), longest_pause);
  losses.forgotten_at = now + pause + longest_pause;
  Absence& absence = set_aside(host);
  absence.until = absence.first_try = now + pause;
  return absence;
}

void Spares::bring_back(const std::string& host) {
  losses_.try_emplace(host);  // So that its page says so.
  if (auto absence = absences_.extract(host))
    std::ranges::move(absence.mapped().berths, std::back_inserter(ready_));
}

void Spares::set_aside_as_slow(const std::string& host, Calendar::time_point until) {
  if (absences_[host].is_whole) return;
  Absence& absence = set_aside(host);
  absence.until = absence.first_try = until;
  absence.is_slow = true;
}

bool Spares::bring_back_if_slow(const std::optional<std::string>& host) {
  std::vector<std::string> slow;
  for (const auto& [name, absence] : absences_) {
    if (absence.is_slow && host.value_or(name) == name) slow.push_back(name);
  }
  for (const std::string& name : slow) bring_back(name);
  return !slow.empty();
}

}  // namespace landfall::launch
