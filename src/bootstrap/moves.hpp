#pragma once

#include <string>
#include <vector>

#include "landfall/hosts.hpp"

// `landfall run --hosts` tells every host which ranks it has moved to spare hosts, since the hosts
// file is all that the founders of a later stage know of each other.
namespace landfall::bootstrap {

/// The launcher sets it to a file, and adds a line for each move: the rank, a space, and a line of
/// a hosts file.
inline constexpr const char* moves_variable = "LANDFALL_MOVES";
/// What a launcher's list gives as the host of a rank that has never had one.
inline constexpr const char* vacant_host = "vacant.invalid";

struct Move {
  Rank rank = 0;
  HostSlot to;
};

class Moves {
 public:
  /// There are none unless that file is the launcher's, since a script may list other hosts.
  explicit Moves(const std::string& hosts_file);
  /// Those that have been made since the last call, in order.
  std::vector<Move> take_new();

 private:
  std::string path_;
  std::size_t read_bytes_ = 0;
};

}  // namespace landfall::bootstrap
