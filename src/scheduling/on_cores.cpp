#include "landfall/on_cores.hpp"

#include "os/affinity.hpp"

namespace landfall {

OnCores::OnCores(std::span<const unsigned> cores) {
  if (cores.empty()) return;
  before_ = os::allowed_cores();
  os::narrow_thread(0, cores);
  during_ = os::allowed_cores();
}

OnCores::~OnCores() {
  if (during_ != before_ && during_ == os::allowed_cores()) os::confine_this_thread(before_);
}

}  // namespace landfall
