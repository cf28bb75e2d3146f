#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <future>

#include "launch/agents.hpp"

// Each supervisor of a detached job prints into two files of its own, in the job's folder on its
// host. A few agents, the *deputies*, keep copies of all those files and get the status, so
// `landfall attach` can do with any of them. They are the first that would take over. A
// supervisor fetches from them what its own host has missed.
namespace landfall::launch {

struct OutputFile {
  std::uint32_t term = 1;
  std::uint32_t stream = 0;

  auto operator<=>(const OutputFile&) const = default;
  static auto fields(auto& m) { return std::tie(m.term, m.stream); }
  /// "output" or "errors", and from the second term on such as "output.2".
  [[nodiscard]] std::string name() const;
};

/// In bytes.
using OutputSizes = std::map<OutputFile, std::uint64_t>;

/// Of those in the folder.
OutputSizes output_in(const std::filesystem::path& folder);
bool is_running_in(const std::filesystem::path& folder);
/// Makes the job's folder on this host, after renaming an earlier job's. Throws if that still runs.
void claim_detached_folder(const AgentSetup& setup);

inline constexpr const char* record_file = "detached.json";
inline constexpr const char* status_file = "status";
/// It has a shared lock while the folder is kept up with a running job.
inline constexpr const char* running_file = "running";
/// It says that the end of `landfall run` on this host need not be that of the job.
inline constexpr const char* lasting_file = "lasting";

/// Unless the folder is another job's.
void write_status(const AgentSetup& setup, int status);
/// Makes or removes `lasting_file`, if it can.
void mark_as_lasting(const AgentSetup& setup, bool is_lasting);

// The folder's server may hang, so both parts use it on threads of their own.

/// A deputy's part.
class FolderCopy {
 public:
  explicit FolderCopy(const AgentSetup& setup) : setup_(setup) {}

  void take(const Message& piece) { pieces_.push_back(piece); }
  /// Sends the answers that are ready.
  void work(Link& link);
  [[nodiscard]] bool is_busy() const { return answer_.valid() || !pieces_.empty(); }
  /// For each pulse of the supervisor, which sends its deputies something as often.
  void note_pulse();

 private:
  struct Folder;

  const AgentSetup& setup_;
  std::shared_ptr<Folder> folder_;
  std::deque<Message> pieces_;
  std::future<Message> answer_;
  Clock::time_point used_at_{};
};

/// The supervisor's part. All calls need the mutex of the agents.
class FolderCopies final : public Agents::Observer {
 public:
  /// The references must outlive this object, which goes without that mutex. `on_loss` is called
  /// if earlier supervisors have printed what neither this host nor a deputy has.
  FolderCopies(Agents& agents, const Ledger& ledger, std::function<void()> on_loss);

  /// Whether this host's folder has refused what was fetched for it.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  void remember(Notebook& notebook) const;
  /// Calls `then` once the deputies have what has been printed so far. One that is still catching
  /// up is waited for only if that `is_final`.
  void after_copying(std::function<void()> then, bool is_final = false);
  void send_status(int status);

  void on_arrival(Place place, const Hello&) override { deputies_.erase(place); }
  void on_message(Place place, const Message& message) override;
  void on_tick(Clock::duration since_last) override;

 private:
  struct Deputy {
    OutputSizes sizes{};
    bool is_surveyed = false;
    std::optional<Clock::duration> busy_for{};  ///< With a piece.
    bool is_owed_a_word = false;
    bool has_caught_up = false;
    bool has_failed = false;

    [[nodiscard]] bool is_awaited() const;
  };

  struct Waiter {
    std::function<void()> then;
    bool is_final = false;
    std::optional<OutputSizes> sizes{};
  };

  void choose_deputies();
  void run(const std::stop_token& stop);
  void measure(std::unique_lock<std::mutex>& lock);
  void keep_fetched(std::unique_lock<std::mutex>& lock);
  /// Of the earlier terms' files, one of which the deputy has more than this host.
  [[nodiscard]] std::optional<OutputFile> wanted_from(const Deputy& deputy) const;
  void send_piece(Place place, std::unique_lock<std::mutex>& lock);
  [[nodiscard]] bool are_all_level() const;
  void look_for_losses();
  [[nodiscard]] bool is_served(const Waiter& waiter) const;
  void wake();

  Agents& agents_;
  const Ledger& ledger_;
  std::filesystem::path folder_;
  bool has_failed_;
  std::uint32_t term_;
  OutputSizes sizes_;
  std::deque<Message> fetched_;
  std::function<void()> on_loss_;  ///< Empty once it has looked.
  OutputSizes noted_sizes_;        ///< For the ledger, and so a few seconds old.
  unsigned pulses_ = 0;
  std::map<Place, Deputy> deputies_;
  std::deque<Waiter> waiters_;
  Clock::duration since_pulse_ = pulse_period;
  bool has_work_ = false;
  std::condition_variable_any woken_;
  std::jthread thread_;
};

}  // namespace landfall::launch
