#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "landfall/buffer.hpp"
#include "landfall/completion.hpp"
#include "node/site.hpp"

namespace landfall::store {

/// A relay that has not begun to send by then is left. A receiver that has reported nothing for as
/// long no longer holds up the others.
inline constexpr std::chrono::milliseconds relay_timeout{500};

/// This process.
struct Identity {
  Rank rank = 0;
  std::uint32_t generation = 0;
  detail::Site site{};
  Rank job_size = 1;
};

/// When a message goes, among those that share a link.
struct Precedence {
  std::int32_t priority = 0;
  std::uint64_t block_bytes = 0;  ///< A chunk waits for what its whole block would wait for.
  bool is_awaited = false;  ///< More waits for its confirmation, which must not wait for a ride.
};

/// All that the store's logic needs from the world, so that tests can simulate it.
///
/// The logic runs in steps, one at a time, and takes no lock. Every function that it passes to the
/// host runs as a later step, never inside the call.
class Host {
 public:
  // As on a `Channel`.
  virtual void send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces, Precedence precedence,
                    Callback done) = 0;
  virtual OperationId receive(Rank rank, Tag tag, MutableBuffer buffer, Precedence precedence,
                              Callback done) = 0;
  /// A receive that nothing is sent to. It ends when it is cancelled, or with the peer's session.
  virtual OperationId guard(Rank rank, Tag tag, Callback ended) = 0;
  /// False from the moment that the session ends, which may be long before its guards fail.
  [[nodiscard]] virtual bool has_session_with(Rank rank) const = 0;
  virtual void cancel(OperationId operation) = 0;
  /// Fails a receive that has matched and is not whole yet with `rejected`, and its send too.
  virtual void abandon(OperationId receive) = 0;
  /// Raises the priority of a receive, for the bytes that it has not asked for yet.
  virtual void hurry(OperationId receive, std::int32_t priority) = 0;
  virtual void revoke(std::string_view reason) = 0;

  /// Takes it on another thread. The result is empty if the memory is the program's, and is bad.
  virtual void checksum(std::span<const std::byte> bytes, bool is_programs,
                        Function<void(std::optional<std::uint32_t>)> done) = 0;
  /// Runs `step` if some page of `bytes` is not in memory. Another thread asks, and touches none.
  virtual void if_paged_out(std::span<const std::byte> /*bytes*/, Function<void()>&& /*step*/) {}
  [[nodiscard]] virtual Clock::time_point now() const = 0;
  /// Any thread may call it. It never repeats in this process, and is never 0.
  virtual std::uint64_t next_number() = 0;
  virtual void defer(Function<void()> step) = 0;
  /// Runs `step` after `delay`, or never if the store has ended by then.
  virtual void after(Clock::duration delay, Function<void()> step) = 0;
  virtual void warn(std::string text) = 0;
  /// For how long a get may wait in silence.
  [[nodiscard]] virtual Clock::duration warn_after() const = 0;
  /// Runs `step` once the last copy of the result has been destroyed, on whichever thread.
  /// While `is_urgent` holds false, it may be left until just before the next step.
  virtual std::shared_ptr<const void> on_release(Function<void()> step,
                                                 const std::atomic<bool>* is_urgent) = 0;

 protected:
  ~Host() = default;
};

}  // namespace landfall::store
