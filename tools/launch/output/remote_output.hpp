#pragma once

#include <array>
#include <atomic>
#include <set>

#include "launch/output/folder_copies.hpp"
#include "launch/output/lines.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

/// Prints what a job's agents report of their ranks' output, and tells them once that is safe.
/// A call needs the agents' mutex only if it says so, and must not have it otherwise.
class RemoteOutput {
 public:
  explicit RemoteOutput(Agents& agents) : agents_(agents) {}

  // These work with or without the mutex.

  void print(std::size_t stream, std::string text) { printers_.at(stream).print(std::move(text)); }
  void say(const std::string& message) { errors().say(message); }
  Printer& errors() { return printers_[1]; }
  /// Calls `then` with the mutex, once no one host's loss can take what has been printed.
  void after_printing(const std::function<void()>& then);

  /// Waits until all has been printed here.
  void drain();
  /// And copied.
  void drain_and_copy();
  /// The job's status, given the one that its ranks have earned. `is_final` says that it cannot
  /// change afterwards.
  int conclude(int status, bool is_final);

  // For a lasting job.

  /// `has_results` says that a rank has succeeded. The agents must not be served yet.
  void take_over(const Notebook& kept, std::function<bool()> has_joined, bool has_results);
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
  /// `running` are the ranks of that place.
  void take(Place place, const Message& message, const std::set<Rank>& running);
  /// Its agent is lost.
  void end_lines_of(Place place);
  /// See `RemoteRanks::may_finish`. It waits for the members that `may_print`.
  bool may_finish(const membership::Job& stage, const std::function<bool(Rank)>& may_print);
  /// No final commit waits for the rank's output any longer.
  void excuse(Rank rank);

 private:
  struct Flush {
    std::uint64_t number = 0;
    std::set<Rank> awaited{};
  };

  void after_copying(std::function<void()> then);
  void print(Place place, const Message& output);

  Agents& agents_;
  /// By place, and then by rank, process and stream.
  std::map<Place, std::map<std::tuple<Rank, std::uint32_t, std::uint32_t>, Lines>> lines_;
  bool is_lasting_ = false;
  std::atomic<bool> lacks_results_ = false;
  bool drops_output_ = false;
  std::vector<std::function<void()>> unconfirmed_;  ///< Since printing has failed.
  std::atomic<bool> is_handing_over_ = false;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Flush> flushes_;  ///< By stage and view.
  std::optional<FolderCopies> copies_;
  /// Each stream has its own, so that errors appear while nobody reads the output.
  std::array<Printer, 2> printers_{Printer(stdout), Printer(stderr)};
};

}  // namespace landfall::launch
