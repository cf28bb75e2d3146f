#include "net/guards.hpp"

#include "net/page_touch.hpp"

namespace landfall::net {

using protocol::Access;

bool Guards::ByKernel::copy(std::span<const iovec> memory, std::span<std::byte> own, Access access,
                            bool is_tile) {
  // That is one copy where a pipe makes two, but no record may wait for its lock. It also fails on
  // good memory that cannot be pinned, such as a device's.
  if (is_tile && may_lock_ && copy_in_kernel(memory, own, access).value_or(false)) return true;
  // A page that failed the copy may have been supplied before it is examined.
  for (int tries = 0; tries < 3; ++tries) {
    std::optional<bool> is_good = pipes_.copy(memory, own, access);
    if (!is_good) is_good = copy_in_kernel(memory, own, access);
    if (!is_good) return touch_and_copy(memory, own, access);
    if (*is_good) return true;
    const Refusal refusal = examine_pages(memory, access);
    if (refusal == Refusal::of_the_kernel_only) return touch_and_copy(memory, own, access);
    if (refusal == Refusal::of_all) break;
  }
  return false;
}

}  // namespace landfall::net
