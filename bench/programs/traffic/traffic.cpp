#include "traffic/traffic.hpp"

#include <cstring>

#include "common/random.hpp"
#include "landfall/block_on.hpp"

namespace landfall::programs {

std::span<const std::byte> payload(std::uint64_t number, std::size_t bytes) {
  static const std::vector<std::uint64_t> noise = [] {
    std::vector<std::uint64_t> words(2 * largest_payload_bytes / sizeof(std::uint64_t));
    for (std::size_t i = 0; i < words.size(); ++i) words[i] = common::mix(i);
    return words;
  }();
  return std::as_bytes(std::span(noise))
      .subspan(common::mix(number) % largest_payload_bytes, bytes);
}

void verify(std::uint64_t number, Bytes& received) {
  if (std::memcmp(received.data(), payload(number, received.size()).data(), received.size()) != 0) {
    fail("a message arrived damaged");
  }
  for (std::size_t at = 0; at < received.size(); at += 4096) received[at] = ~received[at];
}

void meet(const Node& node) {
  const Completion met = block_on([&](Callback then) { node.barrier(std::move(then)); });
  if (!met.ok()) fail(met.error.message);
}

}  // namespace landfall::programs
