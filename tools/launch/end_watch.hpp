#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "launch/host_probes.hpp"
#include "launch/rank_set.hpp"
#include "launch/silence.hpp"

namespace landfall::launch {

/// How to reach the host of a rank.
struct Hosts {
  std::function<Command(Rank)>
      await_end;                         ///< Gives the command that runs `keeper::await_end` there.
  std::function<Command(Rank)> probe;    ///< The same for `keeper::probe`.
  std::function<void(Rank)> disconnect;  ///< Gives up any connection that it shares with others.
};

/// Finds remote ranks that have ended although their ssh has not, or whose hosts have fallen
/// silent. It sends the pulses without which a host ends its ranks.
///
/// A rank's output closes with a farewell that has its exit code. After that, ssh may linger for
/// other ranks that share its connection, or for a daemon that keeps the output open. And while
/// nobody reads our output, the farewell waits behind the rank's last lines. Only then is the host
/// asked, and once the rank is gone those lines are taken into memory.
class EndWatch {
 public:
  EndWatch(RankSet& ranks, Hosts hosts);

  /// Has the process of each such rank count as ended. Returns when to call it again.
  Clock::time_point look_after(const std::set<Rank>& live);
  /// Whether the rank's host has lately said that a signal has stopped it.
  [[nodiscard]] bool is_stopped(Rank rank) const;
  /// Whether its host is well on the way to being lost.
  [[nodiscard]] bool is_silent(Rank rank) const;

 private:
  struct Question {
    explicit Question(const ProcessSpec& spec) : process(spec), answer(spec.output) {}
    Process process;
    std::filesystem::path answer;
  };

  /// Of one process of a rank.
  struct Watch {
    unsigned restarts = 0;
    std::vector<Seams::Level> levels{};  ///< Of its pipes, at the last look.
    Silence silence{};
    std::optional<Exit> farewell{};
    std::shared_ptr<Question> question{};
    Clock::time_point ask_from{};
    std::size_t bytes_to_take = 0;
  };

  void look_at(Rank rank, Watch& watch);
  void count_silence(Rank rank, Watch& watch, bool is_full);
  void ask_host(Rank rank, Watch& watch);
  static void take_answer(Watch& watch);
  void take_output(Rank rank, Watch& watch);

  RankSet& ranks_;
  Hosts hosts_;
  HostProbes probes_{ranks_.guardian()};
  std::map<Rank, Watch> watches_;
  /// None is ended early, since its ssh may have come to carry other connections.
  std::vector<std::shared_ptr<Question>> questions_;
  std::uint64_t questions_asked_ = 0;
  Clock::time_point next_look_;
  Clock::duration since_last_look_{};  ///< It has a cap, so that a pause here condemns no host.
  unsigned questions_left_ = 0;        ///< In this look.
  std::size_t held_bytes_ = 0;
};

}  // namespace landfall::launch
