#pragma once

#include <algorithm>
#include <deque>
#include <set>
#include <string>

#include "chaos/checker/checker.hpp"

namespace landfall::chaos {

/// Builds a history by hand. Three ranks join at 0 s and close at 100 s, unless a test says
/// otherwise. Processes are named by their place here: 0 to 2, and then each restart.
class Story {
 public:
  struct Pair {
    Operation& send;
    Operation& receive;
  };

  Story() {
    for (Rank rank = 0; rank < 3; ++rank) start(rank, 0);
  }

  static Micros at(double seconds) { return static_cast<Micros>((1000 + seconds) * second); }

  /// The process joins 0.1 s later.
  std::size_t start(Rank rank, double seconds) {
    const auto number = static_cast<unsigned>(std::ranges::count(processes_, rank, &Process::rank));
    processes_.push_back({rank, number});
    const std::size_t process = processes_.size() - 1;
    note(process, Happening::started, no_peer, seconds);
    note(process, Happening::joined, no_peer, seconds + 0.1, number);
    return process;
  }

  /// For the processes so far.
  void set_timeout(unsigned milliseconds) {
    for (Process& process : processes_) process.notes.front().generation = milliseconds;
  }

  void close(std::size_t process, double seconds, double took = 0.01) {
    processes_[process].ended = true;
    note(process, Happening::closing, no_peer, seconds);
    note(process, Happening::closed, no_peer, seconds + took);
  }

  void crash(std::size_t process, double seconds) {
    processes_[process].ended = true;
    sample(process, {.at_us = at(seconds)});
  }

  void kill(std::size_t process, double seconds) {
    crash(process, seconds);
    fault(Fault::Kind::kill, processes_[process].rank, seconds, seconds);
  }

  Fault& fault(Fault::Kind kind, Rank rank, double from, double to, RankSet others = 0) {
    faults_.push_back({kind, only(rank), others == 0 ? ~only(rank) : others, at(from), at(to)});
    return faults_.back();
  }

  void note(std::size_t process, Happening kind, Rank peer, double seconds,
            unsigned generation = 0) {
    processes_[process].notes.push_back(
        {.at_us = at(seconds), .peer = peer, .generation = generation, .kind = kind});
  }

  /// A loss, and the readmission that ends it.
  void apart(std::size_t process, Rank peer, double from, double to, unsigned generation = 0,
             std::string_view cause = {}) {
    note(process, Happening::lost, peer, from);
    std::ranges::copy(cause, processes_[process].notes.back().cause.begin());
    note(process, Happening::readmitted, peer, to, generation);
  }

  void sample(std::size_t process, Sample sample) { processes_[process].samples.push_back(sample); }

  /// A turn of its worker, before which that had run all that was queued.
  void late(std::size_t process, double from, double to) {
    processes_[process].turns.push_back({at(from), at(from), at(to)});
  }

  void starve(std::size_t process, double from, double to) {
    processes_[process].starvations.push_back({at(from), at(to)});
  }

  /// More of a tile has arrived.
  void grow(std::size_t process, Rank source, double seconds) {
    processes_[process].growths.push_back({at(seconds), source, 1 << 20});
  }

  Operation& post(std::size_t process, Call call, Rank peer, double from, double to,
                  ErrorCode code = ErrorCode::ok) {
    return processes_[process].operations.emplace_back(
        Operation{.message = ++last_message_,
                  .peers = only(peer),
                  .posted_us = at(from),
                  .ready_us = at(to),
                  .code = code,
                  .delivery = code == ErrorCode::ok ? Delivery::delivered : Delivery::unknown,
                  .peer = static_cast<std::uint8_t>(peer),
                  .completions = 1,
                  .kind = call});
  }

  /// The receive completes at `to`, and the send 0.01 s later.
  Pair transfer(std::size_t sender, std::size_t receiver, double from, double to) {
    Operation& send = post(sender, Call::send, processes_[receiver].rank, from, to + 0.01);
    Operation& receive = post(receiver, Call::receive, processes_[sender].rank, from, to);
    receive.message = send.message;
    return {send, receive};
  }

  [[nodiscard]] Verdict verdict(Leeway leeway = {}) const {
    Story whole = *this;
    History history{.faults = faults_};
    for (std::size_t index = 0; index < processes_.size(); ++index) {
      if (!processes_[index].ended) whole.close(index, 100);
      history.lives.push_back(life_of(whole.processes_[index]));
    }
    std::ranges::stable_sort(history.lives, {}, &Life::rank);
    return judge(history, leeway);
  }

  [[nodiscard]] std::set<std::string> broken_rules(Leeway leeway = {}) const {
    std::set<std::string> rules;
    for (const auto& [rule, breach] : verdict(leeway).breaches) rules.insert(rule);
    return rules;
  }

 private:
  struct Process {
    Rank rank;
    unsigned number;
    std::deque<Operation> operations{};
    std::vector<Note> notes{};
    std::vector<Sample> samples{};
    std::vector<Turn> turns{};
    std::vector<Growth> growths{};
    std::vector<Starvation> starvations{};
    bool ended = false;
  };

  static Life life_of(const Process& process) {
    Life life{
        process.rank,    process.number,     {process.operations.begin(), process.operations.end()},
        process.notes,   process.samples,    process.turns,
        process.growths, process.starvations};
    const auto order_at = [](Micros time_us) {
      return static_cast<std::uint32_t>(time_us - at(0));
    };
    for (Operation& operation : life.operations) operation.order = order_at(operation.ready_us);
    for (Note& note : life.notes) note.order = order_at(note.at_us);
    std::ranges::stable_sort(life.notes, {}, &Note::at_us);
    return life;
  }

  std::deque<Process> processes_;
  std::vector<Fault> faults_;
  MessageId last_message_ = 0;
};

}  // namespace landfall::chaos
