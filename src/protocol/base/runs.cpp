#include "protocol/base/runs.hpp"

#include <algorithm>
#include <cstring>
#include <type_traits>

#include "landfall/types.hpp"

namespace landfall::protocol {
namespace {

constexpr std::uint64_t most_bytes_in_a_short_piece = 2048;
constexpr std::uintptr_t least_page_bytes = 4096;

/// Passes the usual lengths as constants, so that each copy is a few instructions and no call.
void with_length(std::size_t length, auto work) {
  switch (length) {
    case 4:
      return work(std::integral_constant<std::size_t, 4>());
    case 8:
      return work(std::integral_constant<std::size_t, 8>());
    case 16:
      return work(std::integral_constant<std::size_t, 16>());
    case 32:
      return work(std::integral_constant<std::size_t, 32>());
    default:
      return work(length);
  }
}

}  // namespace

void Runs::add(const Run& run) {
  pieces_ += run.count;
  if (run.length == 0) return;
  const bool has_null = run.piece(0) == nullptr || run.piece(run.count - 1) == nullptr;
  is_valid_ = is_valid_ && !has_null && run.length <= (max_message_bytes - bytes_) / run.count;
  if (!is_valid_) return;
  bytes_ += run.length * run.count;
  runs_.push_back(run);
}

bool Runs::are_worth_packing() const {
  return is_valid_ && bytes_ > 0 &&
         (bytes_ <= pieces_ * most_bytes_in_a_short_piece || pieces_ > max_pieces);
}

std::span<std::byte> Runs::first_piece() const {
  return {runs_.front().piece(0), runs_.front().length};
}

void Runs::for_each_run(std::uint64_t bytes, auto visit) const {
  for (Run run : runs_) {
    if (bytes < run.length * run.count) {
      run.count = bytes / run.length;
      if (run.count > 0) visit(run);
      return visit(
          Run{.address = run.address + run.count * run.stride, .length = bytes % run.length});
    }
    visit(run);
    bytes -= run.length * run.count;
  }
}

std::vector<iovec> Runs::sample_pages(std::uint64_t bytes) const {
  std::vector<iovec> samples;
  for_each_run(bytes, [&](const Run& run) {
    const std::uintptr_t distance = std::max<std::uintptr_t>(std::min(run.stride, -run.stride), 1);
    const std::size_t step = std::max<std::size_t>(least_page_bytes / distance, 1);
    for (std::size_t i = 0; i < run.count - 1; i += step)
      samples.push_back({run.piece(i), run.length});
    samples.push_back({run.piece(run.count - 1), run.length});
  });
  return samples;
}

void Runs::pack(std::byte* to) const {
  for_each_run(bytes_, [&](const Run run) {
    with_length(run.length, [run, to](auto length) {
      for (std::size_t i = 0; i < run.count; ++i) {
        std::memcpy(to + i * length, run.piece(i), length);
      }
    });
    to += run.length * run.count;
  });
}

void Runs::unpack(std::span<const std::byte> from) const {
  for_each_run(from.size(), [&](const Run run) {
    with_length(run.length, [run, bytes = from.data()](auto length) {
      for (std::size_t i = 0; i < run.count; ++i) {
        std::memcpy(run.piece(i), bytes + i * length, length);
      }
    });
    from = from.subspan(run.length * run.count);
  });
}

}  // namespace landfall::protocol
