#include "protocol/messaging/copies.hpp"

#include <algorithm>
#include <cassert>

namespace landfall::protocol {

using Kind = Operation::Kind;

void Copies::copy_into(const Operation& receive, std::span<const std::byte> payload) {
  for_each_slice(receive, 0, payload.size(), [&](std::span<std::byte> slice) {
    // GCC 12 compiles std::ranges::copy between spans to a loop over single bytes.
    std::copy_n(payload.data(), slice.size(), slice.data());
    payload = payload.subspan(slice.size());
  });
}

void Copies::copy_aside(Peer& peer, Operation& operation, std::span<const std::byte> payload) {
  if (!operation.storage) {
    operation.storage = std::make_unique_for_overwrite<std::byte[]>(operation.size);
    std::copy_n(payload.data(), payload.size(), operation.storage.get());
  }
  begin(peer, operation);
  host_.copy_aside(operation);
}

void Copies::run(const Operation& operation) {
  std::byte* next = operation.storage.get();
  if (operation.kind == Kind::receive) return copy_into(operation, {next, operation.size});
  for (const auto piece : operation.pieces) next = std::copy_n(piece.data(), piece.size(), next);
}

void Copies::begin(Peer& peer, Operation& operation) {
  assert(!operation.with_movers);
  operation.with_movers = operation.in_copy = true;
  ++peer.transfers;
  if (operation.kind == Kind::send) {
    ++peer.out.copying;
  } else {
    operation.stage = Operation::Stage::decided;
  }
}

void Copies::end(Peer& peer, Operation& operation) {
  operation.in_copy = false;
  if (operation.kind == Kind::receive) return operation.storage.reset();
  --peer.out.copying;
  if (operation.storage) operation.pieces = {{operation.storage.get(), operation.size}};
}

}  // namespace landfall::protocol
