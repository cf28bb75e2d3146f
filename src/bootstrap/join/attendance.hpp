#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// Which ranks have come and what keeps the others, as far as one gathering rank knows. It ends a
/// join that cannot succeed, with the cause.
class Attendance {
 public:
  /// What is known of a rank, as bits. Ranks pool these whenever they talk.
  enum Sign : std::uint8_t { came = 1, missed_a_call = 2, took_a_call = 4, left_out = 8 };

  explicit Attendance(const Joiner& joiner) : joiner_(joiner), signs_(joiner.options.size) {}

  void note(Rank rank, Sign sign) { signs_[rank] |= sign; }
  void note_caller(Rank rank);
  /// Takes in how a call ended. Throws if more waiting cannot help.
  void note_outcome(Rank rank, const Outcome& outcome);
  /// Of a rank that has called this one, and was called back at the address that it will advertise.
  void note_call_back(Rank rank, const Outcome& outcome);

  [[nodiscard]] bool has_come(Rank rank) const { return (signs_[rank] & came) != 0; }
  /// By any rank. It then counts as having come.
  [[nodiscard]] bool is_left_out(Rank rank) const { return (signs_[rank] & left_out) != 0; }
  [[nodiscard]] std::size_t count() const;
  [[nodiscard]] const std::vector<std::uint8_t>& signs() const { return signs_; }

  [[noreturn]] void time_out() const;

 private:
  /// What the calls to one rank have shown.
  struct Contact {
    Result result = Result::unlisted;
    std::string problem{};
    bool was_reached = false;
    bool has_called_since_failure = false;
    std::optional<Clock::time_point> unanswered_since{};
    std::optional<Clock::time_point> failing_since{};  ///< In a way that waiting cannot mend.
  };

  [[nodiscard]] bool cannot_come(const Contact& contact, Rank rank, const Outcome& outcome) const;
  [[nodiscard]] std::string explain(Rank rank, const Contact& contact) const;

  [[nodiscard]] std::string name_one_that_went() const;

  const Joiner& joiner_;
  std::vector<std::uint8_t> signs_;
  std::map<Rank, Contact> contacts_;
  std::map<Rank, std::string> failed_call_backs_;
};

}  // namespace landfall::bootstrap
