#include "bootstrap/join/member_table.hpp"

namespace landfall::bootstrap {

bool MemberTable::add(const Arrival& arrival) {
  if (arrival.member.rank >= size_) return false;
  const auto [known, is_new] = arrivals_.emplace(arrival.member.rank, arrival);
  // A rank that is left out stays so, whatever its last process has reported.
  if (known->second.member.is_vacancy()) return is_new;
  const bool is_better = arrival.member.life != known->second.member.life ||
                         arrival.is_verified > known->second.is_verified;
  if (is_better) known->second = arrival;
  return is_new || is_better;
}

void MemberTable::verify_address(Rank rank, const Address& address) {
  const auto known = arrivals_.find(rank);
  if (known == arrivals_.end() || known->second.is_verified != 0) return;
  known->second.member.endpoint.address = address;
  known->second.is_verified = 1;
}

std::vector<Arrival> MemberTable::arrivals() const {
  std::vector<Arrival> all;
  all.reserve(arrivals_.size());
  for (const auto& [rank, arrival] : arrivals_) all.push_back(arrival);
  return all;
}

std::vector<wire::Member> MemberTable::roster(const wire::Run& run) const {
  std::map<std::uint64_t, Address> verified;
  for (const auto& [rank, arrival] : arrivals_) {
    const Address& address = arrival.member.endpoint.address;
    if (arrival.is_verified != 0 && !is_loopback(address))
      verified.emplace(arrival.host_key, address);
  }
  std::vector<wire::Member> members;
  members.reserve(arrivals_.size());
  for (const auto& [rank, arrival] : arrivals_) {
    wire::Member& member = members.emplace_back(arrival.member);
    member.run = run;
    const auto host = verified.find(arrival.host_key);
    if (arrival.is_verified == 0 && host != verified.end()) member.endpoint.address = host->second;
  }
  return members;
}

}  // namespace landfall::bootstrap
