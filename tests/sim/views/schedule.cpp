#include "tests/sim/views/schedule.hpp"

#include <fmt/ranges.h>

#include <set>

#include "tests/sim/scenario/joiner.hpp"
#include "tests/sim/views/program.hpp"

namespace landfall::sim {
namespace {

using membership::Entry;

constexpr Duration keepers_period = 20ms;
/// From a host's loss to the next view, with programs that ask at once.
constexpr Duration time_to_resume = 12s;
/// It outlasts a replacement that gives up, and the retirement that follows.
constexpr Duration time_to_settle = join_timeout + 35s;

class ViewJob {
 public:
  ViewJob(World& world, Rank size, Duration longest_task)
      : world_(world), random_(world.random), stage_(world, size), longest_task_(longest_task) {
    config_.log_sink = [](LogLevel, std::string_view) {};
    config_.needs_a_majority = true;
    config_.watched_each_way = random_.pick({2, 4});
    keeper_.desk.emplace(storage_, 1, membership::DeskSettings{random_.pick<Duration>({0s, 1s})});
    keeper_.loss_odds = random_.pick({0, 10});
    Entry founding;
    for (Rank rank = 0; rank < size; ++rank)
      founding.members.push_back({random_.next() | 1, 0, rank, endpoint_of(rank, 0)});
    keeper_.desk->answer(membership::request::Offer{1, 0, encode(founding)}, world_.now());
    log_.refresh();
    for (const wire::Member& founder : founding.members) start(founder.rank, listen(founder));
    keep();
    world_.run_for(random_.between(1s, 4s));
  }

  /// Some hosts go dark at once. The rest must all be in a new view in time, but a minority only
  /// once the operator has said that they are dead.
  void lose_hosts() {
    Time began = world_.now();
    const std::uint64_t before = latest_[0]->view().number;
    const std::vector<Rank> lost = some_ranks();
    for (const Rank rank : lost) crash(rank, Station::State::dark);
    if (2 * lost.size() > size()) {
      expect_a_standstill(all_but(lost), random_.between(12s, 30s));
      began = world_.now();
      declare_the_dead(all_but({}));
    }
    world_.run_for(time_to_resume);
    for (const Program& program : programs_) {
      if (program.is_running() &&
          (program.view().number <= before || program.progressed_at() < began + 5s))
        stage_.verdict.add("resumes_in_time", "rank {} has not resumed", program.self().rank);
    }
    expect_no_retirements();
  }

  /// The smaller side of a partition, or one rank that has lost all others, must be the one to go.
  void split() {
    const std::vector<Rank> inside = some_ranks((size() - 1) / 2);
    partition(inside, 20s);
    if (random_.one_in(2)) cut_off_keeper(inside, 20s);
    world_.run_for(20s);
    expect_no_retirements(inside);
  }

  /// The keeper is on the smaller side, so nobody is retired, and all go on when the cut heals.
  void strand_the_keeper() {
    const std::vector<Rank> inside = some_ranks((size() - 1) / 2);
    const Duration apart = random_.between(12s, 40s);
    partition(inside, apart);
    cut_off_keeper(all_but(inside), apart);
    expect_a_standstill(inside, apart);
    world_.run_for(25s);
    expect_no_retirements();
  }

  /// The same as `split`, although ranks and the keeper pause for under 5 s at a time, before and
  /// after the cut.
  void split_among_pauses() {
    const std::vector<Rank> inside = some_ranks((size() - 1) / 2);
    world_.after(6s, [this, inside] { partition(inside, 50s); });
    for (Rank who = 0; who <= size(); ++who) {
      for (Duration at = random_.between(0s, 16s); at < 22s; at += random_.between(8s, 20s)) {
        world_.after(at, [this, who, duration = random_.between(500ms, 4800ms)] {
          if (who < size()) return pause(who, duration);
          keeper_.paused_until = world_.now() + duration;
        });
      }
    }
    world_.run_for(45s);
    expect_no_retirements(inside);
    for (const Rank rank : inside) {
      if (!latest_[rank]->was_retired())
        stage_.verdict.add("resumes_in_time", "rank {} is cut off, and was not retired", rank);
    }
  }

  /// Only ends and short pauses, none of which is any reason to retire a running process.
  void disturb_mildly() {
    for (unsigned left = random_.between(1, 4); left > 0; --left) {
      random_.one_in(2) ? end_somehow(any_rank()) : pause(any_rank(), 4500ms);
      if (random_.one_in(4)) keeper_.paused_until = world_.now() + random_.between(0s, 12s);
      world_.run_for(random_.between(6s, 12s));
    }
    world_.run_for(20s);
    expect_no_retirements();
  }

  void disturb_wildly() {
    for (unsigned left = random_.between(2, 8); left > 0; --left) {
      const Duration duration = random_.between(1s, 15s);
      switch (random_.below(7)) {
        case 0:
          end_somehow(any_rank());
          break;
        case 1:
          pause(any_rank(), duration);
          break;
        case 2:
          partition(some_ranks(), duration);
          break;
        case 3:
          cut_off_keeper(some_ranks(), duration);
          break;
        case 4:
          keeper_.paused_until = world_.now() + duration;
          break;
        case 5:
          cut(any_rank(), any_rank(), duration);
          break;
        default:
          restart(any_rank());
      }
      world_.run_for(random_.spread(1ms, 12s));
    }
  }

  /// One side goes on without the other, which then finds a keeper that knows nothing of that.
  void restart_keeper_with_an_old_log() {
    const std::vector<Rank> inside = some_ranks();
    const Duration apart = random_.between(8s, 16s);
    const std::vector<Entry> entries = storage_->read(0);
    partition(inside, apart + 15s);
    cut_off_keeper(inside, apart);
    world_.run_for(apart);
    const auto copy = membership::storage_for_keeper({});
    const std::size_t length = random_.one_in(4) ? random_.below(entries.size()) : entries.size();
    for (std::size_t i = 0; i < length; ++i) copy->offer(i, entries[i]);
    world_.trace("the keeper restarts with {} entries", length);
    restart_keeper(copy);
    must_go_on_ = false;
  }

  /// Most ranks follow its successor, which can do without a host that is lost meanwhile.
  void lose_a_host_without_a_keeper() {
    log_.refresh();
    if (job().holders().size() < 3 || !hangs().empty()) return;
    const Rank lost = any_rank();
    keeper_.paused_until = world_.now() + random_.between(0s, 12s);
    restart_keeper(storage_);
    crash(lost, Station::State::dark);
    world_.run_for(20s);
    expect_no_retirements();
  }

  Outcome conclude() {
    // The operator cannot name a rank that is still joining, and so comes back for that one alone.
    std::set<Rank> put_off;
    for (Duration left = time_to_settle;
         left > 0s && (left > time_to_settle - 16s || !hangs().empty()); left -= 1s) {
      if (left == 20s) end_vain_receives();
      if (left <= time_to_settle - 16s && !has_a_majority()) {
        declare_the_dead(all_but({}));
        put_off = joining_;
      }
      std::vector<Rank> due;
      std::ranges::set_difference(put_off, joining_, std::back_inserter(due));
      for (const Rank rank : due) put_off.erase(rank);
      if (!due.empty()) declare_the_dead(due);
      world_.run_for(1s);
    }
    if (const std::string hang = hangs(); must_go_on_ && !hang.empty())
      stage_.verdict.add("views_go_on", "{}", hang);
    witness_.conclude();
    is_over_ = true;
    for (Program& program : programs_) program.crash(Station::State::gone);
    world_.run_for(joining_.empty() ? 8s : join_timeout + 8s);
    return {.violations = stage_.verdict.violations,
            .longest_wait = {},
            .events = world_.events(),
            .simulated = world_.now() - World::dawn};
  }

 private:
  [[nodiscard]] Rank size() const { return stage_.history.size; }
  [[nodiscard]] const membership::Job& job() const { return log_.jobs().front(); }
  Rank any_rank() { return random_.below(size()); }

  /// At least one, and never all.
  std::vector<Rank> some_ranks(Rank most = max_ranks) {
    std::set<Rank> ranks;
    for (auto left = random_.between(1, std::min(most, size() - 1)); left > 0; --left)
      ranks.insert(any_rank());
    return {ranks.begin(), ranks.end()};
  }

  [[nodiscard]] std::vector<Rank> all_but(const std::vector<Rank>& ranks) const {
    std::vector<Rank> rest;
    for (Rank rank = 0; rank < size(); ++rank) {
      if (std::ranges::count(ranks, rank) == 0) rest.push_back(rank);
    }
    return rest;
  }

  [[nodiscard]] bool runs(const wire::Member& process) const {
    const Program& program = *latest_.at(process.rank);
    return program.self().life == process.life && program.is_running();
  }

  /// Without the process of the rank `going`, and with all the others that run.
  bool has_a_majority(Rank going = max_ranks) {
    using Kind = membership::Stance::Kind;
    log_.refresh();
    return count_side(job(),
                      [&](const wire::Member& process) -> membership::Stance {
                        if (process.rank == going) return {Kind::apart};
                        return {runs(process)                     ? Kind::with_us
                                : calling_.contains(process.life) ? Kind::joining
                                                                  : Kind::apart};
                      })
        .is_reached();
  }

  /// As `landfall retire --dead --last-commit` does, for those of which no process is left.
  void declare_the_dead(const std::vector<Rank>& ranks) {
    std::vector<Rank> dead;
    for (const Rank rank : ranks) {
      const auto is_left = [rank](const Program& each) {
        return each.self().rank == rank && each.is_running();
      };
      if (std::ranges::none_of(programs_, is_left) && !joining_.contains(rank))
        dead.push_back(rank);
    }
    if (dead.empty()) return;
    world_.trace("the operator says that {} are dead", fmt::join(dead, " "));
    log_.refresh();
    // That would not be true of a keeper with an old log.
    membership::request::Ends word{membership::request::Ends::Kind::excused};
    for (const Rank rank : must_go_on_ ? dead : std::vector<Rank>{})
      word.processes.push_back(job().roster()[rank]);
    keeper_.desk->answer(word, world_.now());
    log_.end_ranks(Entry::Kind::retire, dead, Entry::declared);
    log_.declare_dead(job(), dead);
  }

  /// From now on, the keeper hears only these ranks, which are a minority.
  void expect_a_standstill(const std::vector<Rank>& minority, Duration duration) {
    const Time began = world_.now();
    log_.refresh();
    const std::uint64_t changes = job().changes();
    world_.run_for(duration);
    log_.refresh();
    if (job().changes() != changes)
      stage_.verdict.add("only_a_majority", "a keeper that hears a minority has retired ranks");
    for (const Rank rank : minority) {
      if (latest_[rank]->received_at() > began + 8s)
        stage_.verdict.add("only_a_majority", "rank {} has gone on in a minority", rank);
    }
  }

  Station& listen(const wire::Member& member) {
    stage_.history.lives.push_back({.rank = member.rank, .generation = member.generation});
    Station& station = stage_.network.add_station(
        member.rank, fmt::format("{}.{}", member.rank, member.generation));
    stage_.network.listen(station, member.endpoint);
    return station;
  }

  void start(Rank rank, Station& station) {
    config_.rank = rank;
    latest_[rank] =
        &programs_.emplace_back(stage_, station, config_, job(), keeper_, witness_, longest_task_);
  }

  void restart_keeper(const std::shared_ptr<membership::Storage>& storage) {
    keeper_.desk.emplace(storage, 2);
  }

  void keep() {
    if (is_over_) return;
    if (world_.now() >= keeper_.paused_until) keeper_.desk->decide(world_.now());
    if (world_.now() >= keeper_.paused_until && !calling_.empty()) call_joiners();
    for (const Entry& entry : world_.is_traced() ? storage_->read(traced_) : std::vector<Entry>()) {
      std::vector<Rank> ranks;
      for (const wire::Member& member : entry.members) ranks.push_back(member.rank);
      world_.trace("entry {} is of kind {}: number {}, ranks {}", traced_++,
                   static_cast<int>(entry.kind), entry.number, fmt::join(ranks, " "));
    }
    world_.after(keepers_period, [this] { keep(); });
  }

  /// A running rank's reports do for its answers to the keeper's calls.
  void call_joiners() {
    for (const wire::Member& process : keeper_.desk->doubts(world_.now())) {
      if (calling_.contains(process.life) && world_.now() >= keeper_.cut_until[process.rank])
        keeper_.desk->note_call(process, membership::CallResult::joining, world_.now());
    }
  }

  void crash(Rank rank, Station::State state) {
    world_.trace("rank {} {}", rank, state == Station::State::dark ? "loses power" : "is killed");
    latest_[rank]->crash(state);
  }

  void end_somehow(Rank rank) {
    if (!latest_[rank]->is_running()) return;
    if (random_.one_in(4)) return latest_[rank]->close();
    const bool has_a_parent = random_.one_in(2) && !joining_.contains(rank);
    crash(rank, has_a_parent ? Station::State::gone : Station::State::dark);
    if (!has_a_parent) return;
    // Its host is up, so its lifeline ends in order.
    keeper_.desk->note_end(latest_[rank]->self(), /*is_to_be_retired=*/false);
    log_.end_ranks(Entry::Kind::retire, std::array{rank}, Entry::witnessed);
  }

  void pause(Rank rank, Duration duration) {
    if (!latest_[rank]->is_running()) return;
    world_.trace("rank {} is paused for {:.3f} s", rank, seconds(duration));
    Process& process = latest_[rank]->process();
    process.set_paused(true);
    world_.after(duration, [&process] { process.set_paused(false); });
  }

  void cut(Rank from, Rank to, Duration duration) {
    if (from == to) return;
    world_.trace("the path from {} to {} is cut for {:.3f} s", from, to, seconds(duration));
    Path& path = stage_.network.path(from, to);
    ++path.cuts;
    world_.after(duration, [this, &path] {
      --path.cuts;
      stage_.network.note_healing();
    });
  }

  void partition(const std::vector<Rank>& inside, Duration duration) {
    for (Rank outside = 0; outside < size(); ++outside) {
      if (std::ranges::count(inside, outside) > 0) continue;
      for (const Rank rank : inside) {
        cut(rank, outside, duration);
        cut(outside, rank, duration);
      }
    }
  }

  void cut_off_keeper(const std::vector<Rank>& ranks, Duration duration) {
    world_.trace("{} lose the keeper for {:.3f} s", fmt::join(ranks, " "), seconds(duration));
    for (const Rank rank : ranks) keeper_.cut_until[rank] = world_.now() + duration;
  }

  /// Whatever state the old process is in. One in five dies before its first call.
  void restart(Rank rank) {
    if (joining_.contains(rank)) return;
    log_.refresh();
    const std::uint32_t generation = job().roster()[rank].generation + 1;
    const wire::Member successor{random_.next() | 1, generation, rank,
                                 endpoint_of(rank, generation)};
    joining_.insert(rank);
    enter(successor, world_.now() + join_timeout);
  }

  /// As `join` does, it offers its entry to the keeper, and then waits until the ranks back that.
  void enter(const wire::Member& successor, Time deadline) {
    namespace request = membership::request;
    log_.refresh();
    if (is_over_ || world_.now() >= deadline ||
        job().roster()[successor.rank].supersedes(successor))
      return void(joining_.erase(successor.rank));
    if (world_.now() >= keeper_.paused_until) {
      const auto backing =
          std::get<membership::Backing>(keeper_.desk->answer(request::Inquire{}, world_.now()));
      if (!job().holds(successor)) {
        if (job().is_held(successor.rank) && !has_a_majority(successor.rank))
          return void(joining_.erase(successor.rank));
        keeper_.desk->answer(request::Offer{keeper_.desk->identity(), log_.length(),
                                            encode(Entry{Entry::Kind::replace, {successor}})},
                             world_.now());
      } else if (backing.changes >= job().changed_at(successor.rank)) {
        return call_the_roll(successor);
      }
    }
    world_.after(keepers_period, [=, this] { enter(successor, deadline); });
  }

  void call_the_roll(const wire::Member& successor) {
    const Rank rank = successor.rank;
    if (random_.one_in(5)) return void(joining_.erase(rank));
    Station& station = listen(successor);
    calling_.insert(successor.life);
    const auto on_end = [=, this, &station](bool has_joined) {
      calling_.erase(successor.life);
      joining_.erase(rank);
      if (has_joined && !is_over_ && job().roster()[rank].life == successor.life)
        return start(rank, station);
      stage_.network.end(station, Station::State::gone);
    };
    joiners_.emplace_back(stage_, station, stage_.history.lives.back(), job(), config_.secret,
                          Joiner::Hooks{[this] { log_.refresh(); }, on_end});
  }

  void expect_no_retirements(const std::vector<Rank>& excused = {}) {
    for (const Program& program : programs_) {
      if (program.was_retired() && std::ranges::count(excused, program.self().rank) == 0)
        stage_.verdict.add("retires_the_fewest", "rank {} was retired", program.self().rank);
    }
  }

  /// A receive from any member rightly outlasts a close. If the library owes nobody anything else,
  /// it is for the programs to give up on the rank that has closed.
  void end_vain_receives() {
    const auto is_owed = [](const Program& each) {
      return each.is_running() && !each.only_receives();
    };
    if (std::ranges::any_of(programs_, is_owed)) return;
    for (Program& program : programs_) {
      if (program.is_running()) program.ask_if_its_source_has_closed();
    }
  }

  /// Empty if every running process has just finished a round, in a view of exactly those.
  [[nodiscard]] std::string hangs() const {
    const auto running = std::ranges::count_if(programs_, &Program::is_running);
    for (const Program& program : programs_) {
      if (!program.is_running()) continue;
      const auto& places = program.view().places;
      if (std::ssize(places) - std::ranges::count(places, 0U, &wire::Member::life) != running ||
          program.progressed_at() < std::max(world_.now() - 1s, program.view_began()))
        return fmt::format("rank {} is stuck in view {}", program.self().rank,
                           program.view().number);
    }
    return {};
  }

  World& world_;
  Random& random_;
  Stage stage_;
  Duration longest_task_;
  protocol::Config config_;
  std::shared_ptr<membership::Storage> storage_ = membership::storage_for_keeper({});
  membership::Log log_{storage_};  ///< As parents and replacements see it.
  KeeperHost keeper_;
  Witness witness_{stage_.verdict};
  std::deque<Program> programs_;
  std::map<Rank, Program*> latest_;
  std::deque<Joiner> joiners_;
  std::set<Rank> joining_;
  std::set<std::uint64_t> calling_;  ///< The lives of those that are in their roll calls.
  std::uint64_t traced_ = 0;
  bool must_go_on_ = true;
  bool is_over_ = false;
};

}  // namespace

Outcome run_views(World& world) {
  Random& random = world.random;
  world.physics.latency = random.spread(5us, 5ms);
  world.physics.mover_stall_odds = random.pick({0, 3});
  const unsigned theme = random.below(9);
  const Rank size = random.one_in(10) ? random.between(8, 20) : random.between(3, 6);
  ViewJob job(world, size, theme == 0 ? 0s : random.pick<Duration>({0s, 100ms, 5s}));
  if (theme == 0) job.lose_hosts();
  if (theme == 1) job.split();
  if (theme == 8) job.strand_the_keeper();
  if (theme == 2) job.disturb_mildly();
  if (theme == 2) job.lose_a_host_without_a_keeper();
  if (theme == 3) job.restart_keeper_with_an_old_log();
  if (theme > 3 && theme < 8) job.disturb_wildly();
  return job.conclude();
}

Outcome run_blame(World& world) {
  Random& random = world.random;
  world.physics.latency = random.spread(5us, 5ms);
  const Rank size = random.one_in(10) ? random.between(8, 20) : random.between(3, 6);
  ViewJob job(world, size, random.pick<Duration>({0s, 100ms, 5s}));
  job.split_among_pauses();
  return job.conclude();
}

}  // namespace landfall::sim
