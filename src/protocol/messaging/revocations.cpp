#include "protocol/messaging/revocations.hpp"

#include <fmt/format.h>

#include "protocol/messaging/deliveries.hpp"

namespace landfall::protocol {
namespace {

Revocation revocation_of(ChannelId channel, Rank origin, std::string_view reason) {
  return {channel, {{origin, std::string(reason.substr(0, wire::max_reason_bytes))}}};
}

}  // namespace

Revocations::Revocations(const Context& context, Failures& failures, Deliveries& deliveries)
    : context_(context),
      failures_(failures),
      deliveries_(deliveries),
      log_(context.config),
      catch_up_by_(context.now() + context.config.lose_after()) {}

std::uint64_t Revocations::count() const {
  const std::uint64_t known =
      are_caught_up() ? log_.size() : context_.config.revoked_before_joining;
  return known | (relay_.is_isolated() ? 0 : are_all_flooded);
}

bool Revocations::are_caught_up() const {
  return log_.size() - uncounted_.size() >= context_.config.revoked_before_joining ||
         context_.now() >= catch_up_by_;
}

void Revocations::revoke(ChannelId channel, Rank origin, std::string_view reason) {
  take(revocation_of(channel, origin, reason), false);
}

void Revocations::handle_flooded(const Revocation& revocation) {
  if (take(revocation, true)) relay_.note_flooded();
}

bool Revocations::take(const Revocation& revocation, bool counts) {
  const bool was_caught_up = are_caught_up();
  const bool is_news = !failures_.obstacle_on(revocation.channel);
  if (is_news) add(revocation);
  if (was_caught_up) return is_news;
  unsure_entries_ = log_.size();
  if (counts) uncounted_.erase(revocation.channel);
  if (!counts && is_news) uncounted_.insert(revocation.channel);
  if (are_caught_up()) deliveries_.retry_held_back();
  return is_news;
}

void Revocations::take_turn(bool is_tick) {
  if (!are_caught_up()) return;
  if (!uncounted_.empty()) uncounted_ = {};
  relay_.take_turn(is_tick);
}

bool Revocations::handle_failed_step(const Operation& step) {
  const ErrorCode code = step.failure->code;
  if (code == ErrorCode::cancelled) return false;
  if (code == ErrorCode::peer_left && step.needs_all) return false;
  *step.alarm = true;
  // Members may leave once their part is done, and a guard cannot tell whether it is.
  const bool is_peers_fault =
      code == ErrorCode::peer_lost || (code == ErrorCode::peer_left && !step.is_guard);
  if (!is_peers_fault || failed_steps_.contains(step.channel)) return false;
  failed_steps_[step.channel] = fmt::format("{} failed: {}", step.describe(), step.failure->text);
  return true;
}

void Revocations::revoke_for_failed_steps() {
  for (const auto& [channel, reason] : std::exchange(failed_steps_, {})) {
    revoke(channel, context_.self().rank(), reason);
  }
}

void Revocations::handle_closing() {
  for (const auto& [channel, reason] : std::exchange(failed_steps_, {})) {
    if (!cause_for(channel)) add(revocation_of(channel, context_.self().rank(), reason));
  }
  for (const ChannelId channel : context_.ledger.channels_to_revoke_on_close()) {
    if (cause_for(channel)) continue;
    add({channel, {{context_.self().rank(), "it closed its node before doing its part"}}});
  }
  relay_.handle_closing();
}

bool Revocations::handle_frame(const wire::Frame& frame, std::span<const std::byte> payload) {
  const auto take_one = [&](const Revocation& revocation) { take(revocation, false); };
  if (!RevocationLog::parse(frame, payload, take_one)) return false;
  if (!are_caught_up() && frame.id >= context_.config.revoked_before_joining) {
    catch_up_by_ = context_.now();
    deliveries_.retry_held_back();
  }
  return true;
}

void Revocations::add(const Revocation& revocation) {
  deliveries_.settle();
  context_.sessions.mark_all_dirty();
  log_.add(revocation);
  failures_.fail_operations_on(revocation.channel, failures_.obstacle_on(revocation.channel));
  context_.reporter.note_revoked(revocation.channel);
  if (!log_.is_full()) return;

  exhausted_ = make_cause(
      ErrorCode::revoked,
      fmt::format("the job has reached its limit of {} revoked channels, which revokes them all",
                  log_.size()));
  context_.reporter.log(LogLevel::error, exhausted_->text);
  failures_.fail_operations_on_every_channel(exhausted_);
}

void Revocations::revoke_on_restart(ChannelId channel, const Sources& peers) {
  ended_by_restart_of_.erase(channel);
  if (peers.is_any() || !peers.ranks().empty()) ended_by_restart_of_.emplace(channel, peers);
}

void Revocations::handle_restart(Rank rank) {
  for (const auto& [channel, peers] : ended_by_restart_of_) {
    if (!peers.contains(rank)) continue;
    revoke(channel, context_.self().rank(),
           fmt::format("rank {} was restarted, and knows nothing of what was done on it", rank));
  }
}

CauseRef Revocations::cause_for(ChannelId channel) const {
  if (!log_.contains(channel)) return exhausted_;
  const Revocation::Reason* const reason = log_.reason_for(channel);
  if (reason == nullptr) return forgotten_;
  const Shards::Guard guard(context_.shards);
  if (!last_cause_.second || last_cause_.first != channel) {
    last_cause_ = {channel,
                   make_cause(ErrorCode::revoked, fmt::format("rank {} revoked the channel: {}",
                                                              reason->origin, reason->text))};
  }
  return last_cause_.second;
}

void Revocations::tell(Peer& peer) {
  if (!peer.is_live() || peer.leave_sent) return;
  while (!are_known_to(peer)) context_.sessions.send(peer, log_.next_frame(peer.revocations_told));
}

void Revocations::write(const wire::Frame& frame, wire::FrameWriter& writer) const {
  if (frame.type != wire::FrameType::revoke) return writer.add(frame);
  const std::uint64_t told = frame.id + frame.tag;
  log_.write(frame, writer, are_caught_up() && told >= unsure_entries_ ? told : 0);
}

}  // namespace landfall::protocol
