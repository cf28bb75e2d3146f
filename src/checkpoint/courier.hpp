#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "checkpoint/own_node.hpp"

namespace landfall::checkpoint {

/// Carries questions to the control threads of the job's other processes, and their answers back.
/// Members that have met use their session while it lasts. Any other two make calls, since a new
/// session would need the consent of both programs.
class Courier : public std::enable_shared_from_this<Courier> {
 public:
  using Reply = Function<void(std::string)>;
  /// It runs on the control thread, and so must the reply. A question may come more than once.
  using Answerer = std::function<void(Rank, std::span<const std::byte>, Reply)>;
  class Trip;

  /// No view has its channel, so it works after a view has ended.
  explicit Courier(const Channel& node) : node_(node.channel(first_view_channel)) {}

  /// Keeps all three until the node closes. `list` answers `landfall retire`, and `warn` hears from
  /// it.
  void serve_calls(const Answerer& answerer, std::function<std::string()> list,
                   std::function<void(std::string_view)> warn) const;
  /// The same. It is only for a job with views, since any other may use the channel itself.
  void serve_sessions(Answerer answerer);

 private:
  /// The answer to a question, or nothing if the session did not take the question.
  using Arrival = std::pair<Tag, std::optional<std::string>>;

  void send(Rank rank, Tag tag, std::shared_ptr<const std::string> bytes, Callback done) const;
  void send_answer(Rank rank, Tag question, std::string answer);
  void note(Arrival arrival);

  OwnNode node_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::vector<Arrival> arrivals_;
  std::size_t unconfirmed_answers_ = 0;
};

/// The asking side. A node has one at a time, and its handlers run inside `wait`.
class Courier::Trip {
 public:
  struct Process {
    wire::Member member;
    std::uint64_t session = 0;  ///< 0 if it must be called.
    bool is_suspected = false;
  };
  /// It gets an empty answer if the process has gone, and none if it was out of reach for
  /// `timeout`.
  using Handler = std::function<void(std::optional<std::string>)>;

  /// `members` has the generation of each that is known to serve sessions, as this one must.
  Trip(std::shared_ptr<Courier> courier, std::map<Rank, std::uint32_t> members);

  /// Those that hold a rank and have not closed, this one included. None once this one has ended.
  [[nodiscard]] const std::map<Rank, Process>& processes() const { return processes_; }
  [[nodiscard]] const wire::Member& self() const { return core_.views.self; }
  [[nodiscard]] Clock::duration timeout() const { return core_.views.job.peer_timeout; }
  /// Since the trip began, without the pauses of this process.
  [[nodiscard]] Clock::duration age() const { return age_; }

  void ask(const Process& process, std::string question, Handler handler);
  /// Returns when something has happened, or after a moment.
  void wait();
  /// A `close` would cut off the answers that this process has given.
  void await_own_answers();

 private:
  struct Question {
    Process to;
    std::shared_ptr<const std::string> bytes;
    Handler handler;
    Clock::duration asked_at;
    // For calls.
    Clock::duration call_at{};
    Clock::duration enclose_at{};
    Clock::duration pause{};
  };

  void look_at_processes();
  void call(Tag tag, Question& question);
  void take_outcome(Tag tag, bool was_enclosed, bootstrap::Outcome& outcome);
  void settle(Tag tag, std::optional<std::string> answer);

  std::shared_ptr<Courier> courier_;
  detail::Core& core_;
  std::map<Rank, std::uint32_t> members_;
  bootstrap::RpcLoop rpc_;
  std::map<Rank, Process> processes_;
  std::map<Tag, Question> questions_;
  Tag next_tag_;
  Clock::time_point counted_at_ = Clock::now();
  Clock::duration age_{};
  Clock::duration looked_at_{};
};

}  // namespace landfall::checkpoint
