#pragma once

#include <array>
#include <map>
#include <optional>
#include <tuple>

#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"
#include "launch/output/rank_stream.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/notes_board.hpp"
#include "launch/process/process_tree.hpp"
#include "os/affinity.hpp"
#include "wire/work.hpp"

namespace landfall::launch {

/// An agent's children, and the files by which they find their job. None outlives the agent.
class HostRanks {
 public:
  /// The arguments must outlive this object. It reports over `link`.
  HostRanks(const AgentSetup& setup, Link& link, const Poller& poller);

  /// For the messages from `start` to `flush`, and those that go both ways.
  void obey(const Message& order);
  /// Passes on output, and reports the processes that have stopped or ended.
  void look_after();
  /// Tells a new supervisor all that the last may have taken with it.
  void retell();
  /// No process gets one SIGTERM twice, and a task gets only one at all.
  void signal(int signal_number);
  /// For one that has reached them by another way.
  void note_signal(int signal_number);
  /// The agent has a notice. Until it sends SIGTERM, ranks may leave that signal to it.
  void hold_sigterm();
  [[nodiscard]] int registry() const { return guardian_.registry(); }
  /// Kills them all, and reports that.
  void end_all();
  /// From now on, a process that is to start counts as ended by this signal.
  void refuse_more(int signal_number) { refusal_ = signal_number; }
  /// Whether there are any, in a job whose program has said on some host that it can be drained.
  [[nodiscard]] bool may_be_drained();
  [[nodiscard]] bool is_empty() const { return children_.empty(); }
  /// Whether it has lines that no supervisor has confirmed.
  [[nodiscard]] bool holds_output() const { return !unprinted_.empty(); }
  /// Whether some rank here uses checkpoints, as far as its notes show.
  [[nodiscard]] bool may_keep_copies();

 private:
  struct Child {
    std::uint32_t number = 0;
    unsigned resumes = 0;
    StartOrder order{};
    std::array<RankStream, 2> streams{};
    bootstrap::BoardSlot board{};
    std::uint64_t told_request = 0;  ///< See `Message::Kind::gate`.
    std::optional<Process> process{};
    std::vector<bootstrap::Notes::Failure> told_failures{};
    int told_to_end = 0;                            ///< See `Ending`.
    std::optional<Clock::time_point> sigterm_at{};  ///< By any way.
    bool was_sent_sigterm = false;
    StopWatch stop_watch{};
    std::pair<std::uint32_t, std::uint64_t> told_stop{};  ///< See `Message::Kind::stopped`.
    wire::Work told_work{};
  };

  /// Of one stream, from the start of the first line that has not been printed whole.
  struct Unprinted {
    std::string bytes{};
    std::size_t taken = 0;  ///< The supervisor has given back the room of so many.
    bool has_ended = false;
  };

  void start(const Message& order);
  void send_output(const Message& output);
  void note_printed(const Message& room);
  /// Returns the ends for the process.
  std::array<os::Descriptor, 2> open_streams(Child& child, std::uint64_t window) const;
  void spawn(Rank rank, Child& child, std::uint64_t window);
  [[nodiscard]] Environment variables_of(Rank rank, const Child& child) const;
  /// With `takes_all`, it ignores the room, and so sends all that is in the pipes.
  void send_output(Rank rank, Child& child, bool takes_all);
  /// Whether it has left a SIGTERM to the agent, and has not had it back.
  bool is_owed_sigterm(Rank rank);
  static void send_sigterm(Child& child);
  [[nodiscard]] std::filesystem::path notice_file() const { return guardian_.scratch() / "notice"; }
  bootstrap::Notes notes_of(Rank rank) { return notes_.read(rank, file_of(rank, "notes")); }
  void tell_failures(Rank rank, const Child& child);
  void kill(Rank rank);
  void tell_stop(Rank rank, const Child& child);
  void report_end(Rank rank, const Exit& exit);
  void report_work();
  [[nodiscard]] bool heeds_notices(Rank rank);
  void find_out_if_drainable();
  void write_files();
  void mend_files();
  [[nodiscard]] std::filesystem::path file_of(Rank rank, const char* ending) const;

  const AgentSetup& setup_;
  Link& link_;
  const Poller& poller_;
  Guardian guardian_{{}};
  std::map<Rank, std::string> berths_;
  std::string keeper_;
  bool are_files_old_ = false;
  bool is_job_drainable_ = false;
  Clock::time_point next_mending_{};
  Clock::time_point next_work_report_{};
  std::size_t cores_ = os::allowed_cores().size();
  NotesBoard notes_;
  int refusal_ = 0;
  std::optional<Clock::time_point> holds_sigterm_since_;
  std::map<Rank, Child> children_;
  // Only in a lasting job.
  std::map<Rank, Message> last_ends_;
  /// By rank, process and stream.
  std::map<std::tuple<Rank, std::uint32_t, std::uint32_t>, Unprinted> unprinted_;
};

}  // namespace landfall::launch
