#pragma once

#include <poll.h>

#include <cstdint>
#include <span>
#include <vector>

#include "landfall/completion.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::bench {

class Lane;

/// A send or a receive, or one chunk of either. It is its own entry in the ready queue.
struct Operation final : Job {
  Operation(bool is_send, Rank peer, Tag tag, std::span<std::byte> bytes)
      : is_send(is_send), peer(peer), tag(tag), bytes(bytes) {}

  void run() noexcept override {
    if (callback) callback(std::move(completion));
    delete this;
  }

  /// In 31 bits, which is all that MPI has. The benchmarks use no bit from the 30th to the 61st.
  [[nodiscard]] std::uint32_t short_tag() const {
    return static_cast<std::uint32_t>(tag | (tag >> 62 << 30));
  }

  bool is_send;
  Rank peer;
  Tag tag;
  std::span<std::byte> bytes;
  std::int32_t priority = 0;
  Callback callback{};
  Completion completion{};

  // The lane's own.
  Lane* lane = nullptr;
  Operation* whole = nullptr;  ///< Of a chunk.
  std::uint64_t ticket = 0;
  std::size_t started_bytes = 0;
  std::size_t finished_bytes = 0;
  bool finished_elsewhere = false;
};

/// One set of a peer's connections. One thread at a time calls it. It reports each operation's end
/// to the operation's lane, from `start` or `progress`.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual void start(Operation& operation) = 0;
  /// Returns whether anything happened.
  virtual bool progress() = 0;
  /// Adds the descriptors to sleep on, or returns false if there is more to do first.
  virtual bool prepare_to_sleep(std::vector<pollfd>& descriptors) = 0;
};

}  // namespace landfall::bench
