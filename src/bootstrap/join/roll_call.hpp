#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/address.hpp"
#include "bootstrap/rpc/connection.hpp"

namespace landfall::bootstrap {

/// Accounts for every other rank before a replacement's `join` may return. It makes no calls and
/// reads no clock itself. tests/model/fence.pml checks its rule.
///
/// A process that has not acknowledged the fence may still complete a receive from the old one,
/// however long it has been silent. So each rank's newest process must answer, or have closed, or
/// be dead by the word of its own host.
///
/// There are two rounds. The first only *claims* the rank, so a replacement that cannot finish
/// evicts nobody and wakes no survivor. There, a claimant of another rank stands in for it, or
/// ranks that are replaced together would wait for each other's old processes for ever.
class RollCall {
 public:
  using IsHere = std::function<bool(const Address&)>;
  /// Whether something that no firewall can fake says that refusals are not the process's end.
  using IsAlive = std::function<bool(const wire::Member&)>;

  /// Keeps the other ranks of `roster` up to date, and that of `self` at its newest other holder.
  RollCall(const wire::Member& self, std::vector<wire::Member>& roster, IsHere is_here,
           Clock::time_point now, IsAlive is_alive = {});

  /// Makes every process answer again.
  void begin_again(Clock::time_point now);
  void begin_fencing(std::uint32_t generation, Clock::time_point now);
  /// Takes in a process that has, or had, a rank.
  void learn(const wire::Member& member);
  /// A known process has just called with its fence, which will do for an answer to the claim. It
  /// may be too busy with readmissions to give one, and be waiting for this process meanwhile.
  void note_fence(const wire::Member& member);

  /// The processes to call now. Calls to one process may overlap.
  std::vector<wire::Member> next_calls(Clock::time_point now);
  /// `is_vacant` says that the address is this host's, and that nothing holds the port.
  void take(const wire::Member& called, const Outcome& outcome, bool is_vacant,
            Clock::time_point now);

  /// The ranks that are not accounted for.
  [[nodiscard]] std::vector<Rank> missing() const;
  /// The processes that have answered this round as running, by rank.
  [[nodiscard]] std::vector<wire::Member> running() const;
  [[nodiscard]] std::string explain(Rank missing) const;
  /// Whether a process that holds a rank has accepted this round's call.
  [[nodiscard]] bool is_accepted() const { return is_accepted_; }
  /// Every process has been called, and none is running or stopped, as far as that shows.
  [[nodiscard]] bool finds_no_job() const;
  /// Whether another process holds this rank at the generation of the fence, or a later one.
  [[nodiscard]] bool has_rival() const { return has_rival_; }
  /// By life: the replaced processes that the ranks have named as ones that may not know it.
  [[nodiscard]] const std::map<std::uint64_t, wire::Member>& former_members() const {
    return former_members_;
  }

 private:
  enum class State : std::uint8_t { uncalled, unreachable, silent, joining, running, gone };

  struct Process {
    wire::Member member;
    bool is_claimant = false;
    State state = State::uncalled;
    Clock::time_point next_call{};
    std::optional<Clock::time_point> refusing_since{};
    Clock::time_point refused_at{};
    std::optional<Clock::time_point> vouched_at{};
    bool is_behind_firewall = false;
    std::string problem{};

    [[nodiscard]] bool has_answered() const {
      return state == State::joining || state == State::running;
    }
  };

  using Processes = std::map<std::uint64_t, Process>;  // By life.

  [[nodiscard]] Process* find(const wire::Member& member);
  void note_claim(const wire::Member& claimant);
  void take_answer(Process& process, const wire::Letter& answer, Clock::time_point now);
  void take_report(Rank from, const wire::Letter& answer, Clock::time_point now);
  void take_failure(Process& process, const Outcome& outcome, Clock::time_point now);
  [[nodiscard]] bool is_settled(const Process& process) const;
  [[nodiscard]] bool is_settled(Rank rank) const;
  [[nodiscard]] bool has_refused_for_long(const Process& process) const;
  [[nodiscard]] bool is_in_the_open(const Address& address, const Process& refuser) const;
  [[nodiscard]] std::vector<Rank> awaited_fellows(Clock::time_point now);
  [[nodiscard]] std::vector<Process*> witnesses_of(const std::vector<Rank>& missing);
  [[nodiscard]] Process* next_informant(Clock::time_point now);

  wire::Member self_;
  std::vector<wire::Member>& roster_;
  IsHere is_here_;
  IsAlive is_alive_;
  std::vector<Processes> ranks_;
  std::map<Address, Clock::time_point> answered_at_;  ///< When a running rank last did, there.
  std::map<std::uint64_t, wire::Member> former_members_;
  std::vector<wire::Member> fellows_;  ///< Still joining when this fence began. They get it first.
  bool is_fencing_ = false;
  bool is_accepted_ = false;
  bool has_rival_ = false;
  bool has_holder_left_ = false;
  Clock::time_point began_at_;
  Clock::duration pause_{};  ///< Between two calls to one process.
  Clock::time_point next_question_{};
  Rank informant_;
};

}  // namespace landfall::bootstrap
