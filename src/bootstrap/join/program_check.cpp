#include "bootstrap/join/program_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace landfall::bootstrap {

using namespace std::chrono_literals;

Claim Claim::of(Rank rank, std::string_view program) {
  Claim claim{.rank = rank};
  program.copy(claim.text.data(), claim.text.size());
  return claim;
}

std::string_view Claim::program() const {
  return {text.data(), ::strnlen(text.data(), text.size())};
}

ProgramCheck::ProgramCheck(Joiner& joiner) : joiner_(joiner) {
  claims_.fill(Claim::of(joiner.self.rank, program_of(joiner.options)));
}

void ProgramCheck::add_claims(Letter& letter) const {
  wire::append(letter.report, wire::bytes_of(claims_));
}

bool ProgramCheck::take_claims(Letter& letter) {
  if (letter.report.size() < sizeof(Claims)) return false;
  const auto theirs =
      wire::load<Claims>(std::as_bytes(std::span(letter.report)).last(sizeof(Claims)));
  letter.report.resize(letter.report.size() - sizeof(Claims));
  for (const Claim& claim : theirs) {
    if (is_same_program(claim.program(), claims_[0].program())) continue;
    if (!has_failed()) claims_[1] = claim;
    // A caller has had this rank's claims in the answer.
    if (letter.greeting.is_answer == 0) informed_.insert(letter.greeting.sender.rank);
  }
  return !has_failed();
}

bool ProgramCheck::has_failed() const {
  return !is_same_program(claims_[0].program(), claims_[1].program());
}

void ProgramCheck::refuse() {
  const Rank own = joiner_.self.rank;
  std::vector<Rank> neighbours = joiner_.tree.children_of(own);
  if (own != joiner_.tree.root()) neighbours.push_back(joiner_.tree.parent_of(own));
  const auto is_informed = [this](Rank rank) { return informed_.contains(rank); };

  joiner_.rpc.abandon_calls();
  std::set<Rank> being_called;
  // Some may be about to start.
  const Clock::time_point end = std::min(joiner_.deadline(), Clock::now() + 1s);
  while (Clock::now() < end && !std::ranges::all_of(neighbours, is_informed)) {
    for (const Rank rank : neighbours) {
      if (is_informed(rank) || !being_called.insert(rank).second) continue;
      Letter letter = joiner_.make_message(wire::Purpose::join, rank);
      add_claims(letter);
      joiner_.call(std::move(letter), [&, rank](const Outcome& outcome) {
        being_called.erase(rank);
        if (outcome.is(wire::Verdict::accepted)) informed_.insert(rank);
      });
    }
    joiner_.rpc.wait_for(20ms);
  }
  // One that has taken the call may only be slow.
  while (joiner_.rpc.has_calls() && !std::ranges::all_of(neighbours, is_informed) &&
         Clock::now() < joiner_.deadline()) {
    joiner_.rpc.wait_for(20ms);
  }
  joiner_.rpc.abandon_calls();
  refuse_other_program(fmt::format("rank {}", own), claims_[0].program(),
                       fmt::format("rank {}", claims_[1].rank), claims_[1].program());
}

}  // namespace landfall::bootstrap
