// A payload's first word names its send, and the rest follows from that word.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "history/record.hpp"

namespace landfall::scenario::history {

using Bytes = std::span<std::byte>;

u64 payload_word(u64 id, u64 index);
bool is_payload(Bytes bytes, u64 id);
/// Records which send the bytes name, and whether they are all that send's.
void record_payload(Record& record, Bytes bytes);
/// Whether the bytes are still as a new `Buffer` has them.
bool is_unwritten(Bytes bytes);

/// Memory for one message, oddly aligned and perhaps in pieces, with guard bytes around each piece.
class Buffer {
 public:
  Buffer(u64 size, bool is_split);
  Buffer(const Buffer&) = delete;
  ~Buffer();

  [[nodiscard]] const std::vector<Bytes>& pieces() const { return pieces_; }
  /// For a buffer that is not split.
  [[nodiscard]] Bytes whole() const { return pieces_.front(); }

  void fill(u64 id);
  /// Checks a received message's bytes, and that nothing else was written.
  void check(Record& record, const Completion& completion);
  void overwrite();
  /// Overwrites a buffer that the library has returned, and checks later that it stayed so.
  static void quarantine(Record& record, const std::shared_ptr<Buffer>& buffer);

 private:
  u64 size_;
  std::vector<std::byte> memory_;
  std::vector<Bytes> pieces_;
};

}  // namespace landfall::scenario::history
