#pragma once

#include <filesystem>

#include "landfall/types.hpp"
#include "wire/greeting.hpp"

namespace landfall::bootstrap {

/// An empty file in this host's temporary folder, which says that a rank has been in the job of
/// some name. Its own name is a hash that is keyed by the job's secret, so other users can neither
/// learn anything from it nor make it in advance.
class HostMark {
 public:
  HostMark(const wire::Secret& secret, Rank rank);

  [[nodiscard]] bool exists() const;
  void leave() const { static_cast<void>(claim()); }
  /// Leaves it too, and returns whether this call was the first to.
  [[nodiscard]] bool claim() const;

 private:
  std::filesystem::path path_;
};

}  // namespace landfall::bootstrap
