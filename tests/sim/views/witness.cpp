#include "tests/sim/views/witness.hpp"

#include <algorithm>

namespace landfall::sim {
namespace {

std::pair<std::uint64_t, std::uint64_t> commit_of(const membership::ViewStart& view) {
  if (!view.checkpoint) return {};
  return {view.checkpoint->view, view.checkpoint->number};
}

}  // namespace

void Witness::note_view(const wire::Member& taker, const membership::ViewStart& view) {
  if (view.places[taker.rank].life != taker.life)
    verdict_.add("same_view", "rank {} got view {}, and is no member", taker.rank, view.number);
  const membership::ViewStart& first = views_.try_emplace(view.number, view).first->second;
  if (!std::ranges::equal(first.places, view.places, {}, &wire::Member::life,
                          &wire::Member::life) ||
      commit_of(first) != commit_of(view)) {
    verdict_.add("same_view", "rank {} got another view {} than others", taker.rank, view.number);
  }
  const auto is_behind = [](const wire::Member& earlier, const wire::Member& later) {
    return !earlier.supersedes(later);
  };
  for (const auto& [number, other] : views_) {
    const bool is_earlier = number < view.number;
    if (!std::ranges::equal((is_earlier ? other : view).places, (is_earlier ? view : other).places,
                            is_behind))
      verdict_.add("one_history", "views {} and {} disagree on who is gone", number, view.number);
  }
}

void Witness::note_message(const membership::ViewStart& taken, std::uint64_t view,
                           const Stamp& stamp) {
  if (stamp.view != view)
    verdict_.add("fresh_channels", "view {} got a message of view {}", view, stamp.view);
  if (view != 0 && view != taken.number)
    verdict_.add("old_view_is_done", "a receive of view {} outlasted it", view);
  if (taken.number != 0 && taken.places[stamp.sender.rank].supersedes(stamp.sender)) {
    verdict_.add("retired_is_unheard", "a member of view {} heard {}.{}", taken.number,
                 stamp.sender.rank, stamp.sender.generation);
  }
}

void Witness::note_commit(std::uint64_t view, std::uint64_t number, bool has_succeeded) {
  commits_[{view, number}] = has_succeeded;
}

void Witness::conclude() {
  for (const auto& [place, has_succeeded] : commits_) {
    for (const auto& [number, view] : views_) {
      if (has_succeeded && number > place.first && commit_of(view) < place)
        verdict_.add("commit_is_kept", "view {} lacks commit {}", number, place.second);
      if (!has_succeeded && commit_of(view) == place)
        verdict_.add("commit_is_kept", "view {} has the refused commit {}", number, place.second);
    }
  }
}

}  // namespace landfall::sim
