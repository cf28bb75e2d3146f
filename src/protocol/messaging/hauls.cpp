#include "protocol/messaging/hauls.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;

constexpr std::uint64_t pulls_in_a_sample = 256;
/// Long beside a sample, so that trying again costs little.
constexpr Duration decline_for = 500ms;

auto position_of(const Operation* receive) {
  return std::tuple(receive->peer(), receive->place.number, receive->place.offset);
}

bool continues(const Bundle& haul, const Operation& receive) {
  const Operation& whole = haul.whole;
  return receive.peer() == whole.peer() && receive.place.number == whole.place.number &&
         receive.place.offset == whole.place.offset + whole.size &&
         receive.priority <= whole.priority;
}

}  // namespace

Bundling Hauls::wish() const {
  const Time now = context_.wall_time();
  if (context_.shards.is_split()) return Bundling::has_shards;
  if (now < declines_until_) return Bundling::declined;
  if (!context_.has_cores_for_bundles()) return Bundling::for_overflow;
  return load_.is_heavy(now) ? Bundling::wanted : Bundling::accepted;
}

bool Hauls::add(Operation& receive) {
  if (context_.shards.are_wanted()) return false;
  const bool is_fit = Bundle::could_hold(receive) && context_.copies.touch(receive);
  if (!is_fit) {
    note_pull(1);
  } else if (receive.sequence + 1 == context_.peer(receive.peer()).stream.received) {
    join(receive);  // These come in order, and by the turn's end they would have left the cache.
  } else {
    waiting_.push_back(receive);
  }
  return is_fit;
}

void Hauls::join(Operation& receive) {
  if (unstarted_.empty() || !continues(*unstarted_.back().bundle, receive)) {
    Operation& whole = hauls_.try_emplace(receive.id, receive).first->second.whole;
    whole.id = receive.id;
    whole.place = receive.place;
    unstarted_.push_back(whole);
  }
  unstarted_.back().bundle->add(receive);
}

void Hauls::start(Visit pull) {
  if (waiting_.empty() && unstarted_.empty()) return;
  sorted_.clear();
  for (; !waiting_.empty(); waiting_.pop_front()) sorted_.push_back(&waiting_.front());
  // Early arrivals match in the order of their receives.
  std::ranges::sort(sorted_, {}, position_of);
  for (Operation* const receive : sorted_) join(*receive);

  while (!unstarted_.empty()) {
    Operation& whole = unstarted_.front();
    unstarted_.pop_front();
    note_pull(whole.bundle->members.size());
    pull(whole);
  }
}

/// A pull costs several times what a record does, so bundles that come apart are a loss.
void Hauls::note_pull(std::size_t messages) {
  recent_messages_ += messages;
  if (++recent_pulls_ < pulls_in_a_sample) return;
  if (recent_messages_ < pulls_in_a_sample * (context_.config.bundles.fewest_members - 1))
    declines_until_ = context_.wall_time() + decline_for;
  recent_pulls_ = recent_messages_ = 0;
}

Operation* Hauls::remove(Operation& receive) {
  receive.in_flight.unlink();
  if (receive.bundle == nullptr) return nullptr;
  Operation& whole = receive.bundle->whole;
  if (whole.in_flight.is_linked()) {
    for (Operation* const member : whole.bundle->members) {
      member->bundle = nullptr;
      if (member != &receive) waiting_.push_back(*member);
    }
    hauls_.erase(std::uint64_t{whole.id});
    return nullptr;
  }
  return std::exchange(whole.stage, Stage::decided) == Stage::decided ? nullptr : &whole;
}

void Hauls::release(const Operation& whole, Visit visit) {
  const bool has_come = whole.stage != Stage::decided && whole.bad_buffer == BadBuffer::none;
  for (Operation* const receive : whole.bundle->members) {
    receive->bundle = nullptr;
    if (has_come) receive->place = {};
    visit(*receive);
  }
  hauls_.erase(std::uint64_t{whole.id});
}

}  // namespace landfall::protocol
