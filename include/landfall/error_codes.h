#pragma once

/// Every error code, as X(name, meaning). The numbers travel on the wire, so only append.
#define LANDFALL_ERROR_CODES(X)                                            \
  X(ok, "success")                                                         \
  X(peer_lost, "the peer crashed, stopped, restarted or is cut off")       \
  X(peer_left, "the peer closed its node")                                 \
  X(replaced, "this process has been replaced or retired")                 \
  X(too_large, "the message is larger than its buffer")                    \
  X(rejected, "the receiver rejected the message")                         \
  X(cancelled, "the operation was cancelled")                              \
  X(revoked, "the channel was revoked")                                    \
  X(closed, "this node is closed")                                         \
  X(no_room, "a local limit is reached")                                   \
  X(invalid_argument, "an argument or option is not valid")                \
  X(join_failed, "the job could not be joined")                            \
  X(no_keeper, "the job's keeper is out of reach or lacks the log")        \
  X(bad_checkpoint, "the checkpoint is lost, damaged or another job's")    \
  X(try_again, "the checkpoint is out of reach for now, and may be sound") \
  X(save_skipped, "this save is not confirmed, and has cost no checkpoint")

/// The exit status of a process that Landfall ends because a send failed and the program never
/// heard of it. A restart would not bring the message back, so a launcher must not try one.
#define LANDFALL_EXIT_UNHEARD_FAILURE 79
