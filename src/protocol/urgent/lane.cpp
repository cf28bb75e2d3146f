// What the engine does to the lane.

#include "protocol/urgent/lane.hpp"

namespace landfall::protocol {

using Stage = UrgentTicket::Stage;

void UrgentTicket::leave() { lane.leave(*this); }

bool UrgentLane::may_overtake_on(ChannelId channel) const {
  if (is_suspended_ || holds_ > 0) return false;
  const auto found = channels_.find(channel);
  return found != channels_.end() && found->second.is_open;
}

void UrgentLane::note_review(ChannelId channel) {
  const Lock lock(mutex_);
  --channels_[channel].reviews_due;
}

bool UrgentLane::open(ChannelId channel) {
  const Lock lock(mutex_);
  Declared& declared = channels_[channel];
  return declared.is_open = declared.reviews_due == 0;
}

void UrgentLane::shut(ChannelId channel) {
  const Lock lock(mutex_);
  if (const auto found = channels_.find(channel); found != channels_.end())
    found->second.is_open = false;
}

void UrgentLane::suspend() {
  const Lock lock(mutex_);
  is_suspended_ = true;
}

void UrgentLane::resume(bool is_job_whole) {
  const Lock lock(mutex_);
  is_suspended_ = false;
  is_job_whole_ = is_job_whole;
}

bool UrgentLane::take(Ticket& receive, const Envelope* message) {
  const Lock lock(mutex_);
  if (receive.is_claimed()) return false;
  receive.stage = Stage::engines;
  if (message == nullptr) return true;
  receive.sources = message->key.peer;
  if (message->serial != 0) sources_[message->key.peer].note_match(message->serial);
  return true;
}

bool UrgentLane::note_run(Ticket& ticket) {
  const Lock lock(mutex_);
  ticket.is_run = true;
  return !ticket.is_claimed();
}

void UrgentLane::note_original(Rank peer, std::uint32_t serial) {
  const Lock lock(mutex_);
  sources_[peer].note_original(serial);
}

void UrgentLane::keep_confirm(Rank peer, const wire::Frame& confirm) {
  const Lock lock(mutex_);
  const auto found = by_id_.find(confirm.id);
  if (found == by_id_.end()) return;
  Ticket& send = *found->second;
  if (send.has_copy && !send.is_run && send.key.peer == peer) send.early_confirm = confirm;
}

std::vector<UrgentLane::News> UrgentLane::take_news(bool all) {
  std::vector<News> taken;
  const Lock lock(mutex_);
  for (auto next = news_.begin(); next != news_.end();) {
    Ticket& claim = *next++;
    if (claim.stage == Stage::filling && !all) continue;
    claim.is_adopted = true;
    claim.in_news.unlink();
    taken.push_back({&claim, claim.stage});
  }
  update_news();
  return taken;
}

std::vector<Leftover> UrgentLane::take_leftovers() {
  const Lock lock(mutex_);
  std::vector<Leftover> taken = std::exchange(leftovers_, {});
  leftover_bytes_ = 0;
  update_news();
  return taken;
}

UrgentLane::Turn UrgentLane::turn_of(const Leftover& copy, const Serials& subscribed) {
  const Lock lock(mutex_);
  if (!copy.pipe->is_open) return Turn::never;
  const Serials& source = sources_[copy.pipe->peer];
  if (source.is_too_old(copy.message.serial)) return Turn::never;
  const std::uint32_t previous = copy.message.serial - copy.distance;
  const bool is_next =
      copy.distance == 0 || source.has_matched(previous) || subscribed.has_matched(previous);
  return is_next && may_overtake_on(copy.message.key.channel) ? Turn::now : Turn::later;
}

bool UrgentLane::has_copies_for(Rank peer) {
  const Lock lock(mutex_);
  const auto found = destinations_.find(peer);
  return found != destinations_.end() && found->second.copies > 0;
}

void UrgentLane::leave(Ticket& ticket) {
  const Lock lock(mutex_);
  by_id_.erase(ticket.id);
  if (ticket.is_send) {
    if (ticket.has_copy) --destinations_[ticket.key.peer].copies;
    if (Chain& chain = *chains_.find(ticket.key); --chain.count == 0) chains_.erase(chain);
    return;
  }
  ticket.in_line.unlink();
  if (Line& line = *lines_.find(ticket.key); line.receives.empty()) lines_.erase(line);
}

void UrgentLane::attach(std::shared_ptr<Pipe> pipe, bool is_outgoing) {
  const Lock lock(mutex_);
  auto& place = is_outgoing ? destinations_[pipe->peer].pipe : incoming_[pipe->connection.token()];
  place = std::move(pipe);
}

void UrgentLane::detach(Pipe& pipe) {
  const Lock lock(mutex_);
  pipe.is_open = false;
  incoming_.erase(pipe.connection.token());
  const auto found = destinations_.find(pipe.peer);
  if (found != destinations_.end() && found->second.pipe.get() == &pipe) found->second.pipe.reset();
}

void UrgentLane::note_breakage(const std::shared_ptr<Pipe>& pipe, bool is_corrupt) {
  {
    const Lock lock(mutex_);
    if (!std::exchange(pipe->is_open, false)) return;
    breakages_.push_back({pipe, is_corrupt});
    has_news_ = true;
  }
  host_.call_engine();
}

std::vector<UrgentLane::Breakage> UrgentLane::take_breakages() {
  const Lock lock(mutex_);
  std::vector<Breakage> taken = std::exchange(breakages_, {});
  update_news();
  return taken;
}

void UrgentLane::forget(Rank peer) {
  const Lock lock(mutex_);
  sources_.erase(peer);
}

}  // namespace landfall::protocol
