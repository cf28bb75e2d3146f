#pragma once

#include "protocol/base/copy_watch.hpp"
#include "protocol/base/shards.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Every copy that the Engine makes to or from an application's buffer.
///
/// Each is made in place, under the CopyWatch. While that is not calm, a copier thread makes it
/// instead, by way of the operation's `storage`. Such an operation is `in_copy` until its release.
class Copies {
 public:
  /// `watch` is the node's.
  Copies(EngineHost& host, CopyWatch& watch, Shards& shards)
      : host_(host), watch_(watch), shards_(shards) {}

  /// Calls `lay_out`, which copies an eager message and fails if its buffer is bad. False then, or
  /// if a copier has the send and it must be written after its release.
  bool gather(Peer& peer, Operation& send, const auto& lay_out) {
    const auto add = [&] {
      if (!lay_out()) send.bad_buffer = BadBuffer::senders;
    };
    if (send.storage || send.size == 0) {
      add();
    } else if (watch().is_calm()) {
      watch().copy(send, add);
    } else {
      copy_aside(peer, send, {});
    }
    return !send.in_copy && send.bad_buffer == BadBuffer::none;
  }

  /// Adds a frame whose payload is the send's bytes from `offset` on. False, with nothing added, if
  /// they are bad. Any thread may call it.
  static bool add_copy(const Operation& send, const wire::Frame& header, std::uint64_t offset,
                       wire::FrameWriter& writer);

  /// The records of a stream go past the caches, since so many would not stay there anyway.
  void set_streaming(bool is_streaming) { *is_streaming_ = is_streaming; }
  /// `payload` may be the receive's own `storage`. False if a copier has it.
  bool scatter(Peer& peer, Operation& receive, std::span<const std::byte> payload) {
    if (watch().is_calm()) {
      const bool streams = *is_streaming_ && payload.size() >= least_streamed_bytes;
      watch().copy(receive, [&] { fill(receive, payload, streams); });
      receive.storage.reset();
    } else {
      copy_aside(peer, receive, payload);
    }
    return !receive.in_copy;
  }

  /// For copies that can be done without. Returns what `copy` does, or false if it was not tried.
  /// A stand-in may run meanwhile, so `copy` must hold what it needs of a peer's state by value.
  bool try_in_place(Operation& operation, const auto& copy) {
    if (operation.storage) return copy();
    bool is_done = false;
    if (watch().is_calm()) watch().copy(operation, [&] { is_done = copy(); });
    return is_done;
  }
  /// Copies part of a head. False if the buffer is bad, or unless the message is eager, would have
  /// to be paged in.
  bool try_to_land(Operation& receive, std::uint64_t offset, std::span<const std::byte> bytes);
  /// That part of the buffer, with its page faults taken. A fault inside a read would hold the
  /// socket's lock, and so every thread that writes to that peer. Empty where `try_to_land` would
  /// fail, or if the buffer has several pieces.
  std::span<std::byte> prepare(Operation& receive, std::uint64_t offset, std::size_t bytes);
  /// Takes the page faults of a message in one piece. False if it is bad, or was not tried.
  bool touch(Operation& operation);
  /// Continues a checksum over what was read there. It comes out wrong if that cannot be done.
  std::uint32_t checksum(Operation& receive, std::uint64_t offset, std::size_t bytes,
                         std::uint32_t so_far);
  /// Has a copier land what the head holds, or without one, unpack `storage`.
  void land_aside(Peer& peer, Operation& receive) {
    begin(peer, receive);
    host_.copy_aside(receive);
  }

  /// Keeps the operation from completing, and a send's tag from being written, until `end`.
  static void begin(Peer& peer, Operation& operation);
  static void end(Peer& peer, Operation& operation);
  /// A copier's work. It touches nothing that the Engine does meanwhile.
  /// A head is left where it is if its part of the buffer is bad.
  static void run(Operation& operation);

 private:
  static constexpr std::size_t least_streamed_bytes = 2 << 10;

  static void fill(Operation& receive, std::span<const std::byte> payload, bool streams = false) {
    if (!(streams ? stream_into(receive, payload) : copy_into(receive, payload)))
      receive.bad_buffer = BadBuffer::receivers;
  }
  CopyWatch& watch() { return shards_.are_lent() ? shards_.copy_watch(shards_.current()) : watch_; }
  void copy_aside(Peer& peer, Operation& operation, std::span<const std::byte> payload);

  EngineHost& host_;
  CopyWatch& watch_;
  Shards& shards_;
  PerShard<bool> is_streaming_{shards_, false};
};

}  // namespace landfall::protocol
