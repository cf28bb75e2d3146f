#include "cli/last_copies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

#include "bootstrap/text.hpp"
#include "checkpoint/inventory.hpp"
#include "membership/relays.hpp"
#include "wire/observation.hpp"

namespace landfall::cli {
namespace {

using namespace std::chrono_literals;

/// It outlasts a hiccup. Nobody waits that long for a rank that is said to be dead.
constexpr Clock::duration time_to_answer = 6s;
constexpr Clock::duration time_to_deny_death = 2s;
/// By saves, each of which makes the ranks' answers void.
constexpr unsigned most_overtakings = 50;

/// Where the parts of one checkpoint are, as far as the ranks have answered.
class Census {
 public:
  Census(const membership::Job& job, const checkpoint::Label& label,
         const membership::Roster& going, bool are_dead)
      : job_(job), label_(label), are_dead_(are_dead) {
    for (const wire::Member& process : going) {
      if (!job.holds(process)) continue;
      going_.insert(process.rank);
      doomed_.push_back(process.life);
    }
    unknown_ = going_;
    // A process that leaves has two heirs for each image, so one that goes can do no harm.
    if (doomed_.size() == 1) doomed_.clear();
    std::ranges::sort(doomed_);
  }

  /// A process takes these in only after it has answered.
  [[nodiscard]] const std::vector<std::uint64_t>& doomed() const { return doomed_; }
  /// Those that would be counted on, but had yet to hear of the `doomed`.
  membership::Roster take_the_unwarned() { return std::exchange(unwarned_, {}); }

  [[nodiscard]] bool is_going(Rank rank) const { return going_.contains(rank); }

  void take(const wire::Member& process, const bootstrap::Outcome& call) {
    if (call.is(wire::Verdict::accepted) && call.message.greeting.sender.life == process.life) {
      unknown_.erase(process.rank);
      take(process, checkpoint::decode_inventory(call.message.report));
    } else if (are_dead_ || call.result == bootstrap::Result::answered || !call.refusals.empty()) {
      // It is closing, or still joining, or gone from its address.
      unknown_.erase(process.rank);
    }
  }

  /// Empty if no later answer can bring one up.
  [[nodiscard]] std::optional<std::string> objection() const {
    if (is_in_a_folder_ || kept_.size() == label_.parts) return std::nullopt;
    for (const auto& [part, holders] : with_the_going_) {
      if (kept_.contains(part)) continue;
      return fmt::format(
          "nothing was retired, since part {} of the checkpoint of step {} would be lost: it is in "
          "the memory of {}, and of no rank that stays and answers. Retire the ranks of one host "
          "at "
          "a time, and let the job restore in between{}",
          part, label_.step, bootstrap::name_ranks(holders),
          are_dead_ ? ". `--dead` is only for processes that have ended" : "");
    }
    if (unknown_.empty()) return std::nullopt;
    return fmt::format(
        "nothing was retired, since no answer came from {}, which may have the last copies of the "
        "checkpoint of step {}. Try again, or add `--dead` if you know that they have ended",
        bootstrap::name_ranks(std::vector(unknown_.begin(), unknown_.end())), label_.step);
  }

 private:
  void take(const wire::Member& process, const checkpoint::Inventory& inventory) {
    // All members of the view that saved have restored in the same way.
    const bool has_saved =
        process.generation == 0 ||
        (job_.checkpoint().value().view == job_.view().number && job_.is_in_view(process));
    is_in_a_folder_ = is_in_a_folder_ || (has_saved && !inventory.saves_in_memory);
    if (!is_going(process.rank) && !inventory.images.empty() &&
        !std::ranges::includes(inventory.doomed, doomed_)) {
      return unwarned_.push_back(process);
    }
    for (const checkpoint::ImageName& image : inventory.images) {
      if (image.nonce != label_.nonce) continue;
      if (is_going(process.rank)) {
        std::vector<Rank>& holders = with_the_going_[image.part];
        holders.insert(std::ranges::lower_bound(holders, process.rank), process.rank);
      } else if (!inventory.is_leaving) {
        kept_.insert(image.part);
      }
    }
  }

  const membership::Job& job_;
  checkpoint::Label label_;
  bool are_dead_;
  std::set<Rank> going_;
  std::set<Rank> unknown_;  ///< Those of them that may run, and have not answered.
  std::vector<std::uint64_t> doomed_;
  membership::Roster unwarned_;
  std::set<std::uint64_t> kept_;
  std::map<std::uint64_t, std::vector<Rank>> with_the_going_;  ///< By part.
  bool is_in_a_folder_ = false;
};

wire::Letter question_for(const membership::Job& job, const wire::Member& holder) {
  return {{.session = static_cast<std::uint64_t>(wire::Question::copies),
           .target_rank = holder.rank,
           .job_size = job.size(),
           .purpose = wire::Purpose::status}};
}

/// Only the program knows where the data of its own commits is. All that can be assumed is what a
/// checkpoint promises: that it outlives one host.
std::optional<std::string> object_for_own_commit(bootstrap::RpcLoop& rpc,
                                                 const membership::Job& job,
                                                 const membership::Roster& going) {
  const auto address_of = [](const wire::Member& each) { return each.endpoint.address; };
  const membership::Roster holders = job.holders();
  if (going.size() >= holders.size()) return std::nullopt;
  const bool has_one_host =
      std::ranges::count(holders, address_of(holders.front()), address_of) == std::ssize(holders);
  std::set<std::pair<bootstrap::Address, Rank>> hosts;
  const auto add = [&](const wire::Member& each) {
    hosts.emplace(address_of(each), has_one_host ? each.rank : 0);
  };
  for (const membership::Change& change : job.changes_since(job.changes_at_commit())) {
    if (!change.gone.is_vacancy() && !job.has_dismissed(change.gone.life)) add(change.gone);
  }
  membership::Roster savers = going;
  std::erase_if(savers, [&](const wire::Member& each) {
    return !job.holds(each) || !job.is_held_since(each.rank, job.changes_at_commit());
  });
  std::ranges::for_each(savers, add);
  if (hosts.size() <= 1) return std::nullopt;

  // Those that are silent are as good as lost already, and the keeper would soon retire them.
  std::vector<Rank> running;
  for (const wire::Member& saver : savers) {
    rpc.call_member(
        saver, question_for(job, saver), time_to_deny_death,
        [&running, saver](const bootstrap::Outcome& call) {
          if (call.is(wire::Verdict::accepted) && call.message.greeting.sender.life == saver.life)
            running.push_back(saver.rank);
        });
  }
  rpc.finish_calls();
  if (running.empty()) return std::nullopt;
  std::ranges::sort(running);
  return fmt::format(
      "nothing was retired, since the job would have lost {} hosts after its commit {}, and {} may "
      "have the last copies of that data. Retire the ranks of one host at a time, and let the job "
      "commit in between. If its data is safe elsewhere, end those processes instead",
      hosts.size(), job.checkpoint().value().number, bootstrap::name_ranks(running));
}

std::optional<std::string> object_to_retiring(bootstrap::RpcLoop& rpc, const membership::Job& job,
                                              const membership::Roster& going, bool are_dead) {
  const auto& commit = job.checkpoint();
  const auto label = commit ? checkpoint::label_in(commit->note) : std::nullopt;
  if (!commit || job.is_past_its_work() || commit->note.starts_with(checkpoint::found_note))
    return std::nullopt;
  if (!label) return object_for_own_commit(rpc, job, going);
  Census census(job, *label, going, are_dead);
  if (!census.objection()) return std::nullopt;

  const auto ask = [&](const wire::Member& holder) {
    const auto relay_at = [&](Rank rank) {
      const bool may_relay = rank != holder.rank && job.is_held(rank) && !census.is_going(rank);
      return may_relay ? std::optional(job.roster()[rank]) : std::nullopt;
    };
    wire::Letter question = question_for(job, holder);
    question.enclose(census.doomed());
    rpc.call_member(
        holder, std::move(question),
        are_dead && census.is_going(holder.rank) ? time_to_deny_death : time_to_answer,
        [&census, holder](const bootstrap::Outcome& outcome) { census.take(holder, outcome); },
        membership::Relays::choose(holder, job.size(), relay_at).members);
  };
  std::ranges::for_each(job.holders(), ask);
  for (const auto end = Clock::now() + time_to_answer; rpc.has_calls() && census.objection();) {
    rpc.wait(Clock::now() + 50ms);
    if (Clock::now() < end) std::ranges::for_each(census.take_the_unwarned(), ask);
  }
  rpc.abandon_calls();
  return census.objection();
}

}  // namespace

/// Every save leaves each part with two members, if there are so many.
bool LastCopies::has_two_fresh_copies() const {
  const auto& commit = job_.checkpoint();
  const membership::ViewStart& view = job_.view();
  const auto members = std::ranges::count_if(view.places, std::not_fn(&wire::Member::is_vacancy));
  return commit && commit != first_commit_ && commit->view == view.number && members > 1 &&
         std::ranges::equal(view.places, job_.places(), {}, &wire::Member::life,
                            &wire::Member::life);
}

void LastCopies::spare(const membership::Roster& going, bool are_dead) {
  // A job may save faster than its ranks can be asked.
  while (!going.empty() && (going.size() > 1 || !has_two_fresh_copies())) {
    const bool is_overtaken = std::exchange(last_commit_, job_.checkpoint()) != job_.checkpoint();
    const auto objection = object_to_retiring(rpc_, job_, going, are_dead);
    if (is_overtaken && ++overtakings_ > most_overtakings) {
      throw std::runtime_error(objection.value_or(
          "nothing was retired, since the job saves faster than its copies can be counted. Retire "
          "one rank at a time"));
    }
    if (!objection) return;
    // After a later save, the ranks drop the copies that were asked about.
    log_.refresh();
    if (job_.checkpoint() == last_commit_) throw std::runtime_error(*objection);
  }
}

}  // namespace landfall::cli
