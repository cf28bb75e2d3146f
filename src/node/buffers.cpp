#include "node/buffers.hpp"

#include "net/page_touch.hpp"
#include "wire/frame.hpp"

namespace landfall::detail {
namespace {

using protocol::Access;
using protocol::Operation;
using protocol::Runs;

/// The kernel is slow over short pieces, so for many of them it pays to look up what they lie in.
bool is_long_and_ordinary(const Runs& runs, std::size_t pieces, Access access) {
  constexpr std::size_t fewest_pieces = 2048;
  constexpr std::size_t pieces_for_a_line = 32;  // They take about as long.
  return pieces >= fewest_pieces && runs.bytes() > wire::max_eager_bytes &&
         net::is_ordinary(runs.extent(), access, pieces / pieces_for_a_line);
}

/// A long list that is not valid is kept plain too, for the post to refuse.
void keep(Operation& operation, auto pieces, Access access, net::Guards& guards) {
  operation.guard = &guards.usual();
  if (pieces.size() >= Runs::fewest_pieces) {
    if (auto runs = std::make_unique<Runs>(pieces); runs->is_valid()) {
      if (is_long_and_ordinary(*runs, pieces.size(), access))
        operation.guard = &guards.for_ordinary_memory();
      operation.capacity = runs->bytes();
      operation.runs = std::move(runs);
      return;
    }
  }
  for (const auto& piece : pieces) {
    const auto bytes = piece.bytes();
    operation.pieces.emplace_back(const_cast<std::byte*>(bytes.data()), bytes.size());
    operation.capacity += std::min<std::uint64_t>(bytes.size(), max_message_bytes + 1);
  }
}

/// False if the buffer is bad.
bool move_to_storage(Operation& send) {
  auto storage = std::make_unique_for_overwrite<std::byte[]>(send.size);
  if (!protocol::copy_from(send, {storage.get(), send.size})) return false;
  send.storage = std::move(storage);
  send.pieces = {{send.storage.get(), send.size}};
  send.guard = nullptr;
  return true;
}

}  // namespace

void set_buffer(Operation& send, std::span<const ConstBuffer> pieces, net::Guards& guards) {
  keep(send, pieces, Access::read, guards);
  send.size = send.capacity;
  // A bad page is left for the movers to report.
  if (send.runs && send.runs->reserve_packing(send.size)) move_to_storage(send);
}

void set_buffer(Operation& receive, std::span<const MutableBuffer> pieces, net::Guards& guards) {
  keep(receive, pieces, Access::write, guards);
}

void set_copy(Operation& send, ConstBuffer record, net::Guards& guards) {
  set_buffer(send, std::span<const ConstBuffer>(&record, 1), guards);
  send.guard = &guards.for_posts();
  if (record.bytes().data() != nullptr && !move_to_storage(send))
    send.failure = protocol::bad_buffer(send, protocol::BadBuffer::senders);
}

}  // namespace landfall::detail
