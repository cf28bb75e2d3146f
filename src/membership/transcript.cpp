#include "membership/transcript.hpp"

#include "bootstrap/program.hpp"
#include "wire/layout.hpp"

namespace landfall::membership {
namespace {

/// Each founder makes the first entry itself, and may have the executable under another name.
std::string encode_alike(const Entry& entry) {
  if (entry.kind != Entry::Kind::found) return encode(entry);
  return encode({entry.kind, entry.members, entry.number,
                 std::string(bootstrap::without_file_name(entry.text))});
}

}  // namespace

void Transcript::add(const Entry& entry) {
  constexpr std::uint64_t fnv_prime = 0x100'0000'01b3;
  const std::string& bytes = entries_.emplace_back(encode_alike(entry));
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
