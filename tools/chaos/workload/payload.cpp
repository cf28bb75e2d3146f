#include "chaos/workload/payload.hpp"

#include <algorithm>
#include <cstring>

#include "common/pattern.hpp"

namespace landfall::chaos {
namespace {

constexpr std::byte poison_byte{0xdb};
constexpr std::size_t word_bytes = sizeof(MessageId);

/// As much of the id as a message of `size` bytes has room for.
std::span<const std::byte> header_of(const MessageId& message, std::size_t size) {
  return std::as_bytes(std::span(&message, 1)).first(std::min(size, word_bytes));
}

}  // namespace

void fill(std::span<std::byte> bytes, MessageId message) {
  const auto header = header_of(message, bytes.size());
  std::ranges::copy(header, bytes.begin());
  common::fill_pattern(bytes.subspan(header.size()), message);
}

bool holds(std::span<const std::byte> bytes, MessageId message) {
  const auto header = header_of(message, bytes.size());
  return std::ranges::equal(header, bytes.first(header.size())) &&
         common::is_pattern(bytes.subspan(header.size()), message);
}

MessageId id_in(std::span<const std::byte> bytes) {
  MessageId message = 0;
  if (bytes.size() >= word_bytes) std::memcpy(&message, bytes.data(), word_bytes);
  return message;
}

void poison(std::span<std::byte> bytes) {
  if (!bytes.empty()) std::memset(bytes.data(), static_cast<int>(poison_byte), bytes.size());
}

bool is_poisoned(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes.front() == poison_byte &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

[[gnu::noinline, gnu::no_sanitize("thread")]] std::size_t sample_written(
    std::span<const std::byte> bytes) {
  const volatile std::byte* const data = bytes.data();
  std::size_t written = 0;
  for (std::size_t index = 0; index < bytes.size(); index += 32 << 10)
    written += data[index] == poison_byte ? 0 : 1;
  return written;
}

}  // namespace landfall::chaos
