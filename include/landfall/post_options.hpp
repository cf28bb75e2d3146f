#pragma once

#include <cstdint>
#include <string_view>

namespace landfall {

struct PostOptions {
  std::int32_t priority = 0;  ///< Higher goes first. Order within a tag holds regardless.
  std::string_view label{};   ///< Its first 23 bytes are copied, for errors and status reports.
  /// Closing the node while this is pending revokes the channel, which tells every other rank too.
  bool revoke_on_close = false;
  /// For a receive: a message that is smaller than the buffer fails both ends too.
  bool exact_size = false;
  /// The post takes its place on its tag now, and gets its buffer from `supply_buffer`.
  bool buffer_follows = false;
  /// After a success, the callback runs on the thread that serves the network, and waits for no
  /// worker. Until it returns no record moves, so it must be short and must not block. It may post,
  /// but not close or destroy the node, nor call `exit`. A failure goes to the ready queue.
  bool at_once = false;
  /// For a send: any value, which its receiver sees in the `Offer`, `Message` or `Completion`.
  std::uint32_t header = 0;
};

/// For a subscription or an offer handler.
struct HandlerOptions {
  /// As for a post. It holds for the handler, and not for the callback that reports its end.
  bool at_once = false;
};

}  // namespace landfall
