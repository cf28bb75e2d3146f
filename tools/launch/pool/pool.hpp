#pragma once

#include <mutex>
#include <set>

#include "launch/base/launch_log.hpp"
#include "launch/base/recovery.hpp"
#include "launch/pool/machines.hpp"
#include "launch/pool/pool_request.hpp"
#include "launch/pool/remote_ranks.hpp"
#include "launch/pool/slow_hosts.hpp"

namespace landfall::launch {

/// Lets the hosts of a job come and go. It drains them, takes in new and returning ones, and fills
/// vacant ranks. At each look it brings the log's plan and the successors into line with what is
/// wanted, so the next supervisor goes on from any point. See docs/internals/drains.md.
class Pool {
 public:
  /// How the supervisor's ranks stand.
  struct Roll {
    const std::set<Rank>& live;
    const std::set<Rank>& left_out;
    bool is_recovering = true;
  };

  /// `ranks` must outlive this object. The job begins with `founders` of them.
  Pool(RemoteRanks& ranks, const Recovery& recovery, Rank founders, const Notebook& kept = {});

  /// For a command. Only this call is for the agents' thread.
  void answer(Carrier& caller, const Message& message);

  /// Returns the vacant ranks that have come to life.
  std::vector<Rank> look(LaunchLog& log, const Roll& roll);
  /// For a job that would otherwise fail. It takes slow hosts, those that are heard during the
  /// pause after a loss, and spares that have been silent for a moment. False if there are none.
  bool fall_back_on_any_host(LaunchLog& log, const Roll& roll);
  /// The process that the rank's successor is to follow, if it has one.
  [[nodiscard]] std::optional<wire::Member> predecessor_of(Rank rank) const;
  /// Whether the log names a successor that is not yet its rank's process here.
  [[nodiscard]] bool owes_a_handover(const membership::Job& job) const;
  /// Makes the successor the rank's process, and names its host. Empty if there is none.
  std::optional<std::string> hand_over(Rank rank);
  /// For a job that begins a new stage without them.
  void drop_successors();
  /// For a job that cannot go on without a rank that has left as planned. It then closes.
  void give_up() { state_.has_given_up = true; }
  [[nodiscard]] bool has_given_up() const { return state_.has_given_up; }
  /// The job cannot outlive the hosts that have been told to end. So it only saves, and then ends.
  [[nodiscard]] bool is_closing() const { return state_.is_closing; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// The job has ended, which frees all its hosts.
  void close();
  void remember(Notebook& notebook) const;

 private:
  using Job = membership::Job;
  using Plan = membership::Plan;

  struct Drain {
    std::vector<std::string> hosts{};
    Calendar::time_point began{};
    Calendar::time_point deadline{};
    bool is_forced = false;        ///< The host goes whatever the job does, as after SIGTERM.
    bool is_for_slowness = false;  ///< Then no rank leaves without a successor.
    /// Of a forced one: the lives of the agents that it is about. Later ones have had no notice.
    std::map<Place, std::uint64_t> lives{};
    /// The deadline by this host's wall clock, for the program.
    mutable std::optional<Plan::Deadline> announced{};

    static auto fields(auto& m) {
      return std::tie(m.hosts, m.began, m.deadline, m.is_forced, m.is_for_slowness, m.lives);
    }
  };

  struct Addition {
    std::vector<std::string> hosts{};
    Calendar::time_point deadline{};

    static auto fields(auto& m) { return std::tie(m.hosts, m.deadline); }
  };

  struct Succession {
    wire::Member before{};  ///< A vacancy, for a rank that comes.
    std::uint64_t stages = 0;
    Calendar::time_point began{};

    static auto fields(auto& m) { return std::tie(m.before, m.stages, m.began); }
  };

  struct State {
    std::map<std::uint64_t, Drain> drains{};
    std::map<std::uint64_t, Addition> additions{};
    std::map<Rank, Succession> successions{};
    Rank wanted = 0;  ///< Vacant ranks are filled up to so many.
    bool is_closing = false;
    bool has_given_up = false;
    SlowHosts slow_hosts;

    static auto fields(auto& m) {
      return std::tie(m.drains, m.additions, m.successions, m.wanted, m.is_closing, m.has_given_up,
                      m.slow_hosts);
    }
  };

  /// What one look goes by.
  struct Scene {
    LaunchLog& log;
    const Roll& roll;
    Calendar::time_point now;
    std::map<Rank, const Drain*> leavers{};  ///< With the drain that is most urgent for each.
    Calendar::duration to_wall_clock = std::chrono::system_clock::now() - Calendar::now();

    /// The newest stage, if it works in views. Only that can follow a plan.
    [[nodiscard]] const Job* job() const;
  };

  // Requests, in pool_requests.cpp.
  void take_requests(const Scene& scene);
  /// False if it has to wait for the name server.
  bool take(const PoolRequest& request, bool may_wait, const Scene& scene);
  void check_drain(const std::vector<std::string>& hosts, const Scene& scene);
  void add(const PoolRequest& request, const std::vector<HostSlot>& slots, const Scene& scene);
  /// For a host that the user has added, once it is ready.
  void grow_by(const std::string& host, const Scene& scene);
  /// False unless it is a machine that the job has under another name.
  bool refuse_second_name(const std::string& host);
  /// The command hears of it at the next look, when the ledger has what this one has changed.
  void settle(std::uint64_t id, PoolAnswer answer);
  void give_answers();
  void judge_drains(const Scene& scene);
  std::optional<PoolAnswer> judge(const Drain& drain, const Scene& scene);
  [[nodiscard]] std::string explain_delay(Rank rank, const Scene& scene) const;
  void judge_additions(const Scene& scene);

  // Slow hosts, in pool_slow_hosts.cpp.
  /// Returns whether it may have begun a drain.
  bool review_work(const Scene& scene);
  void act_on(const std::vector<SlowHosts::Finding>& findings, const Scene& scene);
  bool has_settled_move(const Drain& drain, const Scene& scene);
  /// Makes spares of the hosts that the job has left for being slow, and of those that it was about
  /// to move to. False if there are none.
  bool fall_back_on_slow_hosts(LaunchLog& log, const Roll& roll);
  /// Of the hosts that are heard again.
  void end_pauses();

  // Hosts and ranks, in pool.cpp.
  /// Gives these hosts back by then. `id` names the drain, and is new.
  void drain(std::uint64_t id, std::vector<std::string> hosts, Calendar::time_point deadline);
  void take_notices(const Scene& scene);
  /// False if the host has such a drain already.
  bool force_drain(const std::string& host, const Scene& scene);
  /// Whether the plan has been applied to its process.
  [[nodiscard]] bool is_leaving(Rank rank, const Scene& scene) const;
  [[nodiscard]] bool is_any_leaving(const Scene& scene) const;
  /// Null if the job may outlive the hosts that have had SIGTERM.
  [[nodiscard]] const char* cause_to_close(const Scene& scene) const;
  /// For one that has had SIGTERM.
  void let_go(const std::string& host, const Scene& scene);
  [[nodiscard]] bool has_come_back(const std::string& host, const Drain& drain) const;
  void find_leavers(Scene& scene);
  void tend_hosts(const Scene& scene);
  std::vector<Rank> tend_successors(const Scene& scene);
  void withdraw(Rank rank, const Scene& scene, bool is_host_at_fault);
  void plan_departures(const Scene& scene);
  void plan_arrivals(const Scene& scene);
  bool start_successor(Rank rank, const Scene& scene);
  /// How many more ranks may leave without a successor.
  [[nodiscard]] std::int64_t room_to_shrink(const Scene& scene) const;
  [[nodiscard]] std::vector<Rank> ranks_on(const std::vector<std::string>& hosts,
                                           const Scene& scene) const;
  [[nodiscard]] std::size_t count_comers() const;

  RemoteRanks& ranks_;
  Recovery recovery_;
  State state_;
  bool is_closed_ = false;
  Clock::time_point next_review_{};
  Machines machines_{ranks_};
  std::map<std::string, std::string> second_names_;  ///< With the first, of hosts that are refused.
  std::map<std::uint64_t, PoolAnswer> settled_;
  const std::string job_ = ranks_.agents().setup().id_of_ranks();

  std::mutex mutex_;                                                 ///< For the rest.
  std::vector<std::pair<PoolRequest, Clock::time_point>> requests_;  ///< With when each came.
  std::map<std::uint64_t, PoolAnswer> answers_;
  bool has_ended_ = false;
};

}  // namespace landfall::launch
