#pragma once

#include "protocol/base/copy_watch.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Every copy that the Engine makes to or from an application's buffer.
///
/// Each is made in place, under the CopyWatch. While that is not calm, a copier thread makes it
/// instead, by way of the operation's `storage`. Such an operation is `in_copy` until its release.
class Copies {
 public:
  Copies(EngineHost& host, CopyWatch& watch) : host_(host), watch_(watch) {}

  /// Adds the record to `writer`. False if a copier has it, and it must be written after its
  /// release.
  bool gather(Peer& peer, Operation& send, const wire::Frame& header, wire::FrameWriter& writer) {
    const auto fill = [&send](auto payload) { copy_from(send, payload); };
    if (send.storage || send.size == 0) {
      writer.add_filled(header, fill);
    } else if (watch_.is_calm()) {
      watch_.copy(send, [&] { writer.add_filled(header, fill); });
    } else {
      copy_aside(peer, send, {});
    }
    return !send.in_copy;
  }

  /// `payload` may be the receive's own `storage`. False if a copier has it.
  bool scatter(Peer& peer, Operation& receive, std::span<const std::byte> payload) {
    if (watch_.is_calm()) {
      watch_.copy(receive, [&] { copy_into(receive, payload); });
      receive.storage.reset();
    } else {
      copy_aside(peer, receive, payload);
    }
    return !receive.in_copy;
  }

  /// For copies that can be done without. Returns what `copy` does, or false if it was not tried.
  bool try_in_place(Operation& operation, const auto& copy) {
    if (operation.storage) return copy();
    bool is_done = false;
    if (watch_.is_calm()) watch_.copy(operation, [&] { is_done = copy(); });
    return is_done;
  }
  /// Copies part of a head. False if the buffer is bad or would have to be paged in.
  bool try_to_land(Operation& receive, std::uint64_t offset, std::span<const std::byte> bytes);
  /// Has a copier land what the head holds, or without one, unpack `storage`.
  void land_aside(Peer& peer, Operation& receive) {
    begin(peer, receive);
    host_.copy_aside(receive);
  }

  /// Keeps the operation from completing, and a send's tag from being written, until `end`.
  static void begin(Peer& peer, Operation& operation);
  static void end(Peer& peer, Operation& operation);
  /// A copier's work. It touches nothing that the Engine does meanwhile.
  /// A head is left where it is unless `is_writable` accepts its part of the buffer.
  static void run(Operation& operation,
                  absl::FunctionRef<bool(std::span<const iovec>)> is_writable);

 private:
  void copy_aside(Peer& peer, Operation& operation, std::span<const std::byte> payload);

  EngineHost& host_;
  CopyWatch& watch_;
};

}  // namespace landfall::protocol
