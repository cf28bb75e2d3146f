#pragma once

#include <deque>
#include <map>
#include <memory>

#include "tests/sim/scenario/stage.hpp"

namespace landfall::protocol {
struct Envelope;
}

namespace landfall::sim {

class Process;

/// How an application answers what it did not ask for.
struct Habits {
  Duration longest_hold = 1ms;  ///< Of a subscription's message, or an undecided offer.
  unsigned readmits_in_four = 4;
  bool has_urgent_channels = false;  ///< Most processes declare them at once, some late or never.
};

/// The program in one process. It posts as Node and Channel do, and records all that it sees.
class Application {
 public:
  Application(Stage& stage, Life& life, Station& station, const protocol::Config& config,
              std::span<const wire::Member> roster, Habits habits);
  ~Application();

  /// Posts the operation that `plan` describes, unless the process has crashed.
  void post(Record plan, std::int32_t priority = 0);
  /// Cancels one of its pending operations.
  void cancel_something();
  void revoke(ChannelId channel);
  void make_urgent(ChannelId channel);
  void watch(const Sources& peers);
  /// From now on it hears no peer events, and so readmits nobody.
  void drop_handler();
  void close();
  /// Nothing that it does is seen any more. It closes, out of sight, to give its memory back.
  void crash(Station::State state);
  /// Releases every message and decides every offer, now and from now on.
  void stop_holding();

  [[nodiscard]] const Life& life() const { return life_; }
  /// The id of a recent post, counting back from the last.
  [[nodiscard]] std::uint64_t id_of_post(std::size_t back) const {
    return back < posted_.size() ? posted_[posted_.size() - 1 - back].id : 0;
  }
  /// Its header is left to the few that need it, since that brings in all of the engine.
  Process& process() { return *process_; }
  Station& station();

 private:
  struct Posted {
    Application* application;
    Record* record;
    std::uint64_t id;
  };

  Record& add_record(Record plan);
  protocol::Operation& make_operation(Record& record);
  void make_standing(protocol::Operation& operation, const Record& record);
  void complete(Record& record, Completion result);
  void handle_message(protocol::Operation& message, const Record& subscription);
  void decide_offer(std::uint64_t offer_id, const protocol::Envelope& envelope, Moment offered);
  void handle_event(const PeerEvent& event);
  void hold(Function<void()> release);
  Record* send_with(std::uint64_t id);
  void check_limits();

  Stage& stage_;
  World& world_;
  Life& life_;
  Habits habits_;
  const std::unique_ptr<Process> process_;
  std::deque<Posted> posted_;
  std::map<std::uint64_t, Function<void()>> held_;
  std::uint64_t holds_ = 0;
  std::uint64_t turns_ = 0;
  /// The messages and bytes that it holds of each subscription, by its record's number.
  std::map<std::size_t, std::pair<std::uint32_t, std::uint64_t>> unreleased_;
};

}  // namespace landfall::sim
