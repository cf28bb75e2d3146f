#include "bench/harness/payload.hpp"

#include <atomic>
#include <cstring>
#include <stdexcept>

#include <fmt/format.h>

#include "bench/harness/usage.hpp"
#include "common/pattern.hpp"

namespace landfall::bench {
namespace {

constexpr std::size_t page_bytes = 4096;
/// Below this, reading the thread's clock would cost a noticeable share of the check itself.
constexpr std::size_t timed_from_bytes = 256 << 10;

std::atomic<double> verify_seconds{0};

std::uint64_t key_of(Rank sender, std::uint64_t slot) { return std::uint64_t{sender} << 32 | slot; }

}  // namespace

Buffers::Buffers(std::size_t count, std::size_t bytes_each)
    : count_(count),
      bytes_each_(bytes_each),
      pool_(count * bytes_each),
      memory_(pool_.allocate(count * bytes_each)) {}

void Buffers::fill(Rank sender) const {
  for (std::size_t slot = 0; slot < count_; ++slot) {
    const Stamp stamp{.slot = slot};
    std::memcpy((*this)[slot].data(), &stamp, sizeof stamp);
    common::fill_pattern((*this)[slot].subspan(sizeof stamp), key_of(sender, slot));
  }
}

std::span<const std::byte> Buffers::stamped(const Stamp& stamp) const {
  const std::span<std::byte> buffer = (*this)[stamp.slot];
  std::memcpy(buffer.data(), &stamp, sizeof stamp);
  return buffer;
}

Stamp verify(std::span<std::byte> message, Rank sender) {
  const bool timed = message.size() >= timed_from_bytes;
  const double began = timed ? cpu_seconds(CLOCK_THREAD_CPUTIME_ID) : 0;

  Stamp stamp;
  std::memcpy(&stamp, message.data(), sizeof stamp);
  const std::span<std::byte> body = message.subspan(sizeof stamp);
  if (!common::is_pattern(body, key_of(sender, stamp.slot))) {
    throw std::runtime_error(
        fmt::format("a message of {} bytes from rank {} arrived damaged", message.size(), sender));
  }
  for (std::size_t at = 0; at < body.size(); at += page_bytes) body[at] = ~body[at];

  if (timed) verify_seconds += cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - began;
  return stamp;
}

double verify_cpu_seconds() { return verify_seconds; }

}  // namespace landfall::bench
