#include "protocol/base/runs.hpp"

#include <algorithm>
#include <atomic>

#include "landfall/types.hpp"

namespace landfall::protocol {
namespace {

constexpr std::uint64_t most_bytes_in_a_short_piece = 2048;
/// Packing it takes a posting thread a millisecond or two.
constexpr std::uint64_t most_bytes_in_a_packed_message = 4 << 20;
constexpr std::uint64_t most_packed_bytes = 8 << 20;

std::atomic<std::uint64_t> packed_bytes{0};

}  // namespace

Runs::~Runs() { packed_bytes -= reserved_bytes_; }

void Runs::add(Run run) {
  pieces_ += run.count;
  if (run.length == 0) return;
  const bool has_null = run.piece(0) == nullptr || run.piece(run.count - 1) == nullptr;
  is_valid_ = is_valid_ && !has_null && run.length <= (max_message_bytes - bytes_) / run.count;
  if (!is_valid_) return;
  run.offset = bytes_;
  bytes_ += run.length * run.count;
  runs_.push_back(run);
}

bool Runs::reserve_packing(std::uint64_t bytes) {
  if (bytes > most_bytes_in_a_packed_message || bytes_ > pieces_ * most_bytes_in_a_short_piece)
    return false;
  std::uint64_t used = packed_bytes.load();
  do {
    if (used + bytes > most_packed_bytes) return false;
  } while (!packed_bytes.compare_exchange_weak(used, used + bytes));
  reserved_bytes_ += bytes;
  return true;
}

std::span<std::byte> Runs::first_piece() const {
  return {runs_.front().piece(0), runs_.front().length};
}

void Runs::for_each_run(std::uint64_t offset, std::uint64_t length,
                        absl::FunctionRef<void(const Run&)> visit) const {
  auto run = std::ranges::upper_bound(runs_, offset, {}, &Run::offset) - 1;
  for (const std::uint64_t end = offset + length; offset < end;) {
    if (offset == run->offset + run->length * run->count) ++run;
    const std::size_t index = (offset - run->offset) / run->length;
    const std::size_t skipped = (offset - run->offset) % run->length;
    Run part{run->address + index * run->stride + skipped,
             std::min(run->length - skipped, end - offset), run->stride};
    if (part.length == run->length)
      part.count = std::min(run->count - index, (end - offset) / run->length);
    visit(part);
    offset += part.length * part.count;
  }
}

}  // namespace landfall::protocol
