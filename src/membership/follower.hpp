#pragma once

#include <optional>

#include "membership/history.hpp"
#include "wire/handshake.hpp"
#include "wire/view_report.hpp"

namespace landfall::membership {

/// A rank's side of its calls to the keeper, and its copy of the log. It makes no calls itself.
///
/// Each call gives the digest of that copy. So a keeper with an older or another log is found out,
/// and what this process has once been told is never taken back. A keeper whose log is only shorter
/// is given the rest.
class Follower {
 public:
  enum class Answer : std::uint8_t {
    fine,
    unsure,   ///< The keeper was restarted, and has yet to hear from some ranks.
    behind,   ///< It was restarted, and is being given the entries that it lacks.
    refused,  ///< Its log is not the one that this process has followed.
  };

  Follower(const wire::Member& self, Rank job_size) : self_(self), job_size_(job_size) {}

  /// One that says only which state of the job it is about.
  [[nodiscard]] wire::ViewReport blank_report() const;
  [[nodiscard]] wire::Letter call_with(wire::ViewReport report) const;
  /// Throws `Exception` if the entries in it are damaged.
  Answer take(const wire::Letter& answer);
  /// A keeper's process has ended, and this was the last notice that it sent.
  void note_end(const wire::Greeting& notice);

  [[nodiscard]] const History& history() const { return history_; }
  /// Null until the first answer.
  [[nodiscard]] const Job* job() const { return history_.find(self_.run); }
  /// The newest view, if this process is a member and has not been given it yet.
  const ViewStart* take_new_view();
  [[nodiscard]] std::uint64_t taken_view() const { return taken_view_; }
  /// The newest view that the keeper has called over, or 0.
  [[nodiscard]] std::uint64_t ended_view() const { return ended_view_; }
  /// Whether that view has committed that number. Empty while it still may.
  [[nodiscard]] std::optional<bool> has_committed(std::uint64_t view, std::uint64_t number) const;

 private:
  [[nodiscard]] std::string entries_from(std::uint64_t index) const;

  wire::Member self_;
  Rank job_size_;
  History history_;
  std::vector<Entry> entries_;
  std::optional<std::uint64_t> keepers_length_;  ///< Set while the keeper is behind.
  std::uint64_t sure_keeper_ = 0;  ///< The identity of the last to answer, if it was sure.
  wire::Legacy legacy_;
  std::uint64_t taken_view_ = 0;
  std::uint64_t ended_view_ = 0;
};

}  // namespace landfall::membership
