#include "net/pipe_pool.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "landfall/handover.hpp"
#include "net/page_touch.hpp"
#include "protocol/base/connection.hpp"

namespace landfall::net {
namespace {

/// What is left of a list of pieces.
class Remainder {
 public:
  explicit Remainder(std::span<const iovec> pieces) : pieces_(pieces) { skip(0); }

  [[nodiscard]] bool empty() const { return pieces_.empty(); }

  /// Makes one `readv` or `writev`. The library's own would be a point of cancellation.
  long move(long call, const os::Descriptor& pipe) {
    const iovec rest{static_cast<std::byte*>(pieces_.front().iov_base) + offset_,
                     pieces_.front().iov_len - offset_};
    const std::span<const iovec> list = offset_ == 0 ? pieces_ : std::span(&rest, 1);
    const long moved = syscall(call, pipe.get(), list.data(), list.size());
    if (moved > 0) skip(moved);
    return moved;
  }

 private:
  void skip(std::size_t bytes) {
    for (offset_ += bytes; !empty() && offset_ >= pieces_.front().iov_len;) {
      offset_ -= pieces_.front().iov_len;
      pieces_ = pieces_.subspan(1);
    }
  }

  std::span<const iovec> pieces_;
  std::size_t offset_ = 0;
};

}  // namespace

bool PipePool::Pipe::open() {
  if (exit_) return true;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  os::Descriptor exit(ends[0]);
  os::Descriptor entry(ends[1]);
  // In the place of a closed standard stream, it would mix the program's output into the copies. So
  // this one only fills that place while another is opened.
  if (ends[0] <= STDERR_FILENO || ends[1] <= STDERR_FILENO) return open();
  exit_ = std::move(exit);
  entry_ = std::move(entry);
  return true;
}

bool PipePool::Pipe::copy(std::span<const iovec> from, std::span<const iovec> to) const {
  Remainder unwritten(from);
  Remainder unread(to);
  while (!unwritten.empty()) {
    long inside = unwritten.move(SYS_writev, entry_);
    if (inside <= 0) return false;
    for (long moved = 0; inside > 0; inside -= moved) {
      moved = unread.move(SYS_readv, exit_);
      if (moved > 0) continue;
      std::array<std::byte, 4096> waste;
      while (syscall(SYS_read, exit_.get(), waste.data(), waste.size()) > 0) {
      }
      return false;
    }
  }
  return true;
}

PipePool::PipePool() {
  constexpr rlim_t descriptors_for_a_pipe = 128;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  kept_ = std::min<rlim_t>(limit.rlim_cur / descriptors_for_a_pipe, slots_.size());
  // The program may use up the descriptors later.
  if (kept_ > 0) slots_.front().pipe.open();
}

std::optional<bool> PipePool::copy(std::span<const iovec> memory, std::span<std::byte> own,
                                   protocol::Access access) {
  const iovec whole = protocol::iovec_of(own);
  const auto through = [&](Pipe& pipe) -> std::optional<bool> {
    if (!pipe.open()) return std::nullopt;
    return access == protocol::Access::read ? pipe.copy(memory, {&whole, 1})
                                            : pipe.copy({&whole, 1}, memory);
  };
  for (Slot& slot : std::span(slots_).first(kept_)) {
    if (slot.is_taken.exchange(true, std::memory_order_acquire)) continue;
    detail::take_over_at(&slot);
    const absl::Cleanup give_back = [&] {
      detail::hand_over_at(&slot);
      slot.is_taken.store(false, std::memory_order_release);
    };
    return through(slot.pipe);
  }
  // A thousand threads may wait in page faults, and must not each hold two descriptors meanwhile.
  if (!touch_pages_singly(memory, access)) return false;
  Pipe own_pipe;
  return through(own_pipe);
}

}  // namespace landfall::net
