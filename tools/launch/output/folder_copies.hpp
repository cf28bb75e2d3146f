#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>

#include "launch/link/agents.hpp"
#include "launch/output/output_folder.hpp"

// Each supervisor of a detached job prints into two files of its own, in the job's folder on its
// host. A few agents, the *deputies*, keep copies of all those files and get the status, so
// `landfall attach` can do with any of them. They are the first that would take over. A
// supervisor fetches from them what its own host has missed.
namespace landfall::launch {

/// The supervisor's part. It uses the folder on a thread of its own, since its server may hang. All
/// calls need the mutex of the agents.
class FolderCopies final : public Agents::Observer {
 public:
  /// The agents must outlive this object, which goes without that mutex. `on_loss` is called
  /// if earlier supervisors have printed what neither this host nor a deputy has.
  FolderCopies(Agents& agents, const Notebook& kept, std::function<bool()> has_joined,
               std::function<void()> on_loss);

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
  std::function<bool()> has_joined_;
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
