#pragma once

#include <set>
#include <tuple>

#include "landfall/hosts.hpp"
#include "launch/base/ranks.hpp"
#include "launch/output/remote_output.hpp"
#include "launch/pool/spares.hpp"
#include "launch/takeover/council.hpp"
#include "wire/work.hpp"

namespace landfall::launch {

/// The ranks of a job as children of its agents. It prints their output.
class RemoteRanks final : public Ranks {
 public:
  /// `berths` has one for each rank that founds the job. Any others up to `size` are vacant.
  RemoteRanks(Agents::Plan plan, const std::vector<Berth>& berths, std::vector<Berth> spares,
              Rank size = 0);
  ~RemoteRanks() override { agents_.stop(); }

  [[nodiscard]] Agents& agents() { return agents_; }
  [[nodiscard]] RemoteOutput& output() { return output_; }
  void say(const std::string& message) { output_.say(message); }
  /// As `Agents::conclude`.
  int conclude(int status);
  /// Where each rank is now.
  [[nodiscard]] std::vector<HostSlot> slots() const;

  // For a lasting job. The two that use the ledger are in remote_ledger.cpp.

  /// Goes on from where the ledger's last supervisor stood. The agents must not be served yet.
  Council& take_over(Ledger ledger);
  void name_keeper(const std::string& address);
  /// As `Council::save`, with all that this object knows.
  bool save(Notebook notebook);
  /// For commands.
  std::function<void(Carrier&, const Message&)> on_request = [](Carrier&, const Message&) {};

  [[nodiscard]] Rank size() const override { return static_cast<Rank>(ranks_.size()); }
  void restart(Rank rank) override;
  void resume(unsigned count) override { resumes_ = count; }
  std::optional<Ending> ending_of(Rank rank) override;
  std::optional<std::chrono::milliseconds> stop_of(Rank rank) override;
  int crash_of(Rank rank) override;
  std::vector<bootstrap::Notes::Failure> earlier_failures_of(Rank rank) override;
  void kill(Rank rank) override;
  void pass_on(int signal_number, bool ends_the_job) override;
  membership::MayFinish finish_gate() override;
  [[nodiscard]] bool has_refused_to_finish() const override { return output_.has_refused(); }
  [[nodiscard]] bool are_remote() const override { return true; }
  bool is_heard(Rank rank) override;
  void take_all_output(Rank rank) override;
  bool is_silent(Rank rank) override;
  void await_silent_hosts(bool awaits) override { agents_.await_the_silent(awaits); }
  bool may_have_begun(Rank rank) override;
  bool is_host_well(const Ending& ending) override;
  bool can_restart(Rank rank) override;
  std::optional<std::string> move(Rank rank, bool is_host_lost) override;

  // For the pool, on the supervisor's thread. They are in remote_hosts.cpp.

  enum class Presence : std::uint8_t { absent, awaited, heard, silent, going };

  Spares& spares() { return spares_; }
  [[nodiscard]] const std::string& host_of(Rank rank) const { return ranks_[rank].berth.slot.host; }
  /// Empty for a host that the job has never had.
  [[nodiscard]] std::vector<Place> places_of(const std::string& host) const;
  /// Of the agent there. One whose silence has outlasted a hiccup is `going` too.
  Presence presence_of(Place place);
  /// Of the agent there, or 0.
  std::uint64_t life_of(Place place);
  /// Whether the place has had an agent, or been tried, and has none now.
  bool has_lost_its_agent(Place place);
  /// As each host's agent has said, or 0. See `own_machine`.
  std::map<std::string, std::uint64_t> machines();
  /// Those whose agents have had SIGTERM, and have not been released.
  std::vector<std::string> hosts_with_notice();
  /// Whether the rank's process is a child of such an agent, or was one.
  bool is_under_notice(Rank rank);
  /// No process is put on these, unless there is no other way.
  void set_draining(std::set<std::string> hosts);
  [[nodiscard]] bool is_draining(const std::string& host) const { return draining_.contains(host); }
  bool is_fit(const Berth& spare);
  /// Or has only been silent for a moment, which proves nothing.
  bool may_be_fit(const Berth& spare);
  /// For a job that would otherwise fail: the next `move` takes such a spare if there is no better.
  /// False if there is none at all.
  bool fall_back_on_silent_spares();
  /// For a job that is closing. Any heir would be about to leave too, and none would give a status.
  void stay_in_office(bool stays) { stays_in_office_ = stays; }
  /// With those of `slots` that are on it. It is away until it has an agent.
  void add_host(const std::string& host, const std::vector<HostSlot>& slots);
  /// Throws unless the racks go with the job's. A host that is away may return in another rack.
  void take_racks(const std::vector<HostSlot>& slots);
  /// Starts an agent there, if that is this process's task.
  void summon(Place place);
  /// Why the host's last agent was lost or did not come, if so.
  std::string problem_of(const std::string& host);
  /// The same, also while it is being tried again.
  std::string last_problem_of(const std::string& host);
  [[nodiscard]] std::ptrdiff_t count_slots_on(const std::string& host);
  /// And any SIGTERM that it has had.
  void forget_problem(const std::string& host);
  /// Gives up an agent without ranks that is silent or has taken its leave. Its host may have been
  /// switched off before that could be seen to go.
  void forget_last_agent(Place place);
  /// Whether a host that is being drained would take no output along.
  bool has_passed_on_its_output(const std::string& host);
  /// Has its agents leave. Returns whether the job needs nothing more of them.
  bool release(const std::string& host);
  /// Takes the berth from a rank that has been left out, if it still has one.
  void vacate(Rank rank);

  /// What the ranks have reported of their tasks since the last call.
  std::map<Rank, wire::Work> take_work();

  /// Starts the rank's next process on a spare, beside any present one. False if none is left.
  bool start_successor(Rank rank);
  [[nodiscard]] const std::string& host_of_successor(Rank rank) const {
    return successors_.at(rank).berth.slot.host;
  }
  bool has_lost_successor(Rank rank);
  bool is_successor_silent(Rank rank);
  void drop_successor(Rank rank);
  /// It becomes the present process, in place of one that has ended or been killed.
  void adopt_successor(Rank rank);

 private:
  using Tries = Agents::Tries;

  struct State {
    Berth berth;
    std::uint32_t process = 0;  ///< Counts them.
    std::optional<Ending> ending{};
    std::optional<std::chrono::milliseconds> stop{};
    std::uint32_t resumes = 0;
    bool is_killed = false;
    bool has_berth = true;
    bool is_successor = false;
    /// An agent ignores an order with a number that it has had, as from a successor that was
    /// dropped.
    std::uint32_t last_process = 0;
    std::uint64_t heard_at_start = 0;  ///< See `Agents::heard_from`.
    /// Its agent has not been heard since before the order to start, so it gives that no vote.
    bool is_held_up = false;
    int crash = 0;
    std::vector<bootstrap::Notes::Failure> earlier_failures{};
    bool has_moved = false;  ///< Since its last start.

    static auto fields(auto& m) {
      return std::tie(m.berth, m.process, m.ending, m.resumes, m.is_killed, m.has_berth,
                      m.is_successor, m.last_process, m.is_held_up, m.earlier_failures);
    }
  };

  struct Host {
    std::string name{};
    std::string label{};  ///< Of its first rank, for what ssh has to say.
    std::set<Rank> running{};
    std::string problem{};
    std::string last_error{};  ///< Of the command that starts its agent.
    bool has_notice = false;
    bool is_released = false;
    bool is_leaving = false;
    bool has_resigned = false;
    Clock::time_point left_at{};
    std::optional<std::uint64_t> heard_at_kill{};
  };

  void recall(const Notebook& kept);
  std::vector<Council::Stake> remember(Notebook& notebook);
  bool may_finish(const membership::Job& stage);
  void begin_link(Place place);
  void send_start(Rank rank, Tries tries);
  void send_start(Rank rank, const State& state);
  void take_text(Place place, std::size_t stream, std::string_view line);
  void for_each_berth(absl::FunctionRef<void(const Berth&)> visit) const;
  void name_hosts();
  [[nodiscard]] Presence presence(Place place) const;
  [[nodiscard]] bool may_take(const Berth& spare, bool even_if_silent = false) const;
  void free_berth(State& state, bool is_host_lost);
  /// Tells all hosts where the rank is now.
  void relist(Rank rank);
  /// False unless it is about a successor.
  bool take_for_successor(Place place, const Message& message);
  void take(Place place, const Message& message);
  static Ending ending_in(const Message& message);
  void take_end(Place place, const Message& message);
  void lose(Place place, const Exit& exit, const std::string& cause);
  void end(const Ending& ending);
  // In put_off_restarts.cpp.
  bool puts_off_restart(Rank rank);
  std::optional<Ending> restart_if_due(Rank rank);
  void end_those_put_off(int signal_number);

  std::vector<State> ranks_;
  std::map<Rank, State> successors_;
  std::map<Rank, wire::Work> work_;
  /// For each restart that waits, the life of the agent that has yet to go.
  std::map<Rank, std::uint64_t> put_off_;
  Spares spares_;
  std::set<std::string> draining_;
  std::map<std::string, std::set<Place>> places_;  ///< By host.
  std::vector<Host> hosts_;
  std::map<Rank, std::string> relisted_;  ///< The lines of `bootstrap::Berths`.
  std::string keeper_;
  bool is_drainable_ = false;
  /// Where supervisors could not print, and have handed over for that.
  std::vector<Place> unprintable_;
  bool stays_in_office_ = false;
  bool takes_a_silent_spare_ = false;
  unsigned resumes_ = 0;
  Agents agents_;
  std::optional<Council> council_;
  RemoteOutput output_{agents_};
};

}  // namespace landfall::launch
