#include "chaos/conductor/conductor.hpp"

#include <algorithm>
#include <csignal>
#include <deque>
#include <thread>

#include "chaos/conductor/troupe.hpp"
#include "chaos/dice.hpp"
#include "chaos/record/history.hpp"
#include "chaos/workload/agenda.hpp"
#include "chaos/workload/quiet_links.hpp"

namespace landfall::chaos {
namespace {

using Kind = Fault::Kind;
using Place = Troupe::Place;

/// Ranks give up settling after 25 s, and then have 10 s to close.
constexpr Micros longest_ending_us = 40 * second;

/// Whether a new process starts while the old one is stopped, which then wakes up beside it.
enum class Replacement : std::uint8_t { none, sometimes, at_once };

/// Starts faults at random times. A rank is the victim of one at a time, and at least half of the
/// ranks are usually left alone, so that there are healthy pairs to watch.
class Conductor {
 public:
  Conductor(Rank ranks, const Load& load, Repertoire repertoire,
            const std::filesystem::path& folder)
      : troupe_(ranks, load, folder),
        dice_(Dice(load.seed).fork(0)),
        repertoire_(repertoire),
        all_(everyone(ranks)),
        quiet_links_(quiet_links(ranks)),
        until_us_(load.until_us),
        folder_(folder) {
    for (const Rank rank : ranks_in(all_)) release_when_joined(rank);
  }

  std::vector<std::string> run() {
    Micros next_us = now_us() + second;
    while (now_us() < until_us_ || (!agenda_.empty() && now_us() < until_us_ + longest_ending_us)) {
      if (now_us() >= next_us && repertoire_ != Repertoire::none) {
        strike();
        next_us = now_us() + dice_.between(0, 2 * second);
      }
      agenda_.run_due();
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    write_faults(faults_file(folder_), {faults_.begin(), faults_.end()});
    return troupe_.wait_for_all(until_us_ + longest_ending_us);
  }

 private:
  [[nodiscard]] Micros time_left_us() const { return until_us_ - now_us() - second; }

  void strike() {
    if (repertoire_ == Repertoire::everything) {
      if (dice_.one_in(8)) return replace_behind_a_ranks_back();
      if (!quiet_links_.empty() && dice_.one_in(6)) return cut_a_quiet_link();
    }
    const Kind kind = draw_kind();
    const RankSet victims = draw_victims(kind);
    const Micros duration_us = draw_duration(kind);
    if (victims == 0 || duration_us > time_left_us()) return;
    busy_ |= victims;
    Fault& fault = begin(kind, victims);
    switch (kind) {
      case Kind::kill:
      case Kind::leave:
        return end_processes(fault, duration_us);
      case Kind::stop:
        return stop(
            fault, duration_us,
            repertoire_ == Repertoire::everything ? Replacement::sometimes : Replacement::none);
      case Kind::cut:
      case Kind::mute:
        fault.others = draw_others(all_ & ~cut_off_ & ~victims);
        return cut(fault, duration_us);
      case Kind::reset:
        return reset(fault);
      case Kind::corrupt:
        return corrupt(fault, duration_us);
    }
  }

  /// One rank is paused or cut off for all the time in which another is replaced. The old process
  /// goes on sending for a moment first, so that its bytes lie in wait.
  void replace_behind_a_ranks_back() {
    const Micros absence_us = dice_.between(4'500 * millisecond, 12 * second);
    const RankSet absentee = draw_victim(0);
    const RankSet old = draw_victim(absentee);
    if (!has_room() || old == 0 || absence_us > time_left_us()) return;
    busy_ |= absentee | old;
    Fault& absence = begin(dice_.one_in(2) ? Kind::stop : Kind::cut, absentee);
    if (absence.kind == Kind::stop) {
      stop(absence, absence_us, Replacement::none);
    } else {
      absence.others = all_ & ~cut_off_ & ~absentee;
      cut(absence, absence_us);
    }
    const Micros lead_us = dice_.spread(10 * millisecond, 300 * millisecond);
    agenda_.after(lead_us, [this, old, rest_us = absence_us - lead_us] {
      if (dice_.one_in(2)) return end_processes(begin(Kind::kill, old), millisecond);
      stop(begin(Kind::stop, old), rest_us + dice_.between(-second, second / 2),
           Replacement::at_once);
    });
  }

  void cut_a_quiet_link() {
    const Micros duration_us = dice_.between(10'500 * millisecond, 12 * second);
    const RankSet link = dice_.pick(quiet_links_);
    if ((link & busy_) != 0 || duration_us > time_left_us()) return;
    // Both ends are spared other faults, which would hide this one.
    busy_ |= link;
    Fault& fault =
        begin(dice_.one_in(3) ? Kind::mute : Kind::cut, only(dice_.pick(ranks_in(link))));
    fault.others = link & ~fault.ranks;
    cut(fault, duration_us);
    agenda_.after(duration_us, [this, &fault] { release(fault.others); });
  }

  [[nodiscard]] bool has_room() const { return std::popcount(busy_) < std::popcount(all_) / 2; }

  /// One rank that is no victim yet, or none.
  RankSet draw_victim(RankSet spared) {
    const RankSet candidates = all_ & ~busy_ & ~spared;
    return candidates == 0 ? 0 : only(dice_.pick(ranks_in(candidates)));
  }

  Fault& begin(Kind kind, RankSet victims) {
    return faults_.emplace_back(Fault{kind, victims, ~victims, now_us(), now_us()});
  }

  Kind draw_kind() {
    if (repertoire_ == Repertoire::restarts) return dice_.one_in(3) ? Kind::leave : Kind::kill;
    if (repertoire_ == Repertoire::hiccups || dice_.one_in(2)) {
      return dice_.pick<Kind>(
          {Kind::stop, Kind::cut, Kind::mute, Kind::reset, Kind::reset, Kind::corrupt});
    }
    return dice_.pick<Kind>(
        {Kind::kill, Kind::kill, Kind::leave, Kind::stop, Kind::stop, Kind::cut, Kind::mute});
  }

  Micros draw_duration(Kind kind) {
    if (kind == Kind::reset) return 0;
    if (kind == Kind::corrupt) return dice_.between(300 * millisecond, 2 * second);
    const bool is_long = repertoire_ == Repertoire::everything && dice_.one_in(3);
    if (is_long)
      return dice_.between(dice_.one_in(3) ? 3 * second : 10'500 * millisecond, 12 * second);
    if (kind == Kind::stop && dice_.one_in(2))
      return dice_.between(4 * second, 4'850 * millisecond);
    return dice_.spread(20 * millisecond, kind == Kind::stop ? 4 * second : 2'300 * millisecond);
  }

  /// Usually one rank, and now and then as many as may be.
  RankSet draw_victims(Kind kind) {
    const bool spares_first = repertoire_ == Repertoire::restarts;
    const bool is_mass = kind != Kind::reset && kind != Kind::corrupt && dice_.one_in(8);
    const int size = std::popcount(all_);
    // Hiccups at both ends of a pair would add up to more than one.
    const int most_busy = repertoire_ == Repertoire::hiccups ? 1
                          : is_mass                          ? size * 3 / 4
                                                             : size / 2;
    RankSet victims = 0;
    while (std::popcount(busy_ | victims) < most_busy && (victims == 0 || is_mass)) {
      victims |= draw_victim(victims | RankSet{spares_first});
    }
    return victims;
  }

  RankSet draw_others(RankSet candidates) {
    const RankSet some = dice_.one_in(3) ? candidates : candidates & dice_.next();
    return some != 0 ? some : only(dice_.pick(ranks_in(candidates)));
  }

  void end_processes(const Fault& fault, Micros down_us) {
    for (const Rank rank : ranks_in(fault.ranks)) {
      const Troupe::Host host = troupe_.host_of(rank);
      troupe_.signal(host, fault.kind == Kind::kill ? SIGKILL : SIGTERM);
      agenda_.after(down_us, [this, rank, host] {
        when([this, host] { return troupe_.has_ended(host); }, [this, rank] { restart(rank); });
      });
    }
  }

  /// Some replacements are killed in their turn while they join, or just after.
  void restart(Rank rank) {
    troupe_.start(rank,
                  dice_.pick<Place>({Place::same_address, Place::other_port, Place::other_host}));
    if (!dice_.one_in(8) || now_us() > until_us_ - 2 * second) return release_when_joined(rank);
    when([this, rank] { return troupe_.has_reached(rank, Happening::started); },
         [this, rank] {
           end_processes(begin(Kind::kill, only(rank)), dice_.spread(millisecond, second));
         });
  }

  void stop(Fault& fault, Micros duration_us, Replacement replacement) {
    for (const Rank rank : ranks_in(fault.ranks)) {
      const Troupe::Host host = troupe_.host_of(rank);
      troupe_.signal(host, SIGSTOP);
      const bool at_once = replacement == Replacement::at_once;
      const bool replaced = at_once || (replacement == Replacement::sometimes && dice_.one_in(4));
      if (replaced) {
        agenda_.after(at_once ? 0 : dice_.between(0, duration_us - 1),
                      [this, rank] { troupe_.start(rank, Place::other_host); });
      }
      agenda_.after(duration_us, [this, &fault, rank, host, replaced] {
        troupe_.signal(host, SIGCONT);
        fault.end_us = now_us();
        when([this, host, replaced] { return !replaced || troupe_.has_ended(host); },
             [this, rank] { release_when_joined(rank); });
      });
    }
  }

  void cut(Fault& fault, Micros duration_us) {
    cut_off_ |= fault.ranks;
    troupe_.cut(fault.ranks, fault.others);
    if (fault.kind == Kind::cut) troupe_.cut(fault.others, fault.ranks);
    agenda_.after(duration_us, [this, &fault] {
      troupe_.heal(fault.ranks, fault.others);
      if (fault.kind == Kind::cut) troupe_.heal(fault.others, fault.ranks);
      fault.end_us = now_us();
      cut_off_ &= ~fault.ranks;
      release(fault.ranks);
    });
  }

  void reset(Fault& fault) {
    fault.others = draw_others(all_ & ~fault.ranks);
    troupe_.reset_connections(std::countr_zero(fault.ranks), fault.others);
    fault.end_us = now_us();
    release(fault.ranks);
  }

  void corrupt(Fault& fault, Micros duration_us) {
    const std::shared_future<std::string> relay =
        troupe_.flip_bits(std::countr_zero(fault.ranks), duration_us, dice_.next());
    when([relay] { return relay.wait_for(std::chrono::seconds(0)) == std::future_status::ready; },
         [this, &fault, relay] {
           relay.get();
           fault.end_us = now_us();
           release(fault.ranks);
         });
  }

  void release_when_joined(Rank rank) {
    busy_ |= only(rank);
    when(
        [this, rank] {
          return troupe_.has_reached(rank, Happening::joined) ||
                 troupe_.has_ended(troupe_.host_of(rank));
        },
        [this, rank] { release(only(rank)); });
  }

  void release(RankSet ranks) {
    const Micros rest_us = repertoire_ == Repertoire::hiccups ? 3 * second : 0;
    agenda_.after(rest_us, [this, ranks] { busy_ &= ~ranks; });
  }

  void when(const std::function<bool()>& condition, const std::function<void()>& action) {
    if (condition()) return action();
    agenda_.after(5 * millisecond, [this, condition, action] { when(condition, action); });
  }

  Troupe troupe_;
  Dice dice_;
  Repertoire repertoire_;
  RankSet all_;
  std::vector<RankSet> quiet_links_;
  Micros until_us_;
  std::filesystem::path folder_;
  std::deque<Fault> faults_;
  Agenda agenda_;
  RankSet busy_ = 0;
  RankSet cut_off_ = 0;  ///< Left out of other cuts, whose healing would undo theirs.
};

}  // namespace

std::vector<std::string> conduct(Rank ranks, const Load& load, Repertoire repertoire,
                                 const std::filesystem::path& folder) {
  return Conductor(ranks, load, repertoire, folder).run();
}

}  // namespace landfall::chaos
