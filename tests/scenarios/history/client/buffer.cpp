#include "history/client/buffer.hpp"

#include <algorithm>
#include <cstring>

#include "history/client/rank.hpp"

namespace landfall::scenario::history {
namespace {

constexpr std::byte unwritten{0xA5};
constexpr std::byte returned{0x5A};

bool is_all(Bytes bytes, std::byte value) {
  return bytes.empty() ||
         (bytes[0] == value && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

void write_payload(Bytes bytes, u64 id) {
  const u64 words = bytes.size() / 8;
  for (u64 index = 0; index < words; ++index) {
    const u64 word = payload_word(id, index);
    std::memcpy(&bytes[8 * index], &word, 8);
  }
  const u64 last = payload_word(id, words);
  if (bytes.size() % 8 != 0) std::memcpy(&bytes[8 * words], &last, bytes.size() % 8);
}

std::vector<u64> draw_piece_sizes(u64 size) {
  const u64 count = dice.among({2, 3, 7, 63, 64, 65, 200, size > 20'000 ? 1023U : 5U,
                                size > 20'000 ? 1025U : 9U, size > 100'000 ? 20'000U : 70U});
  const bool are_even = dice.percent(50);
  std::vector<u64> sizes;
  u64 left = size;
  while (sizes.size() + 1 < count) {
    const u64 uneven = dice.percent(5) ? 0 : dice.below(2 * size / count + 1);
    sizes.push_back(std::min(left, are_even ? size / count : uneven));
    left -= sizes.back();
  }
  sizes.push_back(left);
  return sizes;
}

}  // namespace

u64 payload_word(u64 id, u64 index) {
  return index == 0 ? id : (id * common::golden_gamma + index) * 0xd6e8feb86659fd93;
}

bool is_payload(Bytes bytes, u64 id) {
  const u64 words = bytes.size() / 8;
  u64 difference = 0;
  for (u64 index = 0; index < words; ++index) {
    u64 word = 0;
    std::memcpy(&word, &bytes[8 * index], 8);
    difference |= word ^ payload_word(id, index);
  }
  const u64 last = payload_word(id, words);
  const u64 rest = bytes.size() % 8;
  return difference == 0 && (rest == 0 || std::memcmp(&bytes[8 * words], &last, rest) == 0);
}

void record_payload(Record& record, Bytes bytes) {
  record.payload_id = 0;
  if (!bytes.empty()) std::memcpy(&record.payload_id, bytes.data(), std::min<u64>(8, bytes.size()));
  if (!is_payload(bytes, record.payload_id)) note(record, wrong_bytes);
}

bool is_unwritten(Bytes bytes) { return is_all(bytes, unwritten); }

Buffer::Buffer(u64 size, bool is_split) : size_(size) {
  std::vector<u64> sizes = is_split ? draw_piece_sizes(size) : std::vector<u64>{size};
  const u64 gap = is_split ? dice.among({0, 1, 8, 24}) : 0;
  memory_.assign(size + gap * sizes.size() + 32, unwritten);
  held_bytes += memory_.size();

  const bool runs_backwards = is_split && dice.percent(25);
  if (runs_backwards) std::reverse(sizes.begin(), sizes.end());
  u64 offset = 8 + dice.below(9);
  for (const u64 piece_size : sizes) {
    pieces_.push_back(Bytes(memory_).subspan(offset, piece_size));
    offset += piece_size + gap;
  }
  if (runs_backwards) std::reverse(pieces_.begin(), pieces_.end());
}

Buffer::~Buffer() { held_bytes -= memory_.size(); }

void Buffer::fill(u64 id) {
  if (pieces_.size() == 1) return write_payload(whole(), id);
  std::vector<std::byte> payload(size_);
  write_payload(payload, id);
  const std::byte* next = payload.data();
  for (const Bytes piece : pieces_) {
    std::copy_n(next, piece.size(), piece.begin());
    next += piece.size();
  }
}

void Buffer::check(Record& record, const Completion& completion) {
  if (completion.ok() && completion.size > size_) return note(record, overrun);
  if (settings.sabotages && dice.percent(1)) {
    (whole().size() > 9 ? whole()[9] : memory_[0]) ^= std::byte{1};
  }
  const ErrorCode code = completion.error.code;
  const bool writes_nothing = code == ErrorCode::too_large || code == ErrorCode::cancelled;
  u64 writable = completion.ok() ? completion.size : writes_nothing ? 0 : size_;

  const bool must_gather = completion.ok() && pieces_.size() > 1;
  if (completion.ok() && !must_gather) record_payload(record, whole().first(writable));
  std::vector<std::byte> gathered;
  for (const Bytes piece : pieces_) {
    const Bytes used = piece.first(std::min<u64>(writable, piece.size()));
    writable -= used.size();
    if (must_gather) gathered.insert(gathered.end(), used.begin(), used.end());
    std::memset(used.data(), int(unwritten), used.size());
  }
  if (must_gather) record_payload(record, gathered);
  if (!is_unwritten(memory_)) note(record, overrun);
}

void Buffer::overwrite() { std::memset(memory_.data(), int(returned), memory_.size()); }

void Buffer::quarantine(Record& record, const std::shared_ptr<Buffer>& buffer) {
  buffer->overwrite();
  if (settings.sabotages && dice.percent(1)) buffer->memory_[0] = {};
  if (buffer->size_ <= 4 * kib && record.code == ErrorCode::ok && !dice.percent(10)) return;
  timers.after(30 * millisecond, [&record, buffer] {
    if (!is_all(buffer->memory_, returned)) note(record, touched_later);
  });
}

}  // namespace landfall::scenario::history
