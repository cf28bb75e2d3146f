#pragma once

#include <atomic>
#include <condition_variable>
#include <set>

#include "launch/link/agents.hpp"
#include "launch/takeover/election.hpp"
#include "launch/takeover/ledger.hpp"

namespace landfall::launch {

/// A supervisor's end of the ledger of a lasting job. Whatever it writes holds it up until half of
/// the job has that, so one that has been cut off or replaced does nothing. This ends the process
/// when the supervisor has to step down.
class Council final : public Agents::Observer {
 public:
  /// What the supervisor has on one place.
  struct Stake {
    std::uint32_t ranks = 0;
    bool is_going = false;
  };
  /// It is called with the mutex of the agents. It notes what a successor must know.
  using Scribe = std::function<std::vector<Stake>(Notebook&)>;

  /// `agents` must outlive this object. `before_leaving` runs before a handover.
  Council(Agents& agents, Ledger ledger, std::function<void()> before_leaving);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }

  // These wait, and must not have the mutex.

  /// Comes before all else, once the agents are served. Returns the keeper's storage.
  std::shared_ptr<membership::Storage> open();
  /// Enters what has changed, and lets the agents have the orders that were held for that. Hands
  /// over if this host is going. Returns false if that is so, and no host stays.
  bool save(Notebook notebook, const Scribe& scribe);
  /// The job has ended, so the storage only throws from now on.
  void close();

  void on_arrival(Place place, const Hello& hello) override;
  void on_message(Place place, const Message& message) override;
  void on_tick(Clock::duration since_last) override;

 private:
  class Log;

  struct Follower {
    std::uint64_t life = 0;
    Position position{};
    bool is_resigning = false;
    bool is_dropped = false;
    // Of the records that are on their way to it.
    std::size_t awaited = 0;
    std::size_t bytes = 0;
  };

  void send_more();
  void enter(const Record& record, std::unique_lock<std::mutex>& lock);
  [[nodiscard]] Voters voters_for(const std::vector<Stake>& stakes) const;
  /// Null unless that very agent has called.
  [[nodiscard]] const Follower* follower_of(Place place, const Voter& voter) const;
  [[nodiscard]] bool is_heard(Place place, const Voter& voter) const;
  void let_the_dropped_go();
  [[nodiscard]] bool has_an_heir() const;

  Agents& agents_;
  Ledger ledger_;
  std::function<void()> before_leaving_;
  std::mutex writing_;  ///< One record is on its way at a time.
  std::condition_variable news_;
  std::map<Place, Follower> followers_;
  std::set<Place> behind_;  ///< They may lack records.
  std::map<Position, std::vector<Message>> messages_after_;
  std::size_t bytes_on_their_way_ = 0;
  std::atomic<bool> is_followed_ = false;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace landfall::launch
