#include "launch/output/deputies.hpp"

#include <algorithm>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto time_for_a_piece_of_backlog = 250ms;
constexpr std::uint64_t least_bytes_in_a_piece = 64 << 10;
constexpr auto time_for_an_errand = 5s;
/// A disk that has not answered by then counts as one that cannot write.
constexpr auto time_for_a_hung_disk = 30s;

}  // namespace

bool Deputies::Deputy::is_prompt() const {
  return is_heard && !has_failed && busy_for <= time_for_an_errand;
}

bool Deputies::Deputy::is_hopeless() const { return has_failed || busy_for > time_for_a_hung_disk; }

void Deputies::Deputy::end_errand() {
  if (std::exchange(carries_backlog, false)) {
    backlog_bytes = std::clamp(
        busy_for > time_for_a_piece_of_backlog ? backlog_bytes / 2 : backlog_bytes * 5 / 4,
        least_bytes_in_a_piece, most_bytes_in_a_piece);
  }
  busy_for.reset();
  is_fetching = false;
}

/// They are the first that would take over. Any other stays until those have all.
void Deputies::choose(std::vector<Place> heard) {
  std::erase_if(heard, [this](Place place) { return going.contains(place); });
  std::ranges::sort(heard, comes_before);
  heard.resize(std::min(heard.size(), usual_count));
  for (const Place place : heard) all[place].is_heard = true;
  const auto has_all = [this](Place place) { return is_whole(all.at(place)); };
  if (!has_all_here() || !std::ranges::all_of(heard, has_all)) return;
  std::erase_if(all, [&](const auto& each) {
    return each.first != own_ && each.second.is_heard && !each.second.busy_for &&
           !going.contains(each.first) && std::ranges::count(heard, each.first) == 0;
  });
}

std::optional<OutputFile> Deputies::wanted_from(const Deputy& deputy) const {
  for (const auto& [file, size] : deputy.sizes) {
    if (can_fetch && file.term < term_ && size > size_in(own_sizes, file)) return file;
  }
  return std::nullopt;
}

std::optional<Deputies::Errand> Deputies::next_errand(Deputy& deputy) const {
  std::optional<Errand> backlog;
  std::optional<Errand> news;
  const auto fetches = [](const auto& each) {
    return each.second.is_fetching && each.second.is_prompt();
  };
  if (const auto file = wanted_from(deputy); file && std::ranges::none_of(all, fetches))
    backlog = {true, *file, size_in(own_sizes, *file),
               size_in(deputy.sizes, *file) - size_in(own_sizes, *file)};
  for (const auto& [file, size] : own_sizes) {
    const std::uint64_t has = size_in(deputy.sizes, file);
    if (has >= size) continue;
    // Of this term's two, the one that is nearer its end, or steady output would starve the errors.
    if (file.term == term_ && (!news || size - has < news->bytes))
      news = {false, file, has, size - has};
    if (file.term != term_ && !backlog) backlog = {false, file, has, size - has};
  }
  const bool takes_backlog = backlog && (!news || deputy.is_backlogs_turn);
  deputy.is_backlogs_turn = !takes_backlog;
  std::optional<Errand> errand = takes_backlog ? backlog : news;
  deputy.carries_backlog = errand && (takes_backlog || !is_in_step(deputy));
  if (errand) {
    errand->bytes = std::min(errand->bytes,
                             deputy.carries_backlog ? deputy.backlog_bytes : most_bytes_in_a_piece);
  }
  return errand;
}

/// One that lacks a piece at most counts too, or it would never catch up with steady output.
bool Deputies::is_in_step(const Deputy& deputy) const {
  return deputy.is_prompt() && std::ranges::all_of(confirmed_, [&](const auto& each) {
           return size_in(deputy.sizes, each.first) + most_bytes_in_a_piece >= each.second;
         });
}

void Deputies::advance(bool is_hurried) {
  OutputSizes least;
  for (const auto& [file, size] : confirmed_) least[file] = size_in(own_sizes, file);
  bool has_another = false;
  bool may_get_another = false;
  for (const auto& [place, deputy] : all) {
    if (place == own_ || dismissed.contains(place)) continue;
    may_get_another |= !deputy.is_hopeless();
    if (!is_in_step(deputy)) continue;
    has_another = true;
    for (auto& [file, size] : least) size = std::min(size, size_in(deputy.sizes, file));
  }
  if (!has_another && may_get_another && !is_hurried) return;
  for (auto& [file, size] : confirmed_) size = std::max(size, least[file]);
}

bool Deputies::have_all_failed() const {
  return all.size() > all.count(own_) && std::ranges::all_of(all, [this](const auto& each) {
           return each.first == own_ || each.second.is_hopeless();
         });
}

bool Deputies::has_all_here() const {
  return std::ranges::all_of(all, [this](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_prompt() || (deputy.is_surveyed && !wanted_from(deputy));
  });
}

bool Deputies::is_whole(const Deputy& deputy) const {
  return deputy.is_surveyed && !deputy.has_failed &&
         std::ranges::all_of(own_sizes, [&](const auto& each) {
           const auto& [file, size] = each;
           return size_in(deputy.sizes, file) >=
                  (file.term == term_ ? std::min(size, size_in(confirmed_, file)) : size);
         });
}

bool Deputies::are_level() const {
  return has_all_here() && std::ranges::all_of(all, [this](const auto& each) {
           return !each.second.is_prompt() || is_whole(each.second);
         });
}

bool Deputies::stays_safe() const {
  if (!has_all_here() || earlier() == Earlier::sought) return false;
  std::size_t whole = going.contains(own_) ? 0 : 1;
  bool is_one_behind = false;
  for (const auto& [place, deputy] : all) {
    if (place == own_ || going.contains(place) || !deputy.is_prompt()) continue;
    whole += is_whole(deputy) ? 1 : 0;
    is_one_behind |= !is_whole(deputy);
  }
  return whole >= (is_one_behind ? 2U : 1U);
}

bool Deputies::may_one_stay() const {
  return !going.contains(own_) || std::ranges::any_of(all, [this](const auto& each) {
    return !going.contains(each.first) && !each.second.is_hopeless();
  });
}

Deputies::Earlier Deputies::earlier() const {
  const OutputSizes wanted(note_.confirmed.begin(), note_.confirmed.lower_bound({term_, 0}));
  if (covers(own_sizes, wanted)) return Earlier::found;
  const auto may_have_more = [this](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_hopeless() && (!deputy.is_surveyed || wanted_from(deputy));
  };
  return std::ranges::any_of(all, may_have_more) ? Earlier::sought : Earlier::lost;
}

void Deputies::update_note() {
  for (const auto& [file, size] : confirmed_) note_.confirmed[file] = size;
  // A holder that is away may yet come back with what is missing.
  if (earlier() == Earlier::found) note_.holders = {};
  note_.holders.insert(own_);
  for (const auto& [place, deputy] : all) note_.holders.insert(place);
}

}  // namespace landfall::launch
