#include "node/buffers.hpp"

#include "net/page_touch.hpp"

namespace landfall::detail {
namespace {

using protocol::Operation;
using protocol::Runs;

/// A long list that is not valid is kept plain too, for the post to refuse.
void keep(Operation& operation, auto pieces) {
  if (pieces.size() >= Runs::fewest_pieces) {
    if (auto runs = std::make_unique<Runs>(pieces); runs->is_valid()) {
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

}  // namespace

void set_buffer(Operation& send, std::span<const ConstBuffer> pieces, std::uint64_t eager_bytes) {
  keep(send, pieces);
  send.size = send.capacity;
  if (!send.runs || !send.runs->reserve_packing(send.size)) return;
  // A tile's bad page is left for the movers to report.
  if (send.size > eager_bytes &&
      !net::check_many_pages(send.runs->sample_pages(send.size), protocol::Access::read))
    return;
  send.storage = std::make_unique_for_overwrite<std::byte[]>(send.size);
  send.runs->pack({send.storage.get(), send.size}, 0);
  send.pieces.emplace_back(send.storage.get(), send.size);
}

void set_buffer(Operation& receive, std::span<const MutableBuffer> pieces) {
  keep(receive, pieces);
}

}  // namespace landfall::detail
