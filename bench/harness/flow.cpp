#include "bench/harness/flow.hpp"

#include <algorithm>
#include <numeric>
#include <stdexcept>
#include <thread>

#include <fmt/format.h>

namespace landfall::bench {
namespace {

void raise_to(std::atomic<std::int64_t>& highest, std::int64_t value) {
  for (std::int64_t seen = highest; seen < value && !highest.compare_exchange_weak(seen, value);) {
  }
}

/// A callback for a post that the main thread waits for.
Callback arrive_at(Countdown& countdown) {
  return [&countdown](const Completion& completion) {
    if (!completion.ok()) give_up(completion.error.message);
    countdown.arrive();
  };
}

}  // namespace

FlowEnd::FlowEnd(Session& session, Rank peer, const FlowShape& shape, std::size_t buffers)
    : session_(session), peer_(peer), shape_(shape), buffers_(buffers, shape.bytes) {}

bool FlowEnd::note(const Completion& completion) {
  const bool ok = shape_.may_fail ? completion.ok() : succeeded(completion);
  raise_to(ok ? last_message_ns_ : last_error_ns_, session_.ns(completion.ready_at));
  if (!ok) ++failures_;
  return ok;
}

FlowSender::FlowSender(Session& session, Rank destination, const FlowShape& shape)
    : FlowEnd(session, destination, shape, shape.in_flight), open_slots_(shape.in_flight) {
  buffers_.fill(session.rank());
}

void FlowSender::start(std::int64_t until_ns) {
  until_ns_ = until_ns;
  for (std::size_t slot = 0; slot < buffers_.size(); ++slot) post(slot);
}

void FlowSender::post(std::size_t slot) {
  const auto message = buffers_.stamped({.slot = slot, .sequence = ++messages_});
  session_.messenger().send(peer_, shape_.tag(slot), message, 0,
                            [this, slot](const Completion& sent) {
                              if (note(sent) && session_.now_ns() < until_ns_) {
                                post(slot);
                              } else {
                                open_slots_.arrive();
                              }
                            });
}

void FlowSender::finish() {
  open_slots_.wait();
  const std::uint64_t tally = messages_;
  Countdown told(1);
  session_.messenger().send(peer_, tags::tally, {&tally, sizeof tally}, 0, arrive_at(told));
  told.wait();
}

FlowReceiver::FlowReceiver(Session& session, Rank source, const FlowShape& shape)
    : FlowEnd(session, source, shape, std::size_t{shape.in_flight} * shape.receives_each) {
  for (std::size_t slot = 0; slot < buffers_.size(); ++slot) post(slot);
}

void FlowReceiver::post(std::size_t slot) {
  session_.messenger().receive(
      peer_, shape_.tag(slot), buffers_[slot], 0, [this, slot](const Completion& received) {
        if (!note(received)) return;
        sequence_sum_ += verify(buffers_[slot], peer_).sequence;
        post(slot);
        ++messages_;  // Last, so that no callback is still posting when `finish` returns.
      });
}

void FlowReceiver::await_tally() {
  session_.messenger().receive(peer_, tags::tally, {&tally_, sizeof tally_}, 0, arrive_at(told_));
}

void FlowReceiver::finish() {
  told_.wait();
  while (messages_ < tally_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  if (sequence_sum_ != tally_ * (tally_ + 1) / 2) {
    throw std::runtime_error(fmt::format("rank {} had a message lost or repeated", peer_));
  }
}

Flows::Flows(Session& session, Rank senders, const FlowShape& shape) : bytes_each_(shape.bytes) {
  if (session.parameters().ring) {
    const Rank ranks = senders + 1;
    sender_ = &session.keep<FlowSender>(session, (session.rank() + 1) % ranks, shape);
    receivers_ = {&session.keep<FlowReceiver>(session, (session.rank() + senders) % ranks, shape)};
  } else if (session.rank() == 0) {
    for (Rank source = 1; source <= senders; ++source) {
      receivers_.push_back(&session.keep<FlowReceiver>(session, source, shape));
    }
  } else if (session.rank() <= senders) {
    sender_ = &session.keep<FlowSender>(session, 0, shape);
  }
}

void Flows::start(std::int64_t until_ns) {
  if (sender_ != nullptr) sender_->start(until_ns);
}

void Flows::finish() {
  for (FlowReceiver* receiver : receivers_) receiver->await_tally();
  if (sender_ != nullptr) sender_->finish();
  for (FlowReceiver* receiver : receivers_) receiver->finish();
}

std::vector<double> Flows::bytes_by_sender() const {
  std::vector<double> bytes;
  bytes.reserve(receivers_.size());
  for (const FlowReceiver* receiver : receivers_) {
    bytes.push_back(static_cast<double>(receiver->messages() * bytes_each_));
  }
  return bytes;
}

double Flows::bytes() const {
  const std::vector<double> each = bytes_by_sender();
  return std::accumulate(each.begin(), each.end(), 0.0);
}

std::int64_t Flows::last_message_ns() const {
  std::int64_t last_ns = 0;
  for (const FlowReceiver* receiver : receivers_) {
    last_ns = std::max(last_ns, receiver->last_message_ns());
  }
  return last_ns;
}

}  // namespace landfall::bench
