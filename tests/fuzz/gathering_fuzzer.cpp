#include <net/if.h>

#include <cstdio>
#include <cstdlib>
#include <future>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/join/join.hpp"
#include "bootstrap/join/member_table.hpp"
#include "bootstrap/join/program_check.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/error.hpp"
#include "tests/sim/choices.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

/// Plays all ranks but one, which is inside `join`.
class OtherRanks {
 public:
  explicit OtherRanks(std::span<const std::byte> script) : script_(script) {}

  void play() {
    const auto directory = open_directory(options_of(victim_ ^ 1U), Role::member);
    for (Rank rank = 0; rank < size_; ++rank) {
      if (rank != victim_) directory->publish(rank, {local_endpoint(listener_)});
    }
    RpcLoop rpc(directory->secret());
    rpc.serve(
        listener_, [this](const wire::Greeting& greeting) { return answer_to(greeting); },
        [](Outcome&) {});
    auto joined = std::async(std::launch::async, [this] { return join(options_of(victim_)); });
    while (joined.wait_for(0s) != std::future_status::ready) {
      const Endpoints listed = directory->look_up(victim_).endpoints;
      if (!listed.empty() && !rpc.has_calls() && !script_.is_over())
        rpc.call(listed, some_letter(script_.below(size_)), 1s, [](Outcome&) {});
      rpc.wait(Clock::now() + 1ms);
    }
    try {
      check(joined.get());
    } catch (const Exception&) {
      return;
    }
  }

 private:
  void check(const Membership& membership) const {
    for (Rank rank = 0; rank < size_; ++rank) {
      if (membership.roster.at(rank).rank != rank) std::abort();
    }
  }

  [[nodiscard]] Options options_of(Rank rank) const {
    Options options;
    options.rank = rank;
    options.size = size_;
    options.job_dir = folder_.path();
    options.interface = "lo";
    options.join_timeout = 50ms;
    return options;
  }

  Letter answer_to(const wire::Greeting& greeting) {
    victims_own_ = greeting.sender;
    Letter answer = some_letter(greeting.target_rank);
    answer.greeting.verdict = wire::Verdict(script_.mostly<std::uint8_t>(script_.below(3)));
    return answer;
  }

  Letter some_letter(Rank sender) {
    Letter letter{{.sender = member(sender),
                   .session = script_.mostly<std::uint64_t>(script_.below(3)),
                   .target_rank = script_.mostly(victim_),
                   .job_size = script_.mostly(size_),
                   .purpose = script_.mostly(wire::Purpose::join),
                   .is_retry = static_cast<std::uint8_t>(script_.below(2))}};
    std::vector<Arrival> arrivals;
    Roster roster;
    const bool has_all = script_.one_in(2);
    for (Rank rank = 0; rank < size_; ++rank) {
      roster.push_back(member(rank));
      if (has_all || rank == sender || script_.one_in(4))
        arrivals.push_back({roster.back(), 0, static_cast<std::uint8_t>(script_.below(2))});
    }
    const unsigned kind = script_.below(4);
    if (kind < 2) letter.enclose(arrivals);
    if (kind == 2) letter.report.assign(size_, script_.any<char>());
    if (kind < 3) wire::append(letter.report, wire::bytes_of(claims_of(sender)));
    if (kind == 3) {
      letter.greeting.sender.run = {1};
      letter.enclose(roster);
    }
    if (script_.one_in(16)) letter.report.resize(script_.below(512));
    return letter;
  }

  Claims claims_of(Rank sender) {
    const Claim own = Claim::of(sender, program_of(options_of(sender)));
    Claims claims{own, own};
    if (script_.one_in(32)) claims[script_.below(2)].text.fill(script_.any<char>());
    return claims;
  }

  wire::Member member(Rank rank) {
    wire::Member member{.life = rank + 1U, .rank = rank, .endpoint = local_endpoint(listener_)};
    if (rank == victim_) member = victims_own_.value_or(member);
    if (!script_.one_in(size_)) return member;
    member.life = script_.pick({member.life, std::uint64_t{0}, member.life + 1});
    member.generation = script_.mostly(0U);
    member.rank = script_.mostly(script_.pick({rank, rank + 1, size_}));
    member.cards = script_.mostly(member.cards);
    return member;
  }

  sim::Choices script_;
  /// With 18, rank 1 has both a parent and a child.
  const Rank size_ = script_.pick({2, 3, 18});
  const Rank victim_ = script_.below(2);
  const test::TemporaryFolder folder_;
  const os::Descriptor listener_ = try_listen({loopback_address, 0});
  std::optional<wire::Member> victims_own_;
};

}  // namespace
}  // namespace landfall::bootstrap

/// A forged report can make the rank dial any address, so there must be no way out.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> interfaces(
      if_nameindex(), if_freenameindex);
  if (interfaces && interfaces.get()[1].if_name == nullptr) return 0;
  std::fputs("run this with no network but loopback, as tests/fuzz/run does\n", stderr);
  std::_Exit(EXIT_FAILURE);
}

/// The input is a script of signed reports, rosters and answers for a rank that is joining. Its
/// `join` must fail, or give a roster that has each rank in its place.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  landfall::bootstrap::OtherRanks({data, size}).play();
  return 0;
}
