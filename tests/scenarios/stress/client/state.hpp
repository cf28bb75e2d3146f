// The records of this process, in a mapped file that rank.py reads with the same layout.
#pragma once

#include <atomic>
#include <cstring>
#include <vector>

#include "common/random.hpp"
#include "harness/timers.hpp"

namespace landfall::scenario::stress {

enum class Kind : u8 { send = 1, receive };
enum class Bytes : u8 { unchecked, right, wrong };

struct Record {
  Kind kind{};
  ErrorCode code{};
  Delivery delivery{};
  u8 completions = 0;
  Bytes bytes{};
  bool was_touched_later = false;
  std::int32_t peer = 0;  ///< -1 for several sources.
  std::int32_t peer_got = 0;
  u64 tag = 0;
  u64 size = 0;
  i64 posted_at = 0;
  i64 done_at = 0;
  u32 order = 0;       ///< Of its entry into the ready queue.
  u32 sender = 0;      ///< The incarnation that a received payload names,
  u32 send_index = 0;  ///< and which of its records.
};

struct Header {
  std::atomic<i64> posted;
  std::atomic<i64> done;
  std::atomic<i64> failed;
  std::atomic<i64> obeyed;
  std::atomic<i64> checked;
  std::array<i64, 3> spare;
};
static_assert(sizeof(Record) == 64 && sizeof(Header) == 64);

inline const i64 most_records = setting("RECORDS", 1 << 19);
/// Callbacks only take a note, so by default they run inside `push`, which shows the true order of
/// entry. With this they go through the worker, as in a real scheduler.
inline const bool queues_callbacks = setting("QUEUE_CALLBACKS", 0) != 0;

inline Header* header;
inline Record* records;
inline std::vector<OperationId> ids;  ///< One for each record.
inline std::atomic<u32> last_order;
inline const Node* node;
/// The application's one worker, which posts and checks payloads.
inline Timers worker;

/// A payload is a slice of its incarnation's pattern, so its first word names its send.
inline u64 pattern_word(u64 incarnation, u64 index) {
  return (incarnation << 32 | index) * common::golden_gamma;
}

inline void note_sender(Record& record, const void* payload) {
  constexpr u64 inverse = 0xF1DE83E19937733D;
  static_assert(common::golden_gamma * inverse == 1);
  u64 word = 0;
  if (record.size >= sizeof word) std::memcpy(&word, payload, sizeof word);
  record.sender = word * inverse >> 32;
  record.send_index = u32(word * inverse);
}

inline void check_payload(Record& record, const void* payload) {
  const char* const bytes = static_cast<const char*>(payload);
  u64 expected = pattern_word(record.sender, record.send_index);
  u64 difference = 0;
  u64 offset = 0;
  for (u64 word = 0; offset + 8 <= record.size; offset += 8, expected += common::golden_gamma) {
    std::memcpy(&word, bytes + offset, 8);
    difference |= word ^ expected;
  }
  const bool is_right =
      difference == 0 && std::memcmp(bytes + offset, &expected, record.size - offset) == 0;
  record.bytes = is_right ? Bytes::right : Bytes::wrong;
}

}  // namespace landfall::scenario::stress
