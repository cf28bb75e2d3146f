#include <cstdlib>

#include "membership/desk.hpp"
#include "tests/sim/choices.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t identity = 7;
constexpr Rank most_ranks = 4;

class Callers {
 public:
  explicit Callers(std::span<const std::byte> script) : script_(script) {}

  void play() {
    while (!script_.is_over()) {
      take(some_request());
      if (script_.one_in(16)) desk_.note_end(some_member(), /*is_to_be_retired=*/true);
      now_ += script_.pick<Clock::duration>({1ms, 100ms, 1s, 20s});
      desk_.decide(now_);
    }
    read_back();
  }

 private:
  void take(Request request) try {
    desk_.answer(std::move(request), now_);
  } catch (const Exception&) {
    return;
  }

  void read_back() {
    History copy;
    while (copy.length() < desk_.log().length()) {
      const Reply answer = desk_.answer(request::Read{copy.length()}, now_ + 1h);
      for (const Entry& entry : decode(std::get<reply::Entries>(answer).entries, "the answer"))
        copy.apply(entry);
    }
    for (std::size_t index = 0; index < desk_.log().jobs().size(); ++index) {
      const Transcript& own = desk_.log().jobs()[index].transcript();
      if (!copy.jobs().at(index).transcript().begins_with(own.length(), own.digest(own.length())))
        std::abort();
    }
  }

  [[nodiscard]] const Job& job() const {
    return desk_.log().jobs().empty() ? no_job_ : desk_.log().jobs().back();
  }

  Request some_request() {
    const Transcript& copy = job().transcript();
    const std::uint64_t length = script_.mostly(copy.length());
    const std::uint64_t digest = script_.mostly(copy.digest(copy.length()));
    const wire::Member member = some_member();
    if (script_.one_in(2)) return request::Report{member, length, digest, some_report()};
    std::string entry = encode(some_entry());
    if (script_.one_in(32)) entry.resize(script_.below(256));
    return script_.pick<Request>(
        {request::Read{length, script_.one_in(2)},
         request::Offer{script_.mostly(identity), script_.mostly(desk_.log().length()), entry},
         request::Restore{member.run, length, digest, entry}, request::Inquire{member.run},
         request::Ends{request::Ends::Kind(script_.below(4)), {member}},
         request::Census{member.run, script_.mostly(2000U)},
         request::Roll{member, length, digest, script_.mostly(job().changes())}});
  }

  wire::Member some_member() {
    wire::Member member = job().roster()[script_.below(job().size())];
    if (!script_.one_in(4)) return member;
    member.life = script_.below(16);
    member.generation = script_.mostly(member.generation + 1);
    member.rank = script_.mostly(member.rank);
    member.run = script_.mostly(member.run);
    return member;
  }

  Entry some_entry() {
    Entry entry{Entry::Kind(script_.below(9)), Roster(script_.below(most_ranks + 1)),
                script_.mostly<std::uint64_t>(script_.below(4))};
    for (Rank rank = 0; rank < entry.members.size(); ++rank) {
      entry.members[rank] = entry.kind == Entry::Kind::found
                                ? script_.mostly(wire::Member{.life = rank + 1, .rank = rank})
                                : some_member();
    }
    return entry;
  }

  wire::ViewReport some_report() {
    return {.changes = script_.mostly(job().changes()),
            .view = script_.mostly(job().view().number),
            .is_over = script_.one_in(2),
            .is_ready = script_.one_in(2),
            .peer_timeout_ms = script_.mostly(6000U),
            .unreachable = some_ranks(),
            .closed = some_ranks(),
            .broken = some_ranks(),
            .commit = script_.one_in(4) ? std::optional(wire::Commit{
                                              script_.mostly(job().view().number),
                                              script_.mostly<std::uint64_t>(script_.below(4))})
                                        : std::nullopt,
            .keeper = script_.mostly(identity),
            .term = script_.mostly<std::uint64_t>(1),
            .knows_a_sure_keeper = script_.one_in(2),
            .backed = script_.below(4)};
  }

  RankSet some_ranks() {
    RankSet ranks;
    while (script_.one_in(4)) ranks.insert(script_.below(script_.one_in(8) ? 200 : most_ranks + 1));
    return ranks;
  }

  sim::Choices script_;
  Desk desk_{storage_for_keeper({}), identity, {script_.pick({0s, 5s}), script_.one_in(2)}};
  Clock::time_point now_{1h};
  Job no_job_{Roster(1)};
};

}  // namespace
}  // namespace landfall::membership

/// The input is a script of calls to a keeper, with sound checksums around nonsense. The keeper may
/// refuse a call, but it must go on deciding, and a rank must still be able to read its log.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  landfall::membership::Callers({data, size}).play();
  return 0;
}
