#pragma once

#include <future>
#include <list>
#include <memory>
#include <optional>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/process.hpp"
#include "launch/takeover/founding.hpp"
#include "launch/takeover/inquiries.hpp"

namespace landfall::launch {

/// What an agent of a lasting job does beyond its ranks: it keeps a copy of the ledger, takes part
/// in elections, and is the parent of the supervisor while it has won one.
class Succession {
 public:
  /// The references must outlive this object. `registry` is as in `ProcessSpec`.
  Succession(const AgentSetup& setup, std::uint64_t life, bootstrap::RpcLoop& rpc,
             const Poller& poller, int registry);

  /// Starts the job's first supervisor, whose ledger has these pages.
  void found(const Pages& pages);
  /// `has_run_for` is the time since the last call, without any pause of this process.
  void work(Clock::duration has_run_for);
  /// Returns the answer for the supervisor.
  Message take_record(const Message& message);

  void learn_of(const Office& office) { election_.learn_of(office, now_); }
  void note_led();
  void note_gone() { election_.note_gone(now_); }
  void note_the_jobs_end() { mark_.remove(); }

  [[nodiscard]] std::uint64_t term() const { return election_.term(); }
  [[nodiscard]] const Office& office() const { return election_.office(); }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  /// For how long `work` may wait, unless something comes in.
  [[nodiscard]] Clock::duration time_to_sleep() const;
  [[nodiscard]] std::uint16_t port() const;
  /// Null unless this agent is the parent of one.
  [[nodiscard]] Process* supervisor() { return supervisor_ ? &*supervisor_ : nullptr; }
  /// Of the last such supervisor that has ended by itself.
  [[nodiscard]] const std::optional<Exit>& supervisors_exit() const { return exit_; }
  /// Whether the job has ended, since one supervisor after another has failed.
  [[nodiscard]] bool has_run_out() const { return election_.is_over() && inquiries_.is_idle(); }

 private:
  void note_served();
  [[nodiscard]] bool is_out_of_time() const;
  void note_failure();
  void take_office();
  void start_supervisor(std::uint64_t term);
  void look_after_supervisor();
  void keep_the_job_folder();
  void call_the_first_host();
  void make(const std::vector<Election::Call>& calls);

  const AgentSetup& setup_;
  const Poller& poller_;
  int registry_;
  Clock::time_point now_ = Clock::now();
  Ledger ledger_;
  Election election_;
  Inquiries inquiries_;
  JobMark mark_{setup_};
  bool has_left_its_founders_ = false;
  os::Descriptor listener_;
  std::list<std::pair<Carrier, Clock::time_point>> callers_;

  /// It is this agent's, so that it stays for the user when a supervisor steps down.
  std::unique_ptr<Guardian> job_folder_;
  std::future<std::unique_ptr<Guardian>> next_job_folder_;
  Clock::time_point next_look_at_folder_{};
  Clock::time_point next_call_of_the_first_host_{};
  std::optional<Process> supervisor_;
  std::uint64_t supervisors_term_ = 0;
  std::optional<Carrier> to_supervisor_;
  std::optional<Exit> exit_;

  std::pair<std::uint64_t, Clock::time_point> first_led_{};  ///< In which term, and when.
  // When a supervisor has last been of use.
  Clock::time_point served_at_ = now_;
  std::uint64_t served_in_term_ = 0;
  unsigned failures_ = 0;  ///< Of this agent's supervisors, since then.
};

}  // namespace landfall::launch
