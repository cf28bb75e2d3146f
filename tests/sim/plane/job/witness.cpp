#include "tests/sim/plane/job/witness.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace landfall::sim::plane {
namespace {

constexpr Duration error_deadline = 10s;

Scheduler& world() { return Scheduler::instance(); }

bool is_member(const Witness::SeenView& view, Rank rank, std::uint32_t generation) {
  const auto found = view.generations.find(rank);
  return found != view.generations.end() && found->second == generation;
}

}  // namespace

Witness::Place Witness::place_of(const std::optional<Commit>& commit) {
  return commit ? Place(std::stoull(commit->note), commit->number) : Place();
}

std::uint64_t Witness::newest_view() const { return views_.empty() ? 0 : views_.rbegin()->first; }

bool Witness::is_in_newest_view(const Life& life) const {
  return !views_.empty() && life.joined_at != never &&
         is_member(views_.rbegin()->second, *life.rank, life.generation);
}

void Witness::note_join(Life& life, Rank rank, std::uint32_t generation) {
  world().trace("{} has joined as {}.{}", life.process.name, rank, generation);
  for (const Life& other : lives) {
    require(other.joined_at == never || other.rank != rank || other.generation != generation,
            "one_holder", "{} and {} both joined as {}.{}", other.process.name, life.process.name,
            rank, generation);
  }
  for (Life& old : lives) old.was_outvoted |= old.rank == rank && is_outvoted(old);
  life.rank = rank;
  life.generation = generation;
  life.joined_at = world().now();
}

void Witness::note_log_line(Life& life, std::string_view text) {
  constexpr std::string_view loss = "lost rank ";
  world().trace("{} logs: {}", life.process.name, text);
  if (text.starts_with("this process has been replaced or retired"))
    life.deposed_at = world().now();
  if (text.starts_with(loss) && text.ends_with("says the job's log"))
    life.given_up.insert(static_cast<Rank>(std::stoul(std::string(text.substr(loss.size())))));
}

void Witness::note_view(Life& life, const View& view) {
  SeenView seen{{}, view.committed()};
  for (const Rank rank : view.members()) seen.generations[rank] = view.generation_of(rank);
  const std::uint64_t number = view.number();
  const std::string& name = life.process.name;
  world().trace("{} has view {}: {}, from {}", name, number, seen.generations,
                place_of(seen.committed));
  require(number > life.view && is_member(seen, *life.rank, life.generation), "same_view",
          "{} got view {}, which is not for it", name, number);
  life.view = number;
  life.view_began = world().now();
  life.given_up.clear();
  const auto [first, is_new] = views_.emplace(number, seen);
  require(first->second.generations == seen.generations &&
              place_of(first->second.committed) == place_of(seen.committed),
          "same_view", "{} got another view {} than others", name, number);
  if (!is_new) return;
  highest_commit_ = std::max(highest_commit_, place_of(seen.committed).second);
  for (const auto& [other, unused] : views_) {
    if (other != number) check_succession(std::min(other, number), std::max(other, number));
  }
  check_majority(number);
  for (const Life& other : lives) check_departure(other);
  for (const Place& place : confirmed_) check_commit(place, true, number);
  for (const Place& place : refused_) check_commit(place, false, number);
}

void Witness::check_succession(std::uint64_t earlier, std::uint64_t later) const {
  const SeenView& before = views_.at(earlier);
  const SeenView& after = views_.at(later);
  require(place_of(before.committed) <= place_of(after.committed), "commit_is_kept",
          "view {} began from an older commit than view {}", later, earlier);
  for (const auto& [rank, generation] : after.generations) {
    const auto then = before.generations.find(rank);
    const auto had_it_before = [&, rank = rank, generation = generation](const auto& view) {
      return view.first < earlier && is_member(view.second, rank, generation);
    };
    const bool is_back = then != before.generations.end()
                             ? generation < then->second
                             : generation == 0 || std::ranges::any_of(views_, had_it_before);
    require(!is_back, "one_history", "view {} has {}.{}, which view {} had gone on without", later,
            rank, generation, earlier);
  }
}

bool Witness::is_outvoted(const Life& old) const {
  if (old.deposed_at == never || !is_in_newest_view(old)) return false;
  int lead = 0;
  for (const Life& life : lives) {
    if (!life.is_running() || !is_in_newest_view(life)) continue;
    lead += life.deposed_at == never && life.given_up.contains(*old.rank) ? 1 : -1;
  }
  return lead >= 0;
}

/// Each change needs most of the holders before it, and several may come between two views.
void Witness::check_majority(std::uint64_t number) const {
  const auto before = views_.find(number - 1);
  if (before == views_.end()) return;
  const SeenView& view = views_.at(number);
  const auto ousted = std::ranges::count_if(lives, [&](const Life& life) {
    // One that leaves as planned ends its sessions first, and may be slow to exit.
    return life.is_running() && life.joined_at != never && life.consents.empty() &&
           !life.was_outvoted && is_member(before->second, *life.rank, life.generation) &&
           !is_member(view, *life.rank, life.generation);
  });
  require(ousted <= std::ssize(view.generations), "only_a_majority",
          "view {} has {} members, and left out {} that still run", number, view.generations.size(),
          ousted);
}

void Witness::note_commit(const Life& life, std::uint64_t number, const Error& error) {
  const Place place{life.view, number};
  if (error) {
    world().trace("{} cannot commit {}: {}", life.process.name, number, error.message);
    if (error.code != ErrorCode::revoked) return;  // The outcome is unknown.
  } else {
    if (number > highest_commit_) world().trace("{} has committed {}", life.process.name, place);
    highest_commit_ = std::max(highest_commit_, number);
  }
  (error ? refused_ : confirmed_).push_back(place);
  for (const auto& [view, unused] : views_) check_commit(place, !error, view);
}

void Witness::note_consent(const View& view, std::uint64_t number, const Notice& notice) {
  for (Life& life : lives) {
    if (life.joined_at != never && std::ranges::count(notice.leaving, *life.rank) > 0 &&
        view.generation_of(*life.rank) == life.generation)
      life.consents.emplace(view.number(), number);
  }
}

void Witness::note_departure(Life& life) {
  life.has_left_as_planned = true;
  require(!life.consents.empty(), "leaves_at_a_commit", "{} left, though every commit needed it",
          life.process.name);
  check_departure(life);
}

/// The next view begins from the very commit that was made to do without it.
void Witness::check_departure(const Life& life) const {
  const auto next = views_.upper_bound(life.view);
  if (!life.has_left_as_planned || next == views_.end()) return;
  const Place start = place_of(next->second.committed);
  require(life.consents.contains(start), "leaves_at_a_commit",
          "{} left, but view {} begins from {}, which needs it", life.process.name, next->first,
          start);
}

void Witness::check_commit(Place place, bool has_succeeded, std::uint64_t view) const {
  const Place start = place_of(views_.at(view).committed);
  if (has_succeeded) {
    require(view <= place.first || start >= place, "commit_is_kept", "view {} lacks the commit {}",
            view, place);
  } else {
    require(start != place, "commit_is_kept", "view {} has the refused commit {}", view, place);
  }
}

/// A handler may run long after its message was taken, so only the time of sending proves anything.
void Witness::note_message(Life& life, const Stamp& stamp) {
  life.last_sent_at = std::max(life.last_sent_at, stamp.sent_at);
  for (const Life& heir : lives) {
    require(heir.rank != stamp.rank || heir.generation <= stamp.generation ||
                stamp.sent_at < heir.joined_at,
            "old_incarnation", "{} heard {}.{} after {} had joined", life.process.name, stamp.rank,
            stamp.generation, heir.process.name);
  }
  for (const Life& sender : lives) {
    require(sender.rank != stamp.rank || sender.generation != stamp.generation ||
                stamp.sent_at <= sender.deposed_at,
            "only_a_majority", "{} went on after it had heard that it was out",
            sender.process.name);
  }
  if (life.view == 0 || stamp.sent_at < life.view_began) return;
  for (const auto& [number, view] : views_) {
    require(number > life.view || !is_member(view, stamp.rank, stamp.generation) ||
                is_member(views_.at(life.view), stamp.rank, stamp.generation),
            "retired_is_unheard", "{} heard {}.{} in view {}", life.process.name, stamp.rank,
            stamp.generation, life.view);
  }
}

void Witness::note_wait(const Life& life, Wait wait, Time posted_at) const {
  if (wait == Wait::barrier && !has_fault_hit_ranks) return;
  const Time began = std::max({posted_at, fault_began, life.process.resumed_at});
  require(began >= world().now() - error_deadline, "error_deadline", "{} waited {:.2f} s for {}",
          life.process.name, seconds(world().now() - began),
          wait == Wait::barrier ? "a barrier" : "a commit");
}

}  // namespace landfall::sim::plane
