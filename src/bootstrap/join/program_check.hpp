#pragma once

#include <array>
#include <set>
#include <string_view>

#include "bootstrap/join/joiner.hpp"
#include "bootstrap/program.hpp"

namespace landfall::bootstrap {

/// That a rank runs a program.
struct Claim {
  Rank rank = 0;
  std::array<char, longest_program_bytes> text{};  ///< Padded with zeros.

  static Claim of(Rank rank, std::string_view program);
  [[nodiscard]] std::string_view program() const;
};

/// They end each report and answer between gathering ranks. The first is the sender's own. So is
/// the second, until the sender has heard of another program.
using Claims = std::array<Claim, 2>;
static_assert(wire::Packed<Claims> && sizeof(Claims) == 256);

/// Keeps the ranks of two programs from founding one job. Neither can tell which is the stranger,
/// so all of them fail.
class ProgramCheck {
 public:
  explicit ProgramCheck(Joiner& joiner);

  void add_claims(Letter& letter) const;
  /// Takes them off the letter. Returns whether it had them, and all so far are of this program.
  bool take_claims(Letter& letter);

  [[nodiscard]] bool has_failed() const;
  /// First tells this rank's neighbours in the tree, so that none waits for the job in vain.
  [[noreturn]] void refuse();

 private:
  Joiner& joiner_;
  Claims claims_;
  std::set<Rank> informed_;  ///< Ranks that know of the mismatch.
};

}  // namespace landfall::bootstrap
