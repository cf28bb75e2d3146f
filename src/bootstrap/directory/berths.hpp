#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bootstrap/text.hpp"
#include "landfall/hosts.hpp"

// Under `landfall run --hosts`, a rank may leave the slot that the hosts file gives it. Its port
// and its rack are then those of the slot that it has now.
namespace landfall::bootstrap {

/// The launcher sets it to a file, with a line for each rank that has left its first slot.
inline constexpr const char* berths_variable = "LANDFALL_BERTHS";
/// The line of this very process. The file has it only once the process stands for its rank.
inline constexpr const char* own_berth_variable = "LANDFALL_BERTH";
/// What a launcher's list gives as the host of a rank that has none.
inline constexpr const char* vacant_host = "vacant.invalid";

/// Which port of a range a slot takes if the hosts file gives it none. A launcher cannot name the
/// port itself, since a program may set the range in code.
struct PortTurn {
  std::uint32_t earlier = 0;  ///< So many such slots of its host come first.
  std::vector<std::uint16_t>
      listed{};  ///< The ports that the file gives to the host's others, rising.

  /// Empty if the range is too small.
  [[nodiscard]] std::optional<std::uint16_t> port_in(NumberRange range) const;
};

/// One for each of the slots.
std::vector<PortTurn> port_turns(std::span<const HostSlot> slots);

struct BerthOfRank {
  Rank rank = 0;
  HostSlot slot{};
  PortTurn turn{};

  /// With no line end, and without what ssh needs.
  [[nodiscard]] std::string line() const;
  static std::optional<BerthOfRank> parse(std::string_view line);
};

/// What the launcher says about its ranks' slots.
class Berths {
 public:
  /// It says nothing unless that file is its own, since a script may list other hosts.
  explicit Berths(const std::string& hosts_file);

  [[nodiscard]] const std::optional<BerthOfRank>& own() const { return own_; }
  /// The whole table if it has changed since the last call, and otherwise nothing.
  std::vector<BerthOfRank> take_news();

 private:
  std::string path_;
  std::optional<BerthOfRank> own_;
  std::string text_;
  Clock::time_point next_look_{};
};

}  // namespace landfall::bootstrap
