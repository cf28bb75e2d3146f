#pragma once

#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall {

/// While it lives, the thread that made it runs only on `cores`, as do threads that it starts. A
/// thread that had only some of them gains no others. An empty list changes nothing.
class LANDFALL_API OnCores {
 public:
  explicit OnCores(std::span<const unsigned> cores);
  OnCores(const OnCores&) = delete;
  OnCores& operator=(const OnCores&) = delete;
  /// Gives the thread its cores back, unless somebody else has changed them meanwhile.
  ~OnCores();

 private:
  std::vector<unsigned> before_;
  std::vector<unsigned> during_;
};

}  // namespace landfall
