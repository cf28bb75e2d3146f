#pragma once

#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// A mover's wait for the pages of one chunk.
struct PageCheck {
  Transfer* transfer = nullptr;
  Stream* stream = nullptr;  ///< Null once the stream has gone on, or closed, without it.
  LoopIndex loop = 0;
  unsigned ticks = 0;
  ListHook hook{};
};

/// Touches a chunk's pages before any socket or checksum does.
///
/// A page fault within a read or write would hold the socket's lock, and the buffers of the other
/// chunks in that call. A bad page under the checksum would kill the process. Here the first holds
/// one transfer and a thread that can be replaced, and the second is a return value.
class PageChecker {
 public:
  PageChecker(BulkHost& host, Access access) : host_(host), access_(access) {}

  /// Releases the lock meanwhile, and sets the transfer's `bad_buffer` if need be. False if the
  /// stream and the chunk are no longer the caller's to use. The transfer always is.
  [[nodiscard]] bool check(Stream& stream, const Chunk& chunk);
  /// Frees the stream from its check, if any. The transfer is held up until that returns.
  static void detach(Stream& stream);
  /// Detaches the checks that take long, has their movers replaced, and names their transfers.
  void handle_tick(absl::FunctionRef<void(Transfer&)> on_held_up);

 private:
  BulkHost& host_;
  const Access access_;
  List<PageCheck, &PageCheck::hook> blocking_;  ///< Those whose movers have not been replaced.
};

}  // namespace landfall::protocol
