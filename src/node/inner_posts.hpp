#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "landfall/channel.hpp"
#include "node/site.hpp"

namespace landfall::net {
class Command;
}
namespace landfall::protocol {
class OtherWaits;
}

/// A channel's posts, with what the collectives and the C interface need beyond what programs get.
namespace landfall::detail {

class SumThreads;

struct Extras {
  /// Gets the operation's id before the callback can run, and so before it can free this place.
  std::uint64_t* id = nullptr;
  /// Makes the post part of a collective. Its failure sets this at once, with no worker's help, and
  /// revokes the channel if a peer is the cause. It must last until the callback has run.
  std::atomic<bool>* alarm = nullptr;
  /// A receive that only watches a collective's members. Nothing is sent to it.
  bool is_guard = false;
  /// A guard that also fails when any one member leaves. That alone raises no alarm.
  bool needs_all = false;
  /// Its callback or handler runs on the control thread, so it must be short and must not block.
  /// Drains and status reports leave it out, unless it has an `alarm`.
  bool is_inner = false;
  /// A send, inner or with an `alarm`, whose confirmation may wait to ride on a message back.
  bool is_patient = false;
  /// Of the block that this is a chunk of. Much smaller messages pass the block's chunks.
  std::uint64_t block_bytes = 0;
  /// A send fails in any session but this one: see `session_with`.
  std::optional<std::uint32_t> session{};
};

/// Gives an operation all that its post says but for the buffer and the callback.
void address(protocol::Operation& operation, ChannelId channel, Sources peers, Tag tag,
             const PostOptions& options);

OperationId send(const Channel& channel, Rank destination, Tag tag,
                 std::span<const ConstBuffer> pieces, Callback callback, PostOptions options,
                 Extras extras);
ErrorCode send_copy(const Channel& channel, Rank destination, Tag tag, ConstBuffer record,
                    Callback callback, PostOptions options, Extras extras);
OperationId receive(const Channel& channel, Sources sources, Tag tag,
                    std::span<const MutableBuffer> pieces, Callback callback, PostOptions options,
                    Extras extras);
OperationId subscribe(const Channel& channel, TagRange tags, SubscriptionLimits limits,
                      MessageHandler handler, Callback ended, Extras extras,
                      HandlerOptions options = {});
OperationId on_offer(const Channel& channel, TagRange tags, OfferHandler handler, Callback ended,
                     Extras extras, HandlerOptions options = {});

/// Fails a receive whose bytes are still on their way with `rejected`, and its send too.
void abandon(const Channel& channel, OperationId receive);
/// Raises the priority of a receive, for the bytes that it has not asked for yet.
void hurry(const Channel& channel, OperationId receive, std::int32_t priority);

/// Holds drains until the callback returned is called, for work that borrows a buffer from now on.
/// Until then it fails an `exit(0)`, even without `holds_drains`. With no callback, its failure is
/// reported as a send's is, and `close` reports it early if `alarm` is set or null. Any thread
/// may call the result, which hands `callback` to the ready queue.
Callback begin_work(const Channel& channel, Callback callback, bool holds_drains = true,
                    const std::atomic<bool>* alarm = nullptr);
/// The same for a `call`, whose own operations hold drains and fail an `exit(0)`.
Callback begin_call(const Channel& channel, Callback callback);
/// Wraps a job that reports `failure`. Until it starts, an exit treats that as a receive's.
Function<void()> telling_of(const Channel& channel, const Error& failure, Function<void()> job);
/// As `net::hand_out`, even if the program's queue object has been destroyed.
void push(const Channel& channel, Job& job);
void push(const Channel& channel, Batch jobs);
SumThreads& sum_threads_of(const Channel& channel);
/// False if touching these bytes of the program's may wait for a page.
bool is_resident(const Channel& channel, std::span<const std::byte> bytes);
/// Runs `work` on the control thread, in order with this thread's posts. Once the node is closed,
/// it runs inside the call, or inside the one that has led to it. Work that `can_wait` is left
/// until something else wakes that thread.
void run_inner(const Channel& channel, net::Command& work, bool can_wait);
void run_inner(const Channel& channel, Function<void()> work);
/// The same, after the control thread's present turn but behind no post.
void run_after_turn(const Channel& channel, net::Command& work);
/// Status reports and `landfall top` include them from now on, or no longer.
void set_listed(const Channel& channel, std::shared_ptr<const protocol::OtherWaits> waits,
                bool is_listed);
/// Names the present session with that rank, or the time between two.
std::uint32_t session_with(const Channel& channel, Rank rank);
/// Only for work on the control thread.
bool has_session_with(const Channel& channel, Rank rank);
void log_warning(const Channel& channel, std::string text);
Clock::duration warn_after_of(const Channel& channel);
/// False if the job names neither a keeper nor a folder in which one could turn up.
bool can_have_a_keeper(const Channel& channel);
/// Where this rank is.
Site site_of(const Channel& channel);
/// What all the stores of one node share.
std::shared_ptr<void>& store_state_of(const Channel& channel);
/// What `Sources::any()` stands for now. It is that itself unless a view has left a rank out.
Sources members_of(const Channel& channel);
std::uint32_t generation_of(const Channel& channel);
/// What all the collectives of one node share. The first of them, made while joining, sets it.
std::shared_ptr<void>& collectives_state_of(const Channel& channel);

}  // namespace landfall::detail
