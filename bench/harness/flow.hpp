#pragma once

#include <atomic>
#include <cstdint>

#include "bench/harness/payload.hpp"
#include "bench/harness/session.hpp"

namespace landfall::bench {

/// Messages from one rank to another, as fast as they will go.
struct FlowShape {
  std::uint64_t bytes = 0;
  std::uint32_t in_flight = 1;
  /// Receives posted for each message in flight. With 2, checking one never holds up the next.
  std::uint32_t receives_each = 1;
  bool one_tag = false;
  /// Errors end the flow instead of the run.
  bool may_fail = false;

  [[nodiscard]] Tag tag(std::size_t slot) const {
    return tags::flow + (one_tag ? 0 : slot % in_flight);
  }
};

/// What both ends of a flow have in common.
class FlowEnd {
 public:
  [[nodiscard]] std::uint64_t messages() const { return messages_; }
  /// Operations that have not completed, for a flow that has failed.
  [[nodiscard]] std::uint64_t unanswered() const { return buffers_.size() - failures_; }
  /// When the latest message, and the latest error, entered the ready queue.
  [[nodiscard]] std::int64_t last_message_ns() const { return last_message_ns_; }
  [[nodiscard]] std::int64_t last_error_ns() const { return last_error_ns_; }

 protected:
  FlowEnd(Session& session, Rank peer, const FlowShape& shape, std::size_t buffers);
  /// Notes the time of a completion, and returns whether it was a success.
  bool note(const Completion& completion);

  Session& session_;
  Rank peer_;
  FlowShape shape_;
  Buffers buffers_;
  std::atomic<std::uint64_t> messages_{0};

 private:
  std::atomic<std::uint64_t> failures_{0};
  std::atomic<std::int64_t> last_message_ns_{0};
  std::atomic<std::int64_t> last_error_ns_{0};
};

/// Posts each buffer again from the callback of its last send.
class FlowSender : public FlowEnd {
 public:
  FlowSender(Session& session, Rank destination, const FlowShape& shape);

  void start(std::int64_t until_ns);
  /// Waits for the last send, then tells the receiver how many there were.
  void finish();

 private:
  void post(std::size_t slot);

  std::int64_t until_ns_ = 0;
  Countdown open_slots_;
};

/// Posts its receives when made, verifies each message, and posts the buffer again.
class FlowReceiver : public FlowEnd {
 public:
  FlowReceiver(Session& session, Rank source, const FlowShape& shape);

  /// Posts the receive for the sender's count of messages. Call it before `finish`.
  void await_tally();
  /// Waits for every message that was sent. Throws if one came twice or not at all.
  void finish();

 private:
  void post(std::size_t slot);

  std::atomic<std::uint64_t> sequence_sum_{0};
  std::uint64_t tally_ = 0;
  Countdown told_{1};
};

/// A flow from each of the first `senders` senders to rank 0 or, in a ring, from each of those and
/// rank 0 to the next. Every one of them makes each call.
class Flows {
 public:
  Flows(Session& session, Rank senders, const FlowShape& shape);

  void start(std::int64_t until_ns);
  void finish();

  /// On a rank that receives: the bytes so far from each sender and from all, and when the latest
  /// came.
  [[nodiscard]] std::vector<double> bytes_by_sender() const;
  [[nodiscard]] double bytes() const;
  [[nodiscard]] std::int64_t last_message_ns() const;

 private:
  std::uint64_t bytes_each_;
  FlowSender* sender_ = nullptr;
  std::vector<FlowReceiver*> receivers_;
};

}  // namespace landfall::bench
