#include "bench/harness/records.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <cmath>

#include "launch/shaping/time_slice.hpp"
#include "replay/plan/part.hpp"

namespace landfall::bench {
namespace {

/// With fewer, a callback that is a little late would leave a record without its receive.
constexpr std::size_t fewest_posted = 64;
/// A sender wakes this much early and spins. Otherwise its own wake-up would dominate the latency.
constexpr std::int64_t idle_core_wake_up_ns = 120'000;
constexpr double warm_up_seconds = 0.05;

std::int32_t priority_in(const Session& session) {
  return session.parameters().urgent_channel ? replay::urgent_priority : 1;
}

/// A whole number of rounds, so that every sender has as many.
std::size_t count_records(const Parameters& parameters, Rank senders, double seconds) {
  return senders *
         static_cast<std::size_t>(std::ceil(seconds * parameters.records_per_second / senders));
}

std::size_t operations_of(const Session& session, Rank senders, std::size_t records) {
  if (session.rank() == 0) return records;
  return session.rank() <= senders ? records / senders : 0;
}

std::size_t buffers_of(const Session& session, Rank senders, std::size_t records) {
  const std::size_t operations = operations_of(session, senders, records);
  if (session.rank() != 0) return operations;
  // In whole rounds too: a buffer then keeps its sender, which keeps one tag's receives in order.
  const std::size_t depth = std::max<std::size_t>(session.parameters().depth, fewest_posted);
  return std::min(operations, (depth + senders - 1) / senders * senders);
}

}  // namespace

Records::Records(Session& session, Rank senders, double seconds)
    : session_(session),
      senders_(senders),
      count_(count_records(session.parameters(), senders, seconds)),
      buffers_(buffers_of(session, senders, count_), session.parameters().bytes),
      arrivals_(session.rank() == 0 ? count_ : 0),
      pending_(operations_of(session, senders, count_)) {
  if (session.rank() != 0) {
    buffers_.fill(session.rank());
    return;
  }
  for (std::size_t record = 0; record < buffers_.size(); ++record) receive(record);
}

Tag Records::tag_of(std::size_t record) const {
  return tags::record + (session_.parameters().one_tag() ? 0 : record);
}

void Records::receive(std::size_t record) {
  const std::span<std::byte> buffer = buffers_[record % buffers_.size()];
  session_.messenger().receive(sender_of(record), tag_of(record), buffer, priority_in(session_),
                               [this, record, buffer](const Completion& received) {
                                 const std::int64_t callback_ns = session_.now_ns();
                                 if (!succeeded(received)) return;
                                 arrivals_[record] = {verify(buffer, sender_of(record)),
                                                      session_.ns(received.ready_at), callback_ns};
                                 if (record + buffers_.size() < count_)
                                   receive(record + buffers_.size());
                                 pending_.arrive();
                               });
}

std::size_t Records::record_in(std::size_t slot) const {
  return slot * senders_ + session_.rank() - 1;
}

std::int64_t Records::turn_ns(std::size_t slot) const {
  return start_ns_ +
         to_ns(static_cast<double>(record_in(slot)) / session_.parameters().records_per_second);
}

void Records::send(std::size_t slot, std::int64_t due_ns) {
  const std::size_t record = record_in(slot);
  const auto message = buffers_.stamped({slot, record, due_ns, session_.now_ns()});
  session_.messenger().send(0, tag_of(record), message, priority_in(session_),
                            [this](const Completion& sent) {
                              if (succeeded(sent)) pending_.arrive();
                            });
}

void Records::send_on_time() {
  // This thread stands for a task that has just ended, so the kernel must wake it on time.
  prctl(PR_SET_TIMERSLACK, 1);
  launch::ask_for_short_slices();
  for (std::size_t slot = 0; slot < buffers_.size(); ++slot) {
    const std::int64_t due_ns = turn_ns(slot);
    session_.sleep_until(due_ns - idle_core_wake_up_ns);
    while (session_.now_ns() < due_ns) {
    }
    send(slot, due_ns);
  }
}

void Records::after_task() {
  const std::int64_t ended_ns = clock_.ns(Clock::now());
  for (std::size_t slot = next_slot_; slot < buffers_.size() && turn_ns(slot) <= ended_ns;) {
    if (next_slot_.compare_exchange_weak(slot, slot + 1)) send(slot++, ended_ns);
  }
}

void Records::run(std::int64_t start_ns) {
  start_ns_ = start_ns;
  clock_ = session_.clock();
  if (session_.rank() != 0 && session_.workers_are_occupied()) {
    session_.end_tasks_with(*this);
  } else if (session_.rank() != 0) {
    send_on_time();
  }
  pending_.wait();

  std::vector<bool> seen(arrivals_.size());
  for (const Arrival& arrival : arrivals_) {
    if (seen.at(arrival.stamp.sequence)) give_up("a record arrived twice");
    seen[arrival.stamp.sequence] = true;
  }
}

Figures Records::waits(std::int64_t from_ns, std::int64_t until_ns) const {
  const auto summarize = [&](auto wait_ns) {
    std::vector<double> waits_us;
    for (const Arrival& arrival : arrivals_) {
      if (arrival.stamp.due_ns < from_ns || arrival.stamp.due_ns >= until_ns) continue;
      waits_us.push_back(static_cast<double>(wait_ns(arrival)) / 1e3);
    }
    return percentiles(std::move(waits_us));
  };
  return {
      {"record_us", summarize([](const Arrival& a) { return a.ready_ns - a.stamp.due_ns; })},
      {"callback_us", summarize([](const Arrival& a) { return a.callback_ns - a.stamp.due_ns; })},
      {"from_call_us", summarize([](const Arrival& a) { return a.ready_ns - a.stamp.posted_ns; })},
  };
}

void post_unmatched_receives(Session& session, Rank sources, std::size_t count) {
  const std::span<std::byte> untouched = session.keep<Buffers>(1, record_bytes)[0];
  const bool one_tag = session.parameters().one_tag();
  for (std::size_t i = 0; i < count; ++i) {
    session.messenger().receive(1 + i % sources, one_tag ? tags::record : tags::unmatched + i,
                                untouched, 0, [](const Completion& received) {
                                  if (succeeded(received)) give_up("a stray message arrived");
                                });
  }
}

Records& records_at_depth(Session& session, Rank senders, double seconds) {
  auto& records = session.keep<Records>(session, senders, seconds);
  const std::size_t depth = session.parameters().depth;
  if (session.rank() == 0 && depth > records.posted()) {
    post_unmatched_receives(session, senders, depth - records.posted());
  }
  return records;
}

void warm_up(Session& session, Rank senders) {
  auto& records = session.keep<Records>(session, senders, warm_up_seconds);
  records.run(session.start_together());
}

}  // namespace landfall::bench
