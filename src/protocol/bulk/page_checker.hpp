#pragma once

#include <atomic>
#include <functional>
#include <list>

#include "protocol/base/bundle.hpp"
#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// A mover's pass over the pages of some chunks, one chunk after another. A chunk of a sent
/// bundle has a step for each member, so that a slow page holds only that one.
struct PageCheck {
  static constexpr int stopped = -1;

  struct Step {
    Chunk* chunk = nullptr;
    Bundle::Mask member = ~Bundle::Mask{0};
    absl::InlinedVector<iovec, 1> memory{};  ///< A copy, since the stream may close meanwhile.
    bool is_usable = false;
    bool may_go_aside = false;
    bool goes_aside = false;

    [[nodiscard]] bool is_member() const { return member != ~Bundle::Mask{0}; }
  };

  Stream* stream = nullptr;  ///< Null once the stream has gone on, or closed, without it.
  LoopIndex loop = 0;
  absl::InlinedVector<Step, 16> steps{};
  /// The step that it is at. The mover advances it outside the lock, unless it is `stopped`.
  std::atomic<int> position = 0;
  Transfer* held = nullptr;  ///< The one that it was in when it was stopped.
  Bundle::Mask held_member = 0;
  unsigned ticks = 0;
  ListHook hook{};
  ListHook running{};
};

/// Touches chunks' pages before any socket or checksum does.
///
/// A page fault within a read or write would hold the socket's lock, and the buffers of the other
/// chunks in that call, and a bad page would cost the stream. Here the first holds one transfer and
/// a thread that can be replaced, and the second fails one transfer.
///
/// Each replacement keeps the stream waiting until a thread has started, which adds up over a run
/// of slow buffers. So once several are held, pages that are not resident are touched *aside*, on
/// other threads, and the stream goes on at once.
class PageChecker {
 public:
  using Visit = std::function<void(Transfer&)>;

  PageChecker(BulkHost& host, Access access) : host_(host), access_(access) {}

  /// Decides the payload of each chunk of the run, and releases the lock meanwhile. Calls
  /// `on_change` for a transfer that it found bad, set aside or let go of, perhaps after it
  /// returns. False if the stream is no longer the caller's to use.
  [[nodiscard]] bool check(Stream& stream, const ChunkRun& run, const Visit& on_change);
  /// Frees the stream from its check, if any. One transfer is held up until that returns.
  void detach(Stream& stream);
  /// Detaches the checks that take long, has their movers replaced, and names their transfers.
  void handle_tick(const Visit& on_held_up);
  /// Those of a sent bundle that detached checks may still touch.
  [[nodiscard]] Bundle::Mask held_members_of(const Transfer& transfer) const;

 private:
  [[nodiscard]] bool has_available_buffer(const Chunk& chunk) const;
  [[nodiscard]] bool may_set_aside(const Transfer& transfer) const;
  void hold(PageCheck& check, const PageCheck::Step& step);
  void let_go(const PageCheck& check, const Visit& on_change);
  void set_aside(const PageCheck::Step& step, LoopIndex loop, const Visit& on_change);
  void ask_for_a_thread(const Visit& on_change);
  void check_aside(const Visit& on_change);

  BulkHost& host_;
  const Access access_;
  List<PageCheck, &PageCheck::hook> blocking_;  ///< Those whose movers have not been replaced.
  List<PageCheck, &PageCheck::running> running_;
  std::size_t held_ = 0;        ///< Checks that hold a transfer.
  std::list<PageCheck> aside_;  ///< Those that wait for a thread.
  bool has_asked_ = false;      ///< For a thread that has not begun.
  bool takes_oldest_ = false;
};

}  // namespace landfall::protocol
