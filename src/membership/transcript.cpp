#include "membership/transcript.hpp"

#include "wire/layout.hpp"

namespace landfall::membership {

void Transcript::add(const Entry& entry) {
  constexpr std::uint64_t fnv_prime = 0x100'0000'01b3;
  const std::string& bytes = entries_.emplace_back(encode(entry));
  // An entry ends with its own checksum.
  const auto checksum = std::as_bytes(std::span(bytes)).last(sizeof(std::uint32_t));
  digests_.push_back((digests_.back() ^ wire::load<std::uint32_t>(checksum)) * fnv_prime);
}

Entry Transcript::at(std::uint64_t index) const {
  return std::move(decode(entries_.at(index), "this process's memory").front());
}

std::string Transcript::bytes_from(std::uint64_t index, std::size_t enough_bytes) const {
  std::string bytes;
  for (; index < length() && bytes.size() < enough_bytes; ++index) bytes += entries_[index];
  return bytes;
}

}  // namespace landfall::membership
