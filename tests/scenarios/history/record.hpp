// What the client writes and the checker reads: one mapped file for each incarnation of a rank,
// with a header and then a record for each request. records.py has the same layout.
#pragma once

#include <array>

#include "harness/program.hpp"

namespace landfall::scenario::history {

enum class Kind : u8 {
  none,
  send,
  receive,
  message,  ///< One that a subscription took.
  offer,
  subscription,
  offer_handler,
  drain,
  cancel,
  revoke,
  readmit,
  event,
  barrier,
  allreduce,
  multicast,
  receive_multicast,
  on_room,
  refused,  ///< A `send_copy` that was not accepted.
};

/// How a request was made.
enum Flag : u8 {
  no_callback = 1,
  copied = 2,
  in_pieces = 4,
  revokes_on_close = 8,
  invalid_on_purpose = 16,
  declined = 32,
  held_drains = 64,
  names_a_restart = 128,  ///< Of an event's cause.
};

/// What the client itself saw go wrong.
enum Flaw : u16 {
  wrong_bytes = 1,
  touched_later = 2,
  overrun = 4,
  ran_inside_post = 8,
  wrong_fields = 16,
  poor_error_text = 32,
  over_limit = 64,
  ran_after_end = 128,
  wrong_result = 256,
  wrong_refusal = 512,
};

struct Record {
  Kind kind;
  u8 flags;
  ErrorCode code;
  Delivery delivery;
  u8 completions;
  PeerEvent::Kind event;
  u16 flaws;
  u32 channel;
  u32 peer;   ///< A send's destination, or the peer that the completion names.
  u64 ranks;  ///< One bit for each of a receive's sources, or of a collective's members.
  u64 tag;    ///< For an event, the peer's generation.
  /// A handler's last tag, a collective's number, an offer's size, or 1 for `Sources::any`.
  u64 detail;
  u64 size;         ///< Of the message or the buffer.
  u64 size_got;     ///< The completion's.
  i64 called_at;    ///< Before the call that posted it,
  i64 returned_at;  ///< and after.
  i64 queued_at;    ///< When `ReadyQueue::push` was given the completion,
  i64 ready_at;     ///< and what the completion itself says.
  u64 queue_place;  ///< Its number in the ready queue.
  u64 payload_id;   ///< The payload's first 8 bytes: the send's incarnation and index.
  u32 refers_to;    ///< The index of a cancel's target or a message's handler, or a root's rank.
  u32 priority;
  i64 offered_at;
  u64 spare;

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool has(Flaw flaw) const { return (flaws & flaw) != 0; }
  [[nodiscard]] bool names(u32 rank) const { return (ranks >> rank & 1) != 0; }
  [[nodiscard]] bool is(auto... kinds) const { return ((kind == kinds) || ...); }
  [[nodiscard]] bool is_transfer() const { return is(Kind::send, Kind::receive); }
  [[nodiscard]] bool is_arrival() const { return is(Kind::receive, Kind::message, Kind::offer); }
  [[nodiscard]] bool is_handler() const { return is(Kind::subscription, Kind::offer_handler); }
  [[nodiscard]] bool is_collective() const {
    return kind >= Kind::barrier && kind <= Kind::receive_multicast;
  }
  [[nodiscard]] bool calls_back() const {
    return !is(Kind::none, Kind::cancel, Kind::revoke, Kind::refused) && !has(no_callback);
  }
  [[nodiscard]] bool completed() const { return completions != 0; }
  [[nodiscard]] bool ended_with(auto... codes) const {
    return completed() && ((code == codes) || ...);
  }
  [[nodiscard]] bool succeeded() const { return ended_with(ErrorCode::ok); }
  [[nodiscard]] bool failed() const { return completed() && !succeeded(); }
};
static_assert(sizeof(Record) == 128);

struct Header {
  i64 must_close;  ///< The harness sets this one.
  i64 started_at;
  i64 joined_at;
  i64 records;
  i64 jobs_pushed;
  i64 jobs_run;
  i64 close_began_at;
  i64 close_ended_at;
  i64 finished_at;
  i64 generation;
  i64 rank;
  i64 early_peak;
  i64 early_budget;
  i64 sockets_peak;
  i64 max_sockets;
  i64 corrupt_frames;
  i64 refusals;
  i64 connections;
  std::array<i64, 14> spare;
};
static_assert(sizeof(Header) == 256);

/// One file for the whole job, which only the harness writes.
struct Control {
  i64 slot;      ///< Rises every 100 ms. Each slot has its own flows and collectives.
  i64 is_quiet;  ///< The load has ended, and what is pending should now complete.
};

}  // namespace landfall::scenario::history
