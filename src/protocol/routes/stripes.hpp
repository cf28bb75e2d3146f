#pragma once

#include <map>
#include <vector>

#include "protocol/routes/pathfinder.hpp"

namespace landfall::protocol {

/// Finds out which of a peer's other addresses may carry its tiles too. Each that passes a trial is
/// a *stripe*.
///
/// A stall does not show which link is to blame. So any trouble takes all of the peer's stripes
/// away, and those that still work pass their next trial.
class Stripes {
 public:
  class Driver {
   public:
    virtual bool start_trial(const Pathfinder::Trial& trial) = 0;
    virtual void add_stripe(Rank peer, const Route& route) = 0;
    /// A stripe that has been in use has stopped working, or works again.
    virtual void report_stripe(Rank peer, const Route& route, bool works) = 0;

   protected:
    ~Driver() = default;
  };

  Stripes(const Config& config, const AwakeClock& clock, const Roster& roster, Driver& driver)
      : config_(config), clock_(clock), roster_(roster), driver_(driver) {}

  /// This rank is dialling the peer for tiles.
  void note_tiles(Rank peer);
  void note_traffic(Rank peer);
  void note_trouble(Rank peer);
  void note_passed(const Pathfinder::Trial& trial);
  void note_replaced(Rank rank) { peers_.erase(rank); }
  void handle_tick();

 private:
  struct Address {
    enum class State : std::uint8_t { unproven, working, doubted, retried, dead };

    Route route;
    State state = State::unproven;
  };

  struct Peer {
    std::vector<Address> addresses{};
    Time next_trials{};
    Duration pause{};  ///< After the last trials.
    bool has_traffic = true;
  };

  void try_addresses(Rank rank, Peer& peer);

  const Config& config_;
  const AwakeClock& clock_;
  const Roster& roster_;
  Driver& driver_;
  std::map<Rank, Peer> peers_;  ///< Only those with other addresses, and that have sent tiles.
};

}  // namespace landfall::protocol
