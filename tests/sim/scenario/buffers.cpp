#include "tests/sim/scenario/buffers.hpp"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <cstring>

namespace landfall::sim {
namespace {

/// No message has this byte, so anything written shows.
constexpr std::byte blank{0};
constexpr std::size_t distinct_messages = 1 << 16;

std::vector<std::byte> make_noise() {
  Random random(0);
  std::vector<std::byte> bytes(Buffers::max_bytes + distinct_messages);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.between(1, 255));
  return bytes;
}

bool is_blank(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes.front() == blank &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace

Buffers::~Buffers() { check_untouched(); }

std::span<const std::byte> Buffers::message_of(const Record& send) {
  static const std::vector<std::byte> noise = make_noise();
  return std::span(noise).subspan(send.number % distinct_messages, send.bytes);
}

bool Buffers::carries(std::span<const std::byte> bytes, const Record& send) {
  return bytes.size() == send.bytes &&
         (bytes.empty() || std::memcmp(bytes.data(), message_of(send).data(), bytes.size()) == 0);
}

std::span<std::byte> Buffers::lend(const Record& record) {
  Loan& loan = lent_[record.number] = {&record, std::vector<std::byte>(record.bytes)};
  if (record.is_send()) std::copy_n(message_of(record).data(), record.bytes, loan.bytes.data());
  return loan.bytes;
}

void Buffers::take_back(Record& record) {
  auto entry = lent_.extract(record.number);
  if (entry.empty()) return;
  std::vector<std::byte>& bytes = entry.mapped().bytes;
  if (record.is_send()) {
    verdict_.require(carries(bytes, record), "buffer_untouched", record,
                     "had its buffer written to");
  } else {
    const std::size_t size =
        std::min(record.message != nullptr ? record.message->bytes : 0, bytes.size());
    const auto head = std::span(bytes).first(size);
    record.holds_message = record.message != nullptr && carries(head, *record.message);
    record.written_bytes = is_blank(head) ? 0 : size;
    if (!is_blank(std::span(bytes).subspan(size))) record.written_bytes = bytes.size();
  }
  if (bytes.empty()) return;
  std::memset(bytes.data(), 0, bytes.size());
  ASAN_POISON_MEMORY_REGION(bytes.data(), bytes.size());
  const std::byte* const end = bytes.data() + bytes.size();
  returned_[end] = std::move(entry.mapped());
}

void Buffers::note_touch(const iovec& memory) {
  const auto* const start = static_cast<const std::byte*>(memory.iov_base);
  const auto next = returned_.upper_bound(start);
  if (next == returned_.end()) return;
  verdict_.require(std::less()(start, next->second.bytes.data()), "buffer_untouched",
                   *next->second.record, "had its buffer given to a socket after it completed");
}

std::size_t Buffers::reach_of(const iovec& memory) const {
  for (const auto& [number, loan] : lent_) {
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(memory.iov_base) -
                               reinterpret_cast<std::uintptr_t>(loan.bytes.data());
    if (offset < loan.bytes.size()) return offset + memory.iov_len;
  }
  return 0;
}

void Buffers::check_untouched() {
  for (auto& [end, loan] : std::exchange(returned_, {})) {
    ASAN_UNPOISON_MEMORY_REGION(loan.bytes.data(), loan.bytes.size());
    verdict_.require(is_blank(loan.bytes), "buffer_untouched", *loan.record,
                     "had its buffer written to after it completed");
  }
}

}  // namespace landfall::sim
