#pragma once

#include <set>

#include "tests/sim/scenario/application.hpp"
#include "tests/sim/scenario/joiner.hpp"

namespace landfall::sim {

/// Which directions a partition cuts, as seen from inside.
enum class Ways { outward = 1, inward, both };

/// The processes of a run, and everything that can be done to them.
class Cluster {
 public:
  /// Starts one process for each rank. `config` is every process's, but for its rank and
  /// the `peer_timeouts` of some.
  Cluster(World& world, Rank size, protocol::Config config, Habits habits,
          std::map<Rank, Duration> peer_timeouts = {});

  Stage& stage() { return stage_; }
  std::deque<Application>& applications() { return applications_; }
  [[nodiscard]] Rank size() const { return stage_.history.size; }
  [[nodiscard]] const protocol::Config& config() const { return config_; }
  [[nodiscard]] const Habits& habits() const { return habits_; }
  /// The last process of that rank to have joined.
  Application& latest(Rank rank) { return *latest_[rank]; }
  /// Whether a fault is still in force, or a replacement still joining.
  [[nodiscard]] bool is_disturbed() const { return disturbances_ > 0; }

  void pause(Application& application, Duration duration);
  /// Its threads get a core for a moment after each `gap`.
  void starve(Application& application, Duration gap, Duration duration);
  /// `kind` is one of the faults of a path.
  void spoil(Fault::Kind kind, Rank from, Rank to, Duration duration);
  void partition(const std::vector<Rank>& inside, Ways ways, Duration duration);
  /// The history does not record it, so it excuses nothing.
  void fail_card(Rank rank, unsigned network, Duration duration);
  /// A cut that answers with resets.
  void reject(Rank from, Rank to, Duration duration);
  /// A relay loses or repeats one of the next writes.
  void mishandle_a_write(Rank from, Rank to);
  void flip_a_bit(Rank from, Rank to);
  void reset_connections(Rank rank);
  /// A relay stops forwarding that direction of some of their connections. New ones work.
  void swallow_connections(Rank from, Rank to);
  /// To that direction of one in `odds` of their present connections.
  void harm_connections(Rank from, Rank to, const Harm& harm, unsigned odds);
  /// To each call that `from` makes to `to` meanwhile. Their other connections pass.
  void harm_calls(Rank from, Rank to, const Harm& harm, Duration duration);
  void limit_syns(Rank rank, unsigned per_second, Duration duration);
  /// Starts a replacement, whatever state the old process is in.
  void restart(Rank rank);
  /// Has a process without the job's secret try to fence off `claimed` at `target`.
  void intrude(Rank claimed, Rank target);

 private:
  void stop(Application& application);
  void resume(Application& application);
  void withhold_core(Application& application, const Fault& starved);
  void note_healing();
  void log_ended_processes();
  [[nodiscard]] membership::Entry::Deaths deaths_of(const Life& life) const;
  Life& add_life(Rank rank);
  void start(Life& life, Station& station);

  World& world_;
  protocol::Config config_;
  Habits habits_;
  std::map<Rank, Duration> peer_timeouts_;
  Stage stage_;
  membership::Job job_;  ///< What the log says.
  std::deque<Application> applications_;
  std::vector<Application*> latest_;
  std::deque<Joiner> joiners_;
  std::set<Rank> joining_;
  std::deque<Caller> callers_;
  std::map<const Application*, unsigned> stops_;  ///< A starved process may be paused as well.
  unsigned disturbances_ = 0;
  bool is_healing_ = false;
};

}  // namespace landfall::sim
