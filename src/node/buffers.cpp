#include "node/buffers.hpp"

#include "net/page_touch.hpp"

namespace landfall::detail {
namespace {

using protocol::Operation;
using protocol::Runs;

void keep_pieces(Operation& operation, auto pieces) {
  for (const auto& piece : pieces) {
    const auto bytes = piece.bytes();
    operation.pieces.emplace_back(const_cast<std::byte*>(bytes.data()), bytes.size());
    operation.capacity += std::min<std::uint64_t>(bytes.size(), max_message_bytes + 1);
  }
}

/// False if the pieces must be sent as they are. A tile's bad page is left for the movers to
/// report.
bool pack(Operation& send, const Runs& runs, std::uint64_t eager_bytes) {
  if (!runs.are_worth_packing()) return false;
  if (runs.bytes() > eager_bytes &&
      !net::check_many_pages(runs.sample_pages(runs.bytes()), protocol::Access::read))
    return false;
  send.capacity = runs.bytes();
  send.storage = std::make_unique_for_overwrite<std::byte[]>(send.capacity);
  send.pieces.emplace_back(send.storage.get(), send.capacity);
  runs.pack(send.storage.get());
  return true;
}

}  // namespace

void set_buffer(Operation& send, std::span<const ConstBuffer> pieces, std::uint64_t eager_bytes) {
  if (pieces.size() < Runs::fewest_pieces || !pack(send, Runs(pieces), eager_bytes))
    keep_pieces(send, pieces);
  send.size = send.capacity;
}

void set_buffer(Operation& receive, std::span<const MutableBuffer> pieces) {
  if (pieces.size() >= Runs::fewest_pieces) {
    if (Runs runs(pieces); runs.are_worth_packing()) {
      receive.capacity = runs.bytes();
      receive.runs = std::make_unique<Runs>(std::move(runs));
      return;
    }
  }
  keep_pieces(receive, pieces);
}

}  // namespace landfall::detail
