#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "os/descriptor.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::net {

/// Has the kernel copy a buffer by way of a pipe. Unlike `process_vm_readv`, that takes no lock on
/// the address space for a page that is there, and no sandbox refuses it.
///
/// A page fault holds its pipe, so each copy has one to itself. Any thread may call.
class PipePool {
 public:
  /// It keeps a few pipes open, by the descriptor limit. Other copies open one for a moment.
  PipePool();

  /// As `protocol::Guard::copy`. Empty if there is no descriptor for a pipe.
  std::optional<bool> copy(std::span<const iovec> memory, std::span<std::byte> own,
                           protocol::Access access);

 private:
  class Pipe {
   public:
    bool open();
    /// It is empty afterwards, whatever the result.
    [[nodiscard]] bool copy(std::span<const iovec> from, std::span<const iovec> to) const;

   private:
    os::Descriptor exit_;
    os::Descriptor entry_;
  };

  struct alignas(64) Slot {
    std::atomic<bool> is_taken{false};
    Pipe pipe;
  };

  std::array<Slot, 16> slots_;
  std::size_t kept_ = 0;
};

}  // namespace landfall::net
