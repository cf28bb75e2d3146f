#include "protocol/messaging/copies.hpp"

#include <algorithm>
#include <cassert>

namespace landfall::protocol {

using Kind = Operation::Kind;

void Copies::copy_into(const Operation& receive, std::span<const std::byte> payload,
                       std::uint64_t offset) {
  if (receive.runs) return receive.runs->unpack(payload);
  for_each_slice(receive, offset, payload.size(), [&](std::span<std::byte> slice) {
    // GCC 12 compiles std::ranges::copy between spans to a loop over single bytes.
    std::copy_n(payload.data(), slice.size(), slice.data());
    payload = payload.subspan(slice.size());
  });
}

bool Copies::try_to_land(Operation& receive, std::uint64_t offset,
                         std::span<const std::byte> bytes) {
  if (receive.storage) {
    std::copy_n(bytes.data(), bytes.size(), &receive.storage[offset]);
    return true;
  }
  const Slices memory = slices_of(receive, offset, bytes.size());
  return try_in_place(receive, [&] { return host_.copy_if_ready(memory, bytes); });
}

void Copies::copy_aside(Peer& peer, Operation& operation, std::span<const std::byte> payload) {
  if (!operation.storage) {
    operation.storage = std::make_unique_for_overwrite<std::byte[]>(operation.size);
    std::copy_n(payload.data(), payload.size(), operation.storage.get());
  }
  begin(peer, operation);
  host_.copy_aside(operation);
}

void Copies::run(Operation& operation,
                 absl::FunctionRef<bool(std::span<const iovec>)> is_writable) {
  if (Head* const head = operation.head.get()) {
    const std::span bytes(head->held.get() + head->landed, head->arrived - head->landed);
    if (!is_writable(slices_of(operation, head->landed, bytes.size()))) return;
    return copy_into(operation, bytes, std::exchange(head->landed, head->arrived));
  }
  if (operation.runs && !operation.eager &&
      !is_writable(operation.runs->sample_pages(operation.size))) {
    operation.bad_buffer = BadBuffer::receivers;
    return;
  }
  std::byte* next = operation.storage.get();
  if (operation.kind == Kind::receive) return copy_into(operation, {next, operation.size});
  for (const auto piece : operation.pieces) next = std::copy_n(piece.data(), piece.size(), next);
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
  if (operation.storage) operation.pieces = {{operation.storage.get(), operation.size}};
}

}  // namespace landfall::protocol
