#pragma once

#include <array>
#include <atomic>
#include <future>
#include <set>

#include "launch/base/finish_gate.hpp"
#include "launch/output/folder_copies.hpp"
#include "launch/output/lines.hpp"

namespace landfall::launch {

/// Prints what a job's agents report of their ranks' output, and tells them once that is safe.
/// A call needs the agents' mutex only if it says so, and must not have it otherwise.
class RemoteOutput {
 public:
  explicit RemoteOutput(Agents& agents) : agents_(agents) {}
  RemoteOutput(const RemoteOutput&) = delete;
  RemoteOutput& operator=(const RemoteOutput&) = delete;
  /// The agents must have stopped. It waits until all has been printed.
  ~RemoteOutput();

  /// What comes before each line of a rank in that place. Set it before the agents are served.
  std::function<std::string(Rank, Place)> label_of = [](Rank rank, Place) {
    return '[' + std::to_string(rank) + "] ";
  };

  // These work with or without the mutex.

  void print(std::size_t stream, std::string text) { printers_.at(stream).print(std::move(text)); }
  void say(const std::string& message) { errors().say(message); }
  Printer& errors() { return printers_[1]; }
  /// Calls `then` with the mutex, once no one host's loss can take what has been printed, or that
  /// is known to be lost.
  void after_printing(const std::function<void()>& then);
  /// See `Ranks::has_refused_to_finish`.
  [[nodiscard]] bool has_refused() const { return has_refused_; }

  /// The job's status, given the one that its ranks have earned.
  int conclude(int status);

  // For a lasting job.

  /// The agents must not be served yet.
  void take_over(const Notebook& kept, std::function<bool()> has_joined);
  /// Agents send the next supervisor what this one has not confirmed as printed.
  void hand_over();
  /// The job will fail for lack of output.
  void note_loss() { lacks_results_ = true; }

  // These need the mutex.

  void remember(Notebook& notebook) const;
  [[nodiscard]] bool has_failed() const;
  /// From now on it confirms what it could not print.
  void drop_the_rest();
  void send_status(int status);
  void take(Place place, const Message& message);
  /// That place has output to bring until it reports the end of this process.
  void expect(Place place, Rank rank, std::uint32_t process) { unended_[place][rank] = process; }
  /// Its agent is lost.
  void end_lines_of(Place place);
  /// See `Ranks::finish_gate`. The view's members may have printed in these `places`.
  bool may_finish(const FinishingView& view, const std::set<Place>& places);
  void set_draining(std::set<Place> places);
  /// Whether a host that is being drained, or has been told to end, would take no output along.
  [[nodiscard]] bool can_do_without(Place place) const;

 private:
  using Wait = FolderCopies::Wait;
  /// A rank, its process and the stream.
  using StreamName = std::tuple<Rank, std::uint32_t, std::uint32_t>;

  struct Flush {
    enum class Step : std::uint8_t { gathering, writing, written, cleared };

    std::uint64_t number = 0;
    std::map<Place, bool> has_answered{};  ///< Of those that have been asked.
    Step step = Step::gathering;
  };

  [[nodiscard]] bool lacks_any() const;
  void answer(Place place, const Message& request);
  void write_off_debts_of(Place place);
  void write_off_debts();
  void gather(Flush& flush, const std::set<Place>& places);
  /// Runs `then` on a printer's thread, with the mutex.
  void after_syncing(const std::function<void()>& then);
  void after_copying(std::function<void()> then, Wait wait);
  /// The result is ready once all that has been printed is synced and copied.
  std::future<void> secure(Wait wait);
  void print(Place place, const Message& output);

  Agents& agents_;
  std::map<Place, std::map<StreamName, Lines>> lines_;
  /// Bytes that were printed before a save, and have yet to come.
  std::map<Place, std::map<StreamName, std::uint64_t>> debts_;
  std::map<Place, std::size_t> unanswered_;  ///< Counts its messages of output.
  std::map<Place, std::map<Rank, std::uint32_t>> unended_;
  bool is_lasting_ = false;
  std::atomic<bool> lacks_results_ = false;
  std::atomic<bool> has_refused_ = false;
  bool drops_output_ = false;
  std::vector<std::function<void()>> unconfirmed_;  ///< Since printing has failed.
  std::atomic<bool> is_handing_over_ = false;
  std::map<FinishingView, Flush> flushes_;
  std::optional<FolderCopies> copies_;
  /// Each stream has its own, so that errors appear while nobody reads the output.
  std::array<Printer, 2> printers_{Printer(stdout), Printer(stderr)};
};

}  // namespace landfall::launch
