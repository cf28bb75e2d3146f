#include "checkpoint/bequest.hpp"

#include <algorithm>

namespace landfall::checkpoint {
namespace {

using namespace std::chrono_literals;
using Answer = std::optional<std::string>;

/// Each question is one step for the heir's control thread.
constexpr std::size_t most_pieces = 1024;
constexpr std::size_t most_bytes = 2 << 20;
constexpr std::size_t fewest_bytes = 4 << 10;
/// So many candidates are all greeted at once.
constexpr std::size_t few = 8;
/// In place of a number of bytes.
constexpr std::uint64_t unknown = Copies::refused - 1;

std::string heading(Heir::Ask ask, const wire::Member& sender,
                    std::span<const std::uint64_t> doomed = {}) {
  std::string question;
  append(question, Heir::Heading{ask, sender.generation + 1, doomed.size()});
  for (const std::uint64_t life : doomed) append(question, life);
  return question;
}

}  // namespace

Bequest::Bequest(Courier::Trip& trip, Heir& heir, const Images& images, Rank partner,
                 std::vector<Site> sites)
    : trip_(trip),
      heir_(heir),
      partner_(partner),
      sites_(std::move(sites)),
      known_lives_{trip.self().life} {
  for (const auto& [name, image] : images) items_.push_back({name, image});
}

Bequest::Outcome Bequest::run(const std::map<Rank, std::uint32_t>& other_keepers) {
  give_away();
  give_up_on_racks();
  Outcome outcome = Outcome::safe;
  for (std::size_t index = 0; index < items_.size() && !trip_.processes().empty(); ++index) {
    const auto has_refused = [index](const Candidate& each) {
      return each.state == Candidate::State::willing && each.has[index] == Copies::refused;
    };
    Item& item = items_[index];
    const bool is_refused = std::ranges::any_of(candidates_, has_refused);
    if (is_on_two_hosts(item) || !(has_missed_any_ || is_refused)) continue;
    const bool is_last =
        item.holders.empty() && (item.image.is_inherited() || !may_keep_copies(other_keepers));
    if (is_last && is_refused) return Outcome::lost;
    outcome = std::max(outcome, is_last ? Outcome::stranded : Outcome::exposed);
  }
  return outcome;
}

/// Whether all of them stay, and one is silent. That may well have its copies, and one fault must
/// not fail the job.
bool Bequest::may_keep_copies(const std::map<Rank, std::uint32_t>& processes) const {
  const std::vector<Heir::Mark> marks = heir_.leavers();
  const auto stays = [&](const Candidate& each) {
    const auto process = processes.find(each.member.rank);
    return process != processes.end() && process->second == each.member.generation &&
           marks[each.member.rank] <= each.member.generation && process_of(each) != nullptr &&
           (each.state != Candidate::State::out || each.is_only_silent);
  };
  const auto is_silent = [&](const Candidate& each) {
    return stays(each) && each.state != Candidate::State::willing;
  };
  return std::ranges::count_if(candidates_, stays) == std::ssize(processes) &&
         std::ranges::any_of(candidates_, is_silent);
}

/// False if it has already.
bool Bequest::give_up_on_racks() {
  hosts_.reset();
  return std::exchange(heeds_racks_, false);
}

void Bequest::give_away() {
  using enum Candidate::State;
  find_candidates();
  // If these are stopped, their time runs from now.
  if (!items_.empty()) greet(candidates_.size() <= few ? few : 2);
  ask_who_leaves();
  rule_out_leavers();

  std::size_t width = 2;
  Clock::duration widened_at = trip_.age();
  while (!std::ranges::all_of(items_, [this](Item& item) { return is_safe(item); })) {
    find_candidates();
    give_up_on_the_silent();
    if (keep_sending()) {
      widened_at = trip_.age();
    } else {
      // However many are silent, they are waited for together.
      if (trip_.age() - std::max(widened_at, answered_at_) >= trip_.timeout() / 30) {
        width = std::min(2 * count(greeted) + 2, candidates_.size());
        widened_at = trip_.age();
      }
      greet(width);
      if (count(greeted) + count(receiving) == 0) {
        if (!give_up_on_racks()) break;
        continue;
      }
    }
    if (heeds_racks_ && trip_.age() - progress_at_ >= trip_.timeout() / 2) give_up_on_racks();
    if (is_time_up()) {
      has_missed_any_ = true;
      break;
    }
    trip_.wait();
    rule_out_leavers();
  }
}

bool Bequest::has_last_copies() const {
  return std::ranges::any_of(items_, [](const Item& item) { return item.holders.empty(); });
}

/// In a job that ends without `finish`, this saves every process from calling every other. The
/// lowest rank knows, since all tell it. To wait longer than the images would travel gains nothing.
void Bequest::ask_who_leaves() {
  Clock::duration patience = trip_.processes().size() * 5ms;
  for (const Item& item : items_) patience += 10us + item.image.size() * 10ns;
  patience = std::min<Clock::duration>({patience, 2s, trip_.timeout() / 3});
  const Clock::duration limit = patience + std::min<Clock::duration>(1s, trip_.timeout() / 6);

  // Even an answer that comes too late for this saves questions.
  const auto is_known = std::make_shared<bool>();
  for (Rank rank = 0; rank < sites_.size() && !*is_known && trip_.age() < limit; ++rank) {
    const auto found = trip_.processes().find(rank);
    if (found == trip_.processes().end()) continue;
    const Process lowest = found->second;
    if (lowest.session == 0 || lowest.is_suspected) continue;

    const auto asked = std::ranges::find(candidates_, lowest.member.life,
                                         [](const Candidate& each) { return each.member.life; });
    if (asked != candidates_.end() && !items_.empty()) greet(*asked);
    // A few can all ask each other, so they need not wait for one that seems to be stopped.
    const auto is_futile = [&] {
      return candidates_.size() <= few && asked != candidates_.end() &&
             asked->state == Candidate::State::greeted && trip_.age() >= trip_.timeout() / 10;
    };
    const auto has_ended = std::make_shared<bool>();
    for (const auto& [ask, until] : {std::pair(Heir::Ask::who_leaves, patience),
                                     std::pair(Heir::Ask::who_leaves_now, limit)}) {
      if (*has_ended) break;
      trip_.ask(lowest, heading(ask, trip_.self()), [=, this](const Answer& answer) {
        *has_ended = true;
        if (answer && heir_.note_leavers(*answer)) *is_known = true;
      });
      for (; !*has_ended && trip_.age() < until; trip_.wait()) {
        if (is_futile()) return;
      }
    }
  }
}

void Bequest::rule_out_leavers() {
  const std::vector<Heir::Mark> marks = heir_.leavers();
  for (Candidate& candidate : candidates_) {
    if (candidate.state != Candidate::State::out &&
        (marks[candidate.member.rank] > candidate.member.generation ||
         process_of(candidate) == nullptr))
      rule_out(candidate);
  }
}

/// A replacement may join at any moment, and need not be a member of any view. The hosts take
/// turns, so that a faulty one does not use up the time.
void Bequest::find_candidates() {
  // The partner may be leaving too. If both choose the same heirs, their images take room once.
  const Rank first = std::max(partner_, trip_.self().rank);
  std::map<bootstrap::Address, std::size_t> counts;
  std::multimap<std::size_t, wire::Member> by_turn;
  for (const bool has_wrapped : {false, true}) {
    for (const auto& [rank, process] : trip_.processes()) {
      if ((rank < first) != has_wrapped || !known_lives_.insert(process.member.life).second)
        continue;
      const std::size_t turn = ++counts[process.member.endpoint.address];
      by_turn.emplace(rank == partner_ ? 0 : turn, process.member);
    }
  }
  for (const auto& [turn, member] : by_turn) {
    candidates_.push_back({member, sites_[member.rank]});
    hosts_.reset();
  }
}

const Bequest::Process* Bequest::process_of(const Candidate& candidate) const {
  const auto found = trip_.processes().find(candidate.member.rank);
  const bool is_there =
      found != trip_.processes().end() && found->second.member.life == candidate.member.life;
  return is_there ? &found->second : nullptr;
}

std::size_t Bequest::count(Candidate::State state) const {
  return std::ranges::count(candidates_, state, &Candidate::state);
}

/// What it has taken no longer counts, since it may have crashed.
void Bequest::rule_out(Candidate& candidate) {
  candidate.state = Candidate::State::out;
  hosts_.reset();
  if (candidate.has.empty()) return;
  for (Item& item : items_) {
    if (std::erase(item.holders, &candidate) > 0) item.is_on_two_hosts = false;
  }
}

void Bequest::give_up_on(Candidate& candidate) {
  has_missed_any_ = true;
  candidate.is_only_silent = true;
  rule_out(candidate);
}

void Bequest::give_up_on_the_silent() {
  for (Candidate& each : candidates_) {
    if (each.state == Candidate::State::greeted && trip_.age() - each.asked_at >= trip_.timeout())
      give_up_on(each);
  }
}

/// For a last copy each candidate gets its whole time, even if that makes `close` late. For a
/// second one they share it. A transfer that is only slow is left to the session's own judgement.
bool Bequest::is_time_up() const {
  const auto is_slow = [this](const Candidate& each) {
    const Process* const process =
        each.state == Candidate::State::receiving ? process_of(each) : nullptr;
    return process != nullptr && each.has_taken_bytes && !process->is_suspected;
  };
  return trip_.age() - progress_at_ >= trip_.timeout() && !has_last_copies() &&
         std::ranges::none_of(candidates_, is_slow);
}

bool Bequest::are_apart(const Candidate& one, const Candidate& other) {
  if (!hosts_) {
    std::vector<Site> sites;
    for (Candidate& candidate : candidates_) {
      if (candidate.state == Candidate::State::out) continue;
      candidate.seat = sites.size();
      sites.push_back({candidate.site.kernel,
                       crc64(wire::bytes_of(candidate.member.endpoint.address)),
                       heeds_racks_ ? candidate.site.rack : 0});
    }
    hosts_.emplace(sites);
  }
  return hosts_->are_apart(one.seat, other.seat);
}

bool Bequest::is_doomed(const Candidate& candidate) const {
  return std::ranges::binary_search(doomed_, candidate.member.life);
}

/// True if it has no holder, too.
bool Bequest::is_only_with_the_doomed(const Item& item) const {
  return std::ranges::all_of(item.holders, [this](const auto* each) { return is_doomed(*each); });
}

bool Bequest::is_on_two_hosts(Item& item) {
  const auto is_elsewhere = [&](const auto* holder) {
    return are_apart(*item.holders.front(), *holder);
  };
  return item.is_on_two_hosts =
             item.is_on_two_hosts || std::ranges::any_of(item.holders, is_elsewhere);
}

bool Bequest::is_safe(Item& item) {
  return is_on_two_hosts(item) && !is_only_with_the_doomed(item);
}

bool Bequest::would_gain(Item& item, const Candidate& holder, bool only_last_copies) {
  if (item.holders.empty() || (!is_doomed(holder) && is_only_with_the_doomed(item))) return true;
  return !only_last_copies && !is_on_two_hosts(item) && are_apart(*item.holders.front(), holder);
}

void Bequest::greet(std::size_t most_at_once) {
  std::size_t open = count(Candidate::State::greeted);
  for (Candidate& candidate : candidates_) {
    if (open >= most_at_once) return;
    if (candidate.state != Candidate::State::unasked) continue;
    greet(candidate);
    if (candidate.state == Candidate::State::greeted) ++open;
  }
}

void Bequest::greet(Candidate& candidate) {
  if (candidate.state != Candidate::State::unasked) return;
  std::string question = heading(Heir::Ask::look, trip_.self(), doomed_);
  std::vector<std::size_t> listed;
  for (std::size_t index = 0; index < std::min(items_.size(), most_pieces); ++index) {
    append(question, Piece{items_[index].name, items_[index].image.size()});
    listed.push_back(index);
  }
  ask(candidate, Candidate::State::greeted, std::move(question), std::move(listed));
}

/// One candidate gets pieces at a time, unless it has gone quiet. False if another is needed.
bool Bequest::keep_sending() {
  const Clock::duration patience =
      trip_.timeout() / 10 / std::max<long>(1, count(Candidate::State::receiving));
  const auto is_prompt = [&](const Candidate& each) {
    return each.state == Candidate::State::receiving &&
           trip_.age() - each.asked_at < 4 * each.round_trip + patience;
  };
  if (std::ranges::any_of(candidates_, is_prompt)) return true;
  for (const bool only_last_copies : {true, false}) {
    for (Candidate& each : candidates_) {
      if (each.state == Candidate::State::willing && send_next_pieces(each, only_last_copies))
        return true;
    }
  }
  return false;
}

/// An image's first piece is empty. It reserves room, and finds out how much the candidate has.
bool Bequest::send_next_pieces(Candidate& candidate, bool only_last_copies) {
  std::string question = heading(Heir::Ask::take, trip_.self());
  std::vector<std::size_t> sent;
  for (std::size_t index = 0; index < items_.size(); ++index) {
    if (sent.size() == most_pieces || question.size() >= candidate.question_bytes) break;
    Item& item = items_[index];
    const std::uint64_t has = candidate.has[index];
    if ((has >= item.image.size() && has != unknown) ||
        !would_gain(item, candidate, only_last_copies))
      continue;
    Piece piece{item.name, item.image.size()};
    if (has != unknown) {
      piece.offset = has;
      piece.size = std::min(item.image.size() - has, candidate.question_bytes - question.size());
    }
    item.image.append_to(append(question, piece), piece.offset, piece.size);
    sent.push_back(index);
  }
  if (sent.empty()) return false;
  ask(candidate, Candidate::State::receiving, std::move(question), std::move(sent));
  return true;
}

void Bequest::ask(Candidate& candidate, Candidate::State state, std::string question,
                  std::vector<std::size_t> items) {
  const Process* const process = process_of(candidate);
  if (process == nullptr) return rule_out(candidate);
  candidate.state = state;
  candidate.asked_at = trip_.age();
  // Unlike a session, a call cannot tell that a link has slowed down.
  const bool may_be_too_large =
      process->session == 0 && candidate.has_taken_bytes && candidate.question_bytes > fewest_bytes;
  auto handle = [this, &candidate, may_be_too_large, items = std::move(items)](Answer answer) {
    answered_at_ = trip_.age();
    if (answer && heir_.note_leavers(*answer)) answer = "";
    if (candidate.state == Candidate::State::out) return;
    if (answer) return take_answer(candidate, items, std::move(*answer));
    if (may_be_too_large) {
      candidate.question_bytes = fewest_bytes;
      candidate.state = Candidate::State::willing;
      return;
    }
    give_up_on(candidate);
  };
  trip_.ask(*process, std::move(question), std::move(handle));
}

void Bequest::take_answer(Candidate& candidate, std::span<const std::size_t> items,
                          std::string answer) {
  const auto values = wire::Letter{{}, std::move(answer)}.enclosed<std::uint64_t>();
  if (values.size() != items.size() + 2) return rule_out(candidate);
  if (candidate.site.kernel != values[0] || candidate.site.rack != values[1]) hosts_.reset();
  candidate.site = {.kernel = values[0], .rack = values[1]};
  const bool was_greeted =
      std::exchange(candidate.state, Candidate::State::willing) == Candidate::State::greeted;
  candidate.has.resize(items_.size(), unknown);
  for (std::size_t place = 0; place < items.size(); ++place) {
    Item& item = items_[items[place]];
    const std::uint64_t has = values[place + 2];
    if (was_greeted && has == 0) continue;
    const std::uint64_t had = std::exchange(candidate.has[items[place]], has);
    if (has == 0 || has == Copies::refused) continue;
    progress_at_ = trip_.age();
    candidate.has_taken_bytes |= had != unknown;
    if (has == item.image.size()) item.holders.push_back(&candidate);
  }
  // A slow link must not look like a silent one.
  const Clock::duration took = trip_.age() - candidate.asked_at;
  candidate.round_trip = std::min(took, was_greeted ? trip_.timeout() / 6 : candidate.round_trip);
  // More than a round trip needs would only fill the link's queue, and hold up the heartbeats.
  const auto enough = std::clamp<std::size_t>(candidate.round_trip / 20ns, 128 << 10, most_bytes);
  const bool was_quick = took < 2 * candidate.round_trip + trip_.timeout() / 30;
  const bool was_slow = took > 3 * candidate.round_trip + trip_.timeout() / 12;
  if (was_quick) candidate.question_bytes = std::min(2 * candidate.question_bytes, enough);
  if (was_slow) candidate.question_bytes = std::max(candidate.question_bytes / 2, fewest_bytes);
}

}  // namespace landfall::checkpoint
