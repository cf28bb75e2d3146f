#include "chaos/injector/fault_injector.hpp"

#include <algorithm>
#include <csignal>
#include <deque>
#include <thread>

#include "chaos/injector/process_group.hpp"
#include "chaos/random.hpp"
#include "chaos/record/history.hpp"
#include "chaos/workload/quiet_links.hpp"
#include "chaos/workload/timer_queue.hpp"

namespace landfall::chaos {
namespace {

using Kind = Fault::Kind;
using Place = ProcessGroup::Place;

/// Ranks wait up to 25 s for their operations to complete, and then have 10 s to close.
constexpr Micros shutdown_timeout_us = 40 * second;

constexpr std::chrono::milliseconds tick{5};

/// Whether a new process starts while the old one is stopped, which then wakes up beside it.
enum class Replacement : std::uint8_t { none, sometimes, at_once };

/// Starts faults at random times. A rank is the victim of one at a time, and at least half of the
/// ranks are usually left alone, so that there are healthy pairs to watch.
class FaultInjector {
 public:
  FaultInjector(Rank ranks, const Load& load, FaultMix fault_mix,
                const std::filesystem::path& folder)
      : processes_(ranks, load, folder),
        random_(Random(load.seed).fork(0)),
        fault_mix_(fault_mix),
        all_(everyone(ranks)),
        quiet_links_(quiet_links(ranks)),
        until_us_(load.until_us),
        folder_(folder) {}

  std::vector<std::string> run() {
    Micros next_us = now_us() + second;
    await_start();
    while (now_us() < until_us_ ||
           (!timers_.empty() && now_us() < until_us_ + shutdown_timeout_us)) {
      if (now_us() >= next_us && fault_mix_ != FaultMix::none) {
        inject();
        next_us = now_us() + random_.between(0, 2 * second);
      }
      timers_.run_due();
      std::this_thread::sleep_for(tick);
    }
    write_faults(faults_file(folder_), {faults_.begin(), faults_.end()});
    return processes_.wait_for_all(until_us_ + shutdown_timeout_us);
  }

 private:
  [[nodiscard]] Micros time_left_us() const { return until_us_ - now_us() - second; }

  /// A draw that found the ranks still joining would be spent, and the seed would give other
  /// faults.
  void await_start() {
    for (const Rank rank : ranks_in(all_)) {
      while (!has_joined_or_ended(rank) && now_us() < until_us_) std::this_thread::sleep_for(tick);
    }
    for (const Rank rank : ranks_in(all_)) release_when_joined(rank);
    timers_.run_due();
  }

  [[nodiscard]] bool has_joined_or_ended(Rank rank) {
    return processes_.has_reached(rank, Happening::joined) ||
           processes_.has_ended(processes_.host_of(rank));
  }

  void inject() {
    if (fault_mix_ == FaultMix::links) return kill_a_link();
    if (fault_mix_ == FaultMix::everything) {
      if (random_.one_in(8)) return replace_while_a_rank_is_away();
      if (!quiet_links_.empty() && random_.one_in(6)) return cut_a_quiet_link();
    }
    const Kind kind = draw_kind();
    const RankSet victims = draw_victims(kind);
    const Micros duration_us = draw_duration(kind);
    if (victims == 0 || duration_us > time_left_us()) return;
    strike(kind, victims, duration_us);
  }

  void strike(Kind kind, RankSet victims, Micros duration_us) {
    busy_ |= victims;
    Fault& fault = begin(kind, victims);
    switch (kind) {
      case Kind::kill:
      case Kind::leave:
        return end_processes(fault, duration_us);
      case Kind::stop:
        return stop(
            fault, duration_us,
            fault_mix_ == FaultMix::everything ? Replacement::sometimes : Replacement::none);
      case Kind::cut:
      case Kind::mute:
        fault.others = draw_others(all_ & ~cut_off_ & ~victims);
        return cut(fault, duration_us);
      case Kind::dead_link:
        return cut(fault, duration_us);
      case Kind::reset:
        return reset(fault);
      case Kind::corrupt:
        return corrupt(fault, duration_us);
      case Kind::reject:
      case Kind::sever:
      case Kind::firewall:
        return filter(fault, duration_us);
    }
  }

  /// The rank's peers readmit it within a second of its return. It is busy until then.
  void harm_while_readmitted(Rank rank) {
    timers_.after(random_.spread(millisecond, second), [this, rank] {
      const Kind kind = random_.pick<Kind>({Kind::cut, Kind::mute, Kind::reject, Kind::firewall});
      const Micros duration_us = draw_duration(kind);
      if (duration_us > time_left_us()) return release(only(rank));
      strike(kind, only(rank), duration_us);
    });
  }

  /// One rank is paused or cut off for the whole time that another is being replaced. The old
  /// process keeps sending briefly first, so that its stale bytes are queued for that rank.
  void replace_while_a_rank_is_away() {
    const Micros absence_us = random_.between(4'500 * millisecond, 12 * second);
    const RankSet absentee = draw_victim(0);
    const RankSet old = draw_victim(absentee);
    if (!has_room() || old == 0 || absence_us > time_left_us()) return;
    busy_ |= absentee | old;
    Fault& absence = begin(random_.one_in(2) ? Kind::stop : Kind::cut, absentee);
    if (absence.kind == Kind::stop) {
      stop(absence, absence_us, Replacement::none);
    } else {
      absence.others = all_ & ~cut_off_ & ~absentee;
      cut(absence, absence_us);
    }
    const Micros lead_us = random_.spread(10 * millisecond, 300 * millisecond);
    timers_.after(lead_us, [this, old, rest_us = absence_us - lead_us] {
      if (random_.one_in(2)) return end_processes(begin(Kind::kill, old), millisecond);
      stop(begin(Kind::stop, old), rest_us + random_.between(-second, second / 2),
           Replacement::at_once);
    });
  }

  void cut_a_quiet_link() {
    const Micros duration_us = random_.between(10'500 * millisecond, 12 * second);
    const RankSet link = random_.pick(quiet_links_);
    if ((link & busy_) != 0 || duration_us > time_left_us()) return;
    // Both ends are spared other faults, which would hide this one.
    busy_ |= link;
    Fault& fault =
        begin(random_.one_in(3) ? Kind::mute : Kind::cut, only(random_.pick(ranks_in(link))));
    fault.others = link & ~fault.ranks;
    cut(fault, duration_us);
    timers_.after(duration_us, [this, &fault] { release(fault.others); });
  }

  /// Each rank has one dead link at most, so every third rank can relay.
  void kill_a_link() {
    const Micros duration_us = std::min(random_.between(second, 14 * second), time_left_us());
    const RankSet one = draw_victim(0);
    const RankSet other = draw_victim(one);
    if (other == 0 || (one | other) == all_ || duration_us < second) return;
    busy_ |= one | other;
    Fault& fault = begin(Kind::dead_link, one);
    fault.others = other;
    cut(fault, duration_us);
    const bool is_both_ways = random_.one_in(2);
    fault.detail = is_both_ways ? "both ways" : "one way";
    if (is_both_ways) processes_.cut(other, one);
    timers_.after(duration_us, [=, this] {
      processes_.heal(other, one);
      release(other);
    });
  }

  [[nodiscard]] bool has_room() const { return std::popcount(busy_) < std::popcount(all_) / 2; }

  /// One rank that has no fault at present, or none.
  RankSet draw_victim(RankSet spared) {
    const RankSet candidates = all_ & ~busy_ & ~spared;
    return candidates == 0 ? 0 : only(random_.pick(ranks_in(candidates)));
  }

  Fault& begin(Kind kind, RankSet victims) {
    return faults_.emplace_back(Fault{kind, victims, ~victims, now_us(), now_us()});
  }

  static void undo(Fault& fault, const std::function<void()>& steps) {
    const Micros began_us = now_us();
    steps();
    fault.end_us = now_us();
    fault.ramp_us = std::max(fault.ramp_us, fault.end_us - began_us);
  }

  Kind draw_kind() {
    if (fault_mix_ == FaultMix::restarts) return random_.one_in(3) ? Kind::leave : Kind::kill;
    if (fault_mix_ == FaultMix::connections) {
      return random_.pick<Kind>({Kind::sever, Kind::sever, Kind::sever, Kind::firewall,
                                 Kind::firewall, Kind::firewall, Kind::reject, Kind::kill});
    }
    if (fault_mix_ == FaultMix::hiccups || random_.one_in(2)) {
      return random_.pick<Kind>(
          {Kind::stop, Kind::cut, Kind::mute, Kind::reset, Kind::reset, Kind::corrupt});
    }
    return random_.pick<Kind>(
        {Kind::kill, Kind::kill, Kind::leave, Kind::stop, Kind::stop, Kind::cut, Kind::mute});
  }

  Micros draw_duration(Kind kind) {
    if (kind == Kind::reset) return 0;
    if (kind == Kind::corrupt) return random_.between(300 * millisecond, 2 * second);
    // Only a fault that outlasts the deadline shows a stall that its end would have mended.
    if (fault_mix_ == FaultMix::connections && kind != Kind::kill && random_.one_in(2))
      return random_.between(11 * second, 14 * second);
    const bool is_long = fault_mix_ == FaultMix::everything && random_.one_in(3);
    if (is_long)
      return random_.between(random_.one_in(3) ? 3 * second : 10'500 * millisecond, 12 * second);
    if (random_.one_in(2)) return random_.between(4 * second, 4'850 * millisecond);
    return random_.spread(20 * millisecond, 4 * second);
  }

  /// Usually one rank, and occasionally the most that are allowed.
  RankSet draw_victims(Kind kind) {
    const bool spares_first = fault_mix_ == FaultMix::restarts;
    const bool is_mass = fault_mix_ != FaultMix::connections && kind != Kind::reset &&
                         kind != Kind::corrupt && random_.one_in(8);
    const int size = std::popcount(all_);
    // Short faults at both ends of a pair would add up to a long one.
    const int most_busy = fault_mix_ == FaultMix::hiccups ? 1 : is_mass ? size * 3 / 4 : size / 2;
    RankSet victims = 0;
    while (std::popcount(busy_ | victims) < most_busy && (victims == 0 || is_mass)) {
      victims |= draw_victim(victims | RankSet{spares_first});
    }
    return victims;
  }

  RankSet draw_others(RankSet candidates) {
    const RankSet some = random_.one_in(3) ? candidates : candidates & random_.next();
    return some != 0 ? some : only(random_.pick(ranks_in(candidates)));
  }

  void end_processes(const Fault& fault, Micros down_us) {
    for (const Rank rank : ranks_in(fault.ranks)) {
      const ProcessGroup::Host host = processes_.host_of(rank);
      processes_.signal(host, fault.kind == Kind::kill ? SIGKILL : SIGTERM);
      timers_.after(down_us, [this, rank, host] {
        when([this, host] { return processes_.has_ended(host); }, [this, rank] { restart(rank); });
      });
    }
  }

  /// Some replacements are themselves killed while they join, or just after.
  void restart(Rank rank) {
    processes_.start(
        rank, random_.pick<Place>({Place::same_address, Place::other_port, Place::other_host}));
    if (!random_.one_in(8) || now_us() > until_us_ - 2 * second) return release_when_joined(rank);
    when([this, rank] { return processes_.has_reached(rank, Happening::started); },
         [this, rank] {
           end_processes(begin(Kind::kill, only(rank)), random_.spread(millisecond, second));
         });
  }

  void stop(Fault& fault, Micros duration_us, Replacement replacement) {
    for (const Rank rank : ranks_in(fault.ranks)) {
      const ProcessGroup::Host host = processes_.host_of(rank);
      processes_.signal(host, SIGSTOP);
      const bool at_once = replacement == Replacement::at_once;
      const bool replaced = at_once || (replacement == Replacement::sometimes && random_.one_in(4));
      if (replaced) {
        timers_.after(at_once ? 0 : random_.between(0, duration_us - 1),
                      [this, rank] { processes_.start(rank, Place::other_host); });
      }
      timers_.after(duration_us, [this, &fault, rank, host, replaced] {
        processes_.signal(host, SIGCONT);
        fault.end_us = now_us();
        when([this, host, replaced] { return !replaced || processes_.has_ended(host); },
             [this, rank] { release_when_joined(rank); });
      });
    }
  }

  void cut(Fault& fault, Micros duration_us) {
    cut_off_ |= fault.ranks;
    processes_.cut(fault.ranks, fault.others);
    if (fault.kind == Kind::cut) processes_.cut(fault.others, fault.ranks);
    fault.ramp_us = now_us() - fault.start_us;
    timers_.after(duration_us, [this, &fault] {
      undo(fault, [&] {
        processes_.heal(fault.ranks, fault.others);
        if (fault.kind == Kind::cut) processes_.heal(fault.others, fault.ranks);
      });
      cut_off_ &= ~fault.ranks;
      release(fault.ranks);
    });
  }

  void filter(Fault& fault, Micros duration_us) {
    const Rank rank = std::countr_zero(fault.ranks);
    fault.others = draw_others(all_ & ~fault.ranks);
    PacketFilter rules = processes_.packet_filter(rank, fault.others);
    rules.raise(fault.kind, random_);
    fault.ramp_us = now_us() - fault.start_us;
    timers_.after(fault.start_us + duration_us - now_us(), [this, &fault, rank, rules,
                                                            duration_us]() mutable {
      undo(fault, [&] { fault.detail = rules.lift(); });
      const bool has_lost_peers = fault.kind == Kind::reject && duration_us > 10 * second;
      has_lost_peers ? harm_while_readmitted(rank) : release(fault.ranks);
    });
  }

  void reset(Fault& fault) {
    fault.others = draw_others(all_ & ~fault.ranks);
    processes_.reset_connections(std::countr_zero(fault.ranks), fault.others);
    fault.end_us = now_us();
    release(fault.ranks);
  }

  void corrupt(Fault& fault, Micros duration_us) {
    const std::shared_future<std::string> relay =
        processes_.flip_bits(std::countr_zero(fault.ranks), duration_us, random_.next());
    when([relay] { return relay.wait_for(std::chrono::seconds(0)) == std::future_status::ready; },
         [this, &fault, relay] {
           relay.get();
           fault.end_us = now_us();
           release(fault.ranks);
         });
  }

  void release_when_joined(Rank rank) {
    busy_ |= only(rank);
    when([this, rank] { return has_joined_or_ended(rank); },
         [this, rank] {
           if (fault_mix_ == FaultMix::connections && processes_.has_restarted(rank))
             return harm_while_readmitted(rank);
           release(only(rank));
         });
  }

  void release(RankSet ranks) {
    const Micros rest_us = fault_mix_ == FaultMix::hiccups ? 3 * second : 0;
    timers_.after(rest_us, [this, ranks] { busy_ &= ~ranks; });
  }

  void when(const std::function<bool()>& condition, const std::function<void()>& action) {
    if (condition()) return action();
    timers_.after(5 * millisecond, [this, condition, action] { when(condition, action); });
  }

  ProcessGroup processes_;
  Random random_;
  FaultMix fault_mix_;
  RankSet all_;
  std::vector<RankSet> quiet_links_;
  Micros until_us_;
  std::filesystem::path folder_;
  std::deque<Fault> faults_;
  TimerQueue timers_;
  RankSet busy_ = 0;
  RankSet cut_off_ = 0;  ///< Left out of other cuts, whose healing would undo theirs.
};

}  // namespace

std::vector<std::string> run_with_faults(Rank ranks, const Load& load, FaultMix fault_mix,
                                         const std::filesystem::path& folder) {
  return FaultInjector(ranks, load, fault_mix, folder).run();
}

}  // namespace landfall::chaos
