#include "chaos/workload/payload.hpp"

#include <algorithm>
#include <cstring>

#include "chaos/dice.hpp"

namespace landfall::chaos {
namespace {

constexpr std::byte poison_byte{0xdb};
constexpr std::size_t word_bytes = sizeof(MessageId);

std::uint64_t step_of(MessageId message) { return Dice(message).next() | 1; }

}  // namespace

void fill(std::span<std::byte> bytes, MessageId message) {
  const std::uint64_t step = step_of(message);
  std::uint64_t word = message;
  for (; bytes.size() >= word_bytes; bytes = bytes.subspan(word_bytes), word += step) {
    std::memcpy(bytes.data(), &word, word_bytes);
  }
  std::ranges::copy(std::as_bytes(std::span(&word, 1)).first(bytes.size()), bytes.begin());
}

bool holds(std::span<const std::byte> bytes, MessageId message) {
  const std::uint64_t step = step_of(message);
  std::uint64_t word = message;
  for (; bytes.size() >= word_bytes; bytes = bytes.subspan(word_bytes), word += step) {
    if (std::memcmp(bytes.data(), &word, word_bytes) != 0) return false;
  }
  return std::ranges::equal(std::as_bytes(std::span(&word, 1)).first(bytes.size()), bytes);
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

}  // namespace landfall::chaos
