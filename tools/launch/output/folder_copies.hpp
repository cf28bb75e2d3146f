#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>

#include "launch/link/agents.hpp"
#include "launch/output/deputies.hpp"

namespace landfall::launch {

/// Moves a detached job's output between the supervisor's folder and its `Deputies`. It uses the
/// folder on a thread of its own, since its server may hang. All calls need the agents' mutex.
class FolderCopies final : public Agents::Observer {
 public:
  /// What a caller waits for, besides the confirmation of all that has been printed.
  enum class Wait : std::uint8_t {
    lines,    ///< Nothing else, and it is in no hurry before the job has joined.
    result,   ///< The ledger's next record says how much has been confirmed.
    success,  ///< And the deputies are level, and nothing is sought any more.
    failure,  ///< The deputies are level, but one that does not answer is not waited for.
  };

  /// The agents must outlive this object, which goes without that mutex.
  FolderCopies(Agents& agents, const Notebook& kept, std::function<bool()> has_joined,
               std::function<void(const std::string&)> say);

  /// Whether this host's folder has refused what was fetched for it.
  [[nodiscard]] bool has_failed() const { return !deputies_.can_fetch; }
  [[nodiscard]] bool is_any_lost() const { return deputies_.earlier() == Deputies::Earlier::lost; }
  /// As `Deputies::stays_safe`.
  [[nodiscard]] bool stays_safe() const { return deputies_.stays_safe(); }
  /// Of a place that is being drained or has been told to end.
  [[nodiscard]] bool can_do_without(Place place) const;
  void set_draining(std::set<Place> places);
  void remember(Notebook& notebook) const;
  void after_copying(std::function<void()> then, Wait wait);
  void send_status(int status);

  void on_arrival(Place place, const Hello&) override;
  void on_message(Place place, const Message& message) override;
  void on_tick(Clock::duration since_last) override;

 private:
  struct Waiter {
    std::function<void()> then;
    Wait wait = Wait::lines;
    std::optional<OutputSizes> sizes{};
  };

  bool needs_deputies();
  void choose_deputies();
  void run(const std::stop_token& stop);
  void measure(std::unique_lock<std::mutex>& lock);
  void keep_fetched(std::unique_lock<std::mutex>& lock);
  void send_errand(Place place, std::unique_lock<std::mutex>& lock);
  void serve_waiters();
  void dismiss_leavers();
  void warn();
  void wake();

  Agents& agents_;
  std::function<bool()> has_joined_;
  std::function<void(const std::string&)> say_;
  std::filesystem::path folder_;
  std::uint32_t term_;
  Deputies deputies_;
  std::set<Place> draining_;
  std::set<Place> told_to_end_;
  std::set<Place> leaving_;
  std::deque<Message> fetched_;
  std::deque<Waiter> waiters_;
  unsigned pulses_ = 0;
  Clock::duration since_pulse_ = pulse_period;
  bool needs_deputies_ = false;
  bool must_list_files_ = false;
  bool has_told_of_a_loss_ = false;
  bool has_told_of_one_copy_ = false;
  bool has_work_ = false;
  std::condition_variable_any woken_;
  std::jthread thread_;
};

}  // namespace landfall::launch
