#pragma once

#include "net/pipe_pool.hpp"

namespace landfall::net {

/// A node's ways to copy the program's buffers. Only the kernel may touch one that can go bad,
/// since a file can be truncated between any check and a plain copy.
class Guards {
 public:
  protocol::Guard& usual() { return usual_; }
  /// For a copy on a posting thread, which must not wait for the lock on the address space.
  protocol::Guard& for_posts() { return for_posts_; }

 private:
  class ByKernel final : public protocol::Guard {
   public:
    ByKernel(PipePool& pipes, bool may_lock) : pipes_(pipes), may_lock_(may_lock) {}
    bool copy(std::span<const iovec> memory, std::span<std::byte> own, protocol::Access access,
              bool is_tile) override;

   private:
    PipePool& pipes_;
    const bool may_lock_;  ///< For a tile.
  };

  PipePool pipes_;
  ByKernel usual_{pipes_, true};
  ByKernel for_posts_{pipes_, false};
};

}  // namespace landfall::net
