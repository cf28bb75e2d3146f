#include "chaos/views/checker.hpp"

#include <fmt/format.h>

#include <optional>

namespace landfall::chaos {
namespace {

using Kind = ViewNote::Kind;
/// The first account of each view, by its number.
using Views = std::map<std::uint64_t, ViewNote>;

/// Empty if the note is in order. Otherwise the rule, and what is wrong.
std::optional<std::pair<const char*, std::string>> fault_in(const ViewNote& note, Rank rank,
                                                            const Views& views) {
  if (note.kind == Kind::wrong_answer) return {{"right_bytes", "got a wrong block or sum"}};
  if (note.kind == Kind::began) {
    const ViewNote& first = views.at(note.view);
    if (!has(note.members, rank)) return {{"same_view", "is no member"}};
    if (note.members != first.members || note.generations != first.generations ||
        note.number != first.number)
      return {{"same_view", "has other members, or another commit, than others have"}};
  }
  for (auto later = views.upper_bound(note.view); later != views.end(); ++later) {
    const bool must_have_it = note.kind == Kind::committed || note.kind == Kind::began;
    if (must_have_it && later->second.number < note.number)
      return {{"commit_is_kept", fmt::format("had a commit that view {} lacks", later->first)}};
    if (note.kind == Kind::refused && later->second.number == note.number)
      return {{"commit_is_kept", fmt::format("was refused the commit of view {}", later->first)}};
  }
  return std::nullopt;
}

}  // namespace

void judge_views(std::span<const ViewRecord> records, Verdict& verdict) {
  Views views;
  for (const ViewRecord& record : records) {
    for (const ViewNote& note : record.notes) {
      if (note.kind == Kind::began) views.try_emplace(note.view, note);
    }
  }
  for (const ViewRecord& record : records) {
    std::uint64_t last_view = 0;
    for (const ViewNote& note : record.notes) {
      const auto blame = [&](const char* rule, const std::string& what) {
        verdict.breaches[rule].add(note.at_us,
                                   fmt::format("{} in view {} {}", record.name, note.view, what));
      };
      if (const auto fault = fault_in(note, record.rank, views)) blame(fault->first, fault->second);
      if (note.kind != Kind::began) continue;
      if (last_view != 0 && note.view != last_view + 1)
        blame("one_history", fmt::format("came from view {}", last_view));
      last_view = note.view;
    }
  }
}

}  // namespace landfall::chaos
