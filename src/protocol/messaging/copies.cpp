#include "protocol/messaging/copies.hpp"

#include <algorithm>
#include <cassert>

namespace landfall::protocol {

using Kind = Operation::Kind;

bool Copies::add_copy(const Operation& send, const wire::Frame& header, std::uint64_t offset,
                      wire::FrameWriter& writer) {
  wire::FrameWriter extended = writer;
  bool is_good = false;
  extended.add_filled(header, [&](auto payload) { is_good = copy_from(send, payload, offset); });
  if (is_good) writer = extended;
  return is_good;
}

bool Copies::try_to_land(Operation& receive, std::uint64_t offset,
                         std::span<const std::byte> bytes) {
  if (receive.storage) return copy_into(receive, bytes, offset);
  const Slices memory = slices_of(receive, offset, bytes.size());
  return try_in_place(
      receive, [&] { return host_.is_resident(memory) && copy_into(receive, bytes, offset); });
}

void Copies::copy_aside(Peer& peer, Operation& operation, std::span<const std::byte> payload) {
  if (!operation.storage) {
    operation.storage = std::make_unique_for_overwrite<std::byte[]>(operation.size);
    std::copy_n(payload.data(), payload.size(), operation.storage.get());
  }
  begin(peer, operation);
  host_.copy_aside(operation);
}

void Copies::run(Operation& operation) {
  if (Head* const head = operation.head.get()) {
    const std::span bytes(head->held.get() + head->landed, head->arrived - head->landed);
    if (copy_into(operation, bytes, head->landed)) head->landed = head->arrived;
    return;
  }
  const std::span stored(operation.storage.get(), operation.size);
  if (operation.kind == Kind::send) {
    if (!copy_from(operation, stored)) operation.bad_buffer = BadBuffer::senders;
    return;
  }
  // From here on, a packed receive's buffer is the application's list again.
  if (operation.runs) operation.pieces.clear();
  fill(operation, stored);
}

void Copies::begin(Peer& peer, Operation& operation) {
  assert(!operation.in_copy);
  operation.in_copy = true;
  ++peer.transfers;
  if (operation.kind == Kind::send) {
    ++peer.out.copying;
  } else if (!operation.head) {
    operation.stage = Operation::Stage::decided;
  }
}

void Copies::end(Peer& peer, Operation& operation) {
  operation.in_copy = false;
  --peer.transfers;
  if (operation.kind == Kind::receive) return operation.storage.reset();
  --peer.out.copying;
  if (operation.bad_buffer != BadBuffer::none) operation.storage.reset();
  if (!operation.storage) return;
  operation.pieces = {{operation.storage.get(), operation.size}};
}

}  // namespace landfall::protocol
