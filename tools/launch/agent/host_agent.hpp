#pragma once

#include <list>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "launch/agent/host_ranks.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/output/folder_copy.hpp"
#include "launch/process/signal_queue.hpp"
#include "launch/process/signal_witness.hpp"
#include "launch/takeover/succession.hpp"

namespace landfall::launch {

/// Tells this boot of the host, or of its container, from all others.
std::string own_boot(const AgentSetup& setup);
/// The result marks this agent for the next of its place. It is empty if an earlier one stays.
os::Descriptor mark_the_place(const AgentSetup& setup, bool ends_the_earlier);

/// See launch/agent/agent.hpp. Its methods are in four files: for its loop, its link, its part in a
/// lasting job and its signals.
class Agent {
 public:
  /// `carrier` is null unless it leads to the supervisor.
  Agent(AgentSetup setup, std::shared_ptr<Carrier> carrier);
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  /// The agents that it has started have their own links to the supervisor. That runs a wrapper
  /// again which nobody is left to report on.
  ~Agent() {
    if (setup_.has_wrapper()) return;
    for (Errand& errand : errands_) errand.start.process().let_go();
  }

  void found(Notebook first_pages);
  int run();

 private:
  using Kind = Message::Kind;

  /// One that leaves a lasting job votes until it is dropped, which may take an election first.
  static constexpr std::chrono::seconds time_to_resign{10};

  struct Errand {
    Errand(const AgentSetup& setup, const Poller& poller)
        : place(setup.place), attempt(setup.attempt), start(setup, poller, 0, /*registry=*/-1) {}

    std::uint32_t place;
    std::uint32_t attempt;
    RemoteStart start;
  };

  [[nodiscard]] bool is_done() const;
  /// Whether it stays, although it is leaving, for lines or a copy that no other host may have.
  [[nodiscard]] bool holds_output() const;
  /// Whether another supervisor could take over.
  [[nodiscard]] bool has_voters() const {
    return succession_ && !succession_->ledger().voters().empty();
  }
  [[nodiscard]] bool may_have_a_vote() const { return has_been_a_voter_ && !is_dropped_; }
  Process* supervisor() { return succession_ ? succession_->supervisor() : nullptr; }

  void attend_to(Succession& succession, Clock::duration since);
  void resign(Clock::duration since);
  void end_without_a_supervisor();
  /// A link belongs to one term.
  void follow_the_term(const Succession& succession);
  /// It may yet find that the job has failed.
  void await_supervisor();
  void greet(std::shared_ptr<Carrier> carrier);
  void take(const Message& message);
  void obey(const Message& order);
  void start_agent(std::uint32_t place, std::uint32_t attempt);
  /// What the command prints before the job's end is dropped. If it has failed by then, the
  /// launcher's own attempt says why.
  bool has_ended(Errand& errand);
  void take_signals(Clock::duration duration);
  void handle_signal(int number);
  void send_farewell(Kind kind) { link_.send({.kind = kind, .text = doomed_boot_}); }

  void pass_on(int number);
  void leave(int number);
  [[nodiscard]] bool hears_the_supervisor() const;
  [[nodiscard]] bool lacks_a_lifeline() const;
  /// After an outage, TCP may take as long again to send anything on an old connection.
  void keep_in_touch();
  /// The job may have gone on without its first host.
  void search_for_the_office(Succession& succession);
  void use_call(os::Descriptor socket);
  void end_call(bootstrap::Outcome& outcome, bool was_closed);
  [[nodiscard]] Clock::duration patience() const;
  [[noreturn]] void give_up(const char* reason) const;

  SignalQueue signals_;
  SignalWitness witness_;
  AgentSetup setup_;
  Hello hello_;
  Poller poller_;
  bootstrap::RpcLoop rpc_{setup_.key()};
  bootstrap::Resolver resolver_;
  bootstrap::Interfaces interfaces_;
  Link link_;
  /// An idle connection, whose orderly end shows that the process at either end has gone.
  std::optional<Carrier> lifeline_;
  os::Descriptor mark_;
  FolderCopy copy_{setup_};
  HostRanks ranks_{setup_, link_, poller_};  // They go before the link, whose end says so.
  std::list<Errand> errands_;
  std::optional<Succession> succession_;

  Clock::time_point began_at_ = Clock::now();
  Clock::time_point looked_at_ = began_at_;
  Clock::time_point next_pulse_{};
  Clock::time_point next_call_{};
  Clock::time_point next_lifeline_{};
  Clock::duration silence_{};
  Clock::duration unled_for_{};     ///< By a supervisor that half of a lasting job follows.
  std::weak_ptr<bool> is_calling_;  ///< The call's handler has it.
  bool has_called_ = false;
  bool is_welcome_ = false;
  bool is_leaving_ = false;
  std::optional<Clock::time_point> notice_ends_at_;
  std::string doomed_boot_;  ///< Once it has had SIGTERM.
  std::string problem_ = "no call has ended";
  int leaves_for_ = 0;  ///< The signal that has told it to.
  std::optional<int> status_;

  // In a lasting job.
  Clock::time_point over_at_{};
  std::uint64_t office_term_ = 0;
  bool is_welcome_in_term_ = false;
  bool has_had_a_rank_ = false;
  bool is_supervisors_parent_ = false;
  bool has_been_a_voter_ = false;
  bool is_dropped_ = false;
  bool is_resigning_ = false;
  bool has_resigned_ = false;
  Clock::duration resigning_for_{};
  bool awaits_its_output_ = true;  ///< Until a second signal.
  Clock::duration leaving_for_{};
  bool must_search_ = false;
  unsigned searches_ = 0;
  Clock::time_point next_search_{};
};

}  // namespace landfall::launch
