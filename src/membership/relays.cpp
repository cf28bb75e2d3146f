#include "membership/relays.hpp"

#include "bootstrap/secret.hpp"

namespace landfall::membership {

Relays Relays::choose(const wire::Member& self, Rank job_size,
                      absl::FunctionRef<std::optional<wire::Member>(Rank)> find) {
  constexpr std::size_t most = 3;
  Relays relays{job_size};
  const Rank first = bootstrap::random_value<Rank>() % std::max<Rank>(job_size, 1);
  for (Rank step = 0; step < job_size && relays.members.size() < most; ++step) {
    const std::optional<wire::Member> member = find((first + step) % job_size);
    if (member && member->rank != self.rank && member->endpoint.address != self.endpoint.address)
      relays.members.push_back(*member);
  }
  return relays;
}

}  // namespace landfall::membership
