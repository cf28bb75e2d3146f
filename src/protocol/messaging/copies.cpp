#include "protocol/messaging/copies.hpp"

#include <algorithm>
#include <cassert>

#include "memory/pages.hpp"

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
  return try_in_place(receive, [&] {
    return (receive.eager || host_.is_resident(slices_of(receive, offset, bytes.size()))) &&
           copy_into(receive, bytes, offset);
  });
}

std::span<std::byte> Copies::prepare(Operation& receive, std::uint64_t offset, std::size_t bytes) {
  if (receive.pieces.size() != 1) return {};
  const std::span place = receive.pieces.front().subspan(offset, bytes);
  if (receive.storage) return place;
  const std::array memory{iovec_of(place)};
  const bool is_ready = try_in_place(receive, [&] {
    return (receive.eager || host_.is_resident(memory)) &&
           memory::touch_pages(memory, memory::Access::write);
  });
  return is_ready && watch().is_calm() ? place : std::span<std::byte>();
}

bool Copies::touch(Operation& operation) {
  const std::array memory{iovec_of(operation.pieces.front().first(operation.size))};
  const auto access = operation.kind == Kind::send ? memory::Access::read : memory::Access::write;
  return try_in_place(operation, [&] { return memory::touch_pages(memory, access); });
}

std::uint32_t Copies::checksum(Operation& receive, std::uint64_t offset, std::size_t bytes,
                               std::uint32_t so_far) {
  try_in_place(receive, [&] { return add_to_checksum(receive, offset, bytes, so_far); });
  return so_far;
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
  ++peer.out.transfers;
  if (operation.kind == Kind::send) {
    ++peer.out.copying;
  } else if (!operation.head && !operation.place) {
    operation.stage = Operation::Stage::decided;
  }
}

void Copies::end(Peer& peer, Operation& operation) {
  operation.in_copy = false;
  --peer.out.transfers;
  if (operation.kind == Kind::receive) return operation.storage.reset();
  --peer.out.copying;
  if (operation.bad_buffer != BadBuffer::none) operation.storage.reset();
  if (!operation.storage) return;
  operation.pieces = {{operation.storage.get(), operation.size}};
}

}  // namespace landfall::protocol
