#include "launch/takeover/ledger.hpp"

#include <algorithm>

namespace landfall::launch {
namespace {

/// Copies differ only by the records that were on their way, unless one has been cut off.
constexpr std::size_t records_kept = 64;

void overlay(Voters& voters, const Voters& changes) {
  for (const auto& [place, voter] : changes) {
    voters[place] = voter;
    if (voter.life == 0) voters.erase(place);
  }
}

}  // namespace

void Ledger::apply(const Record& record) {
  const bool is_whole = record.after == Position{};
  if (record.at <= position_ || (!is_whole && record.after != position_)) return;
  if (is_whole) *this = {};
  for (const membership::Entry& entry : membership::decode(record.entries, "the ledger")) {
    log_->offer(log_length_, entry);
    log_length_ += entry.indices();
  }
  for (const auto& [name, text] : record.pages) pages_[name] = text;
  overlay(voters_, record.voters);
  earlier_ = record.earlier;
  position_ = record.at;
  if (!is_whole) recent_.push_back(record);
  if (recent_.size() > records_kept) recent_.pop_front();
}

std::vector<membership::Entry> Ledger::entries() const {
  std::vector<membership::Entry> all;
  for (std::uint64_t length = 0; length < log_length_;) {
    for (membership::Entry& entry : log_->read(length))
      length += all.emplace_back(std::move(entry)).indices();
  }
  return all;
}

std::vector<Record> Ledger::records_after(const Position& position) const {
  if (position >= position_) return {};
  const auto first = std::ranges::find(recent_, position, &Record::after);
  if (first != recent_.end()) return {first, recent_.end()};
  Record whole{.at = position_, .pages = pages_, .voters = voters_, .earlier = earlier_};
  for (const membership::Entry& entry : entries()) whole.entries += encode(entry);
  return {std::move(whole)};
}

Record Ledger::opening_of(std::uint64_t term) const {
  return {.after = position_, .at = {term, position_.index + 1}, .earlier = earlier_};
}

Record Ledger::next(const Pages& pages, const Voters& voters) const {
  Record record{.after = position_, .at = {position_.term, position_.index + 1}};
  for (const auto& page : pages) {
    const auto old = pages_.find(page.first);
    if (old == pages_.end() || *old != page) record.pages.insert(page);
  }
  for (const auto& [place, voter] : voters) {
    const Voter old = voters_.contains(place) ? voters_.at(place) : Voter{};
    if (old == voter) continue;
    record.voters[place] = voter;
    record.earlier[place] = old;
  }
  return record;
}

std::int64_t Ledger::least_lead(VoteOf vote_of) const {
  const auto lead_of = [&](Place place, const Voter& voter) -> std::int64_t {
    return (vote_of(place, voter) ? 1L : -1L) * voter.weight;
  };
  std::int64_t lead = 0;
  for (const auto& [place, voter] : voters_) lead += lead_of(place, voter);
  std::int64_t earlier_lead = lead;
  for (const auto& [place, voter] : earlier_) {
    earlier_lead += lead_of(place, voter);
    if (voters_.contains(place)) earlier_lead -= lead_of(place, voters_.at(place));
  }
  return std::min(lead, earlier_lead);
}

}  // namespace landfall::launch
