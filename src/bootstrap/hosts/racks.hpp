#pragma once

#include <map>
#include <string>
#include <string_view>

#include "landfall/hosts.hpp"

namespace landfall::bootstrap {

/// Where the comment starts in a cell that names a rack, or `npos`. The # of "Rack #3" is text.
std::size_t find_comment_on_rack(std::string_view cell);

/// Refuses racks that leave a doubt about which hosts share one. A wrong guess would put both
/// copies of a checkpoint's part in one rack.
class RackCheck {
 public:
  /// Throws `Exception` if the slot does not agree with the earlier ones.
  void add(const HostSlot& slot);

 private:
  void add_name(const std::string& rack);

  std::map<std::string, std::string> racks_;      ///< By host.
  std::map<std::string, std::string> spellings_;  ///< By their plainest form.
  std::map<std::string, std::string> stems_;      ///< Names with a #, by what stands before it.
};

}  // namespace landfall::bootstrap
