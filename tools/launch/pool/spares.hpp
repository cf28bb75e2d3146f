#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/directory/berths.hpp"
#include "landfall/hosts.hpp"
#include "launch/base/calendar.hpp"
#include "launch/base/notebook.hpp"
#include "launch/base/place.hpp"

namespace landfall::launch {

/// Room for one rank under an agent.
struct Berth {
  HostSlot slot;
  Place place = 0;
  bootstrap::PortTurn turn{};

  /// What the rank's process, and those that look for it, are told.
  [[nodiscard]] std::string line_for(Rank rank) const {
    return bootstrap::BerthOfRank{rank, slot, turn}.line();
  }

  static auto fields(auto& m) {
    return std::tie(m.slot.host, m.slot.port, m.slot.login, m.slot.rack, m.place, m.turn.earlier,
                    m.turn.listed);
  }
};

/// One for each slot, in the place that `place_for` gives it.
std::vector<Berth> berths_for(std::span<const HostSlot> slots,
                              absl::FunctionRef<Place(const HostSlot&)> place_for);

/// The berths that have no process: those that are ready for one, and those of hosts that are away.
class Spares {
 public:
  static constexpr std::chrono::seconds first_pause{5};
  static constexpr std::chrono::hours longest_pause{1};

  struct Absence {
    std::vector<Berth> berths{};
    /// Otherwise the host is in use, and only these berths of it are not.
    bool is_whole = false;
    /// When it may be used again. The maximum: once the user has added it.
    Calendar::time_point until = Calendar::time_point::max();
    Calendar::time_point first_try{};  ///< To start an agent there.
    bool is_asked_for = false;         ///< The user is adding it, whatever those two say.
    bool has_lost_its_agent = false;
    bool is_slow = false;  ///< Nothing else speaks against it.
    /// The life of the agent that was last seen in each place. The next may follow it with no gap.
    std::map<Place, std::uint64_t> lives{};
    /// No other supervisor needs it, and each change of a page goes to all agents.
    Calendar::time_point next_try{};

    /// Whether the job wants it back, now or later.
    [[nodiscard]] bool is_awaited() const {
      return is_asked_for || until != Calendar::time_point::max();
    }
    [[nodiscard]] bool is_time_to_try(Calendar::time_point now) const {
      return is_awaited() && now >= next_try && (is_asked_for || now >= first_try);
    }
    /// The longer a host has been gone, the less likely it is to return.
    void note_try(Calendar::time_point now);

    static auto fields(auto& m) {
      return std::tie(m.berths, m.is_whole, m.until, m.first_try, m.is_asked_for,
                      m.has_lost_its_agent, m.is_slow, m.lives);
    }
  };

  Spares() = default;
  explicit Spares(std::vector<Berth> ready) : ready_(std::move(ready)) {}

  [[nodiscard]] const std::vector<Berth>& ready() const { return ready_; }
  /// By host.
  std::map<std::string, Absence>& absences() { return absences_; }

  void for_each(absl::FunctionRef<void(const Berth&)> visit) const;

  std::optional<Berth> take(absl::FunctionRef<bool(const Berth&)> is_fit);
  /// It is ready, unless its host is away.
  void put(const Berth& berth);
  /// Only the user brings these back.
  void set_aside(const Berth& berth) { absences_[berth.slot.host].berths.push_back(berth); }
  Absence& set_aside(const std::string& host);
  /// The host may come back after a pause. That doubles with each loss, until the host has lasted
  /// for the longest pause. Nothing changes for one that is away already.
  Absence& note_loss(const std::string& host, Calendar::time_point now);
  void bring_back(const std::string& host);
  void set_aside_as_slow(const std::string& host, Calendar::time_point until);
  /// That host, or else all. Returns whether any was away only for being slow.
  bool bring_back_if_slow(const std::optional<std::string>& host = {});

  /// Each host that has been away has a page of its own.
  void remember(Notebook& notebook) const;
  void recall(const Notebook& kept);

 private:
  struct Losses {
    std::uint32_t count = 0;
    Calendar::time_point forgotten_at{};

    static auto fields(auto& m) { return std::tie(m.count, m.forgotten_at); }
  };

  struct Page {
    std::optional<Absence> absence{};
    Losses losses{};

    static auto fields(auto& m) { return std::tie(m.absence, m.losses); }
  };

  std::vector<Berth> ready_;
  std::map<std::string, Absence> absences_;
  std::map<std::string, Losses> losses_;  ///< Of every host that has been away.
};

}  // namespace landfall::launch
