#pragma once

#include <optional>
#include <string>

#include "bootstrap/board.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

/// An agent's end of one stream of a rank. It shows on the board how much of that is safe, since a
/// save waits for it. All counts are in bytes.
class RankStream {
 public:
  /// Some that a save need not wait for, once the supervisor knows what it still lacks of them.
  struct Debt {
    std::uint64_t unsent = 0;
    std::uint64_t end = 0;
  };

  /// At most `window` may wait in the supervisor's memory.
  void open(os::Descriptor pipe, std::uint64_t window, const bootstrap::BoardSlot& slot,
            std::size_t index);
  [[nodiscard]] int pipe() const { return pipe_.get(); }

  /// With `takes_all`, it ignores the window.
  [[nodiscard]] std::uint64_t due(bool takes_all) const;
  /// Empty if the pipe gives nothing.
  std::string take(std::uint64_t most);
  void note_printed(std::uint64_t count);
  /// A new supervisor gets so many again.
  void note_unprinted(std::uint64_t count) { printed_ -= count; }
  /// That knows of no debt.
  void begin_term() { told_ = 0; }

  /// What to tell the supervisor, if a save has waited long for the printing.
  std::optional<Debt> new_debt(Clock::time_point now);
  /// The supervisor has heard of the debt with that `end`.
  void excuse(std::uint64_t end);

 private:
  [[nodiscard]] std::uint64_t unread() const;

  os::Descriptor pipe_;
  bootstrap::BoardSlot slot_;
  std::size_t index_ = 0;
  std::uint64_t window_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t printed_ = 0;
  std::uint64_t safe_ = 0;
  std::uint64_t told_ = 0;  ///< The end of the last debt.
  std::optional<Clock::time_point> wanted_since_;
};

}  // namespace landfall::launch
