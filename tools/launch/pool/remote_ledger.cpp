#include <algorithm>

#include "launch/pool/remote_ranks.hpp"

namespace landfall::launch {
namespace {

using Kind = Message::Kind;

/// After so many hosts that cannot print, they most likely share the disk.
constexpr std::size_t most_unprintable = 3;

}  // namespace

Council& RemoteRanks::take_over(Ledger ledger) {
  const Notebook kept{ledger.pages()};
  recall(kept);
  Council& council = council_.emplace(agents_, std::move(ledger), [this] { output_.hand_over(); });
  output_.take_over(kept, [&council] { return council.ledger().has_entries(); });
  return council;
}

void RemoteRanks::recall(const Notebook& kept) {
  spares_.recall(kept);
  kept.get("resumes", resumes_);
  kept.get("put off", put_off_);
  kept.get("unprintable", unprintable_);
  std::erase(unprintable_, agents_.setup().place);
  for (Rank rank = 0; rank < size(); ++rank) {
    if (std::string line; kept.get(page_of("berth", rank), line)) relisted_[rank] = line;
  }
  agents_.recall_places(kept);
  hosts_.resize(agents_.places());
  agents_.recall(kept);
  kept.get("successors", successors_);
  for (Rank rank = 0; rank < size(); ++rank) {
    State& state = ranks_[rank];
    if (!kept.get(page_of("rank", rank), state) || state.process == 0 || state.ending) continue;
    if (!state.is_killed || agents_.is_present(state.berth.place)) send_start(rank, Tries::reboot);
    if (state.is_killed) agents_.send(state.berth.place, {Kind::kill, rank, state.process});
  }
  for (const auto& [rank, state] : successors_) {
    agents_.summon(state.berth.place, Tries::hiccup);
    if (!state.ending) send_start(rank, state);
  }
  name_hosts();
}

std::vector<Council::Stake> RemoteRanks::remember(Notebook& notebook) {
  spares_.remember(notebook);
  notebook.put("successors", successors_);
  notebook.put("resumes", resumes_);
  notebook.put("put off", put_off_);
  notebook.put("unprintable", unprintable_);
  output_.remember(notebook);
  for (const auto& [rank, line] : relisted_) notebook.put(page_of("berth", rank), line);
  std::vector<Council::Stake> stakes(hosts_.size());
  for (Place place = 0; place < hosts_.size(); ++place)
    stakes[place].is_going = hosts_[place].is_leaving;
  // They are the last to take over, but the job rather loses output than ends.
  bool may_one_print = false;
  for (Place place = 0; place < hosts_.size() && !may_one_print; ++place) {
    may_one_print = !stakes[place].is_going && agents_.is_heard(place) &&
                    std::ranges::count(unprintable_, place) == 0;
  }
  for (const Place place : unprintable_) stakes.at(place).is_going |= may_one_print;
  if (stays_in_office_) stakes[agents_.setup().place].is_going = false;
  for (Rank rank = 0; rank < size(); ++rank) {
    State& state = ranks_[rank];
    const Place place = state.berth.place;
    state.is_held_up &= agents_.is_present(place) && !agents_.is_heard(place);
    notebook.put(page_of("rank", rank), state);
    stakes[place].ranks += state.is_killed || state.is_held_up ? 0 : 1;
  }
  return stakes;
}

/// Output that it cannot write stays with the agents, while it tries to hand over. If it cannot,
/// the output is dropped, but only once the ledger says that the job will fail for that.
bool RemoteRanks::save(Notebook notebook) {
  const auto enter = [&] {
    return council_.value().save(notebook, std::bind_front(&RemoteRanks::remember, this));
  };
  std::unique_lock lock(agents_.mutex());
  bool has_failed = output_.has_failed();
  // There is no heir before the agents have all come, and no rank gets far until then.
  if (has_failed && council_.value().ledger().voters().empty()) {
    for (Place place = 0; place < hosts_.size(); ++place) has_failed &= !agents_.is_awaited(place);
  }
  lock.unlock();
  if (!has_failed) return enter();
  unprintable_.push_back(agents_.setup().place);
  const Clock::time_point end = Clock::now() + longest_lull;  // For an heir to come.
  while (unprintable_.size() <= most_unprintable && enter() && Clock::now() < end)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  unprintable_.pop_back();
  output_.note_loss();
  const bool goes_on = enter();
  lock.lock();
  output_.drop_the_rest();
  return goes_on;
}

}  // namespace landfall::launch
