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
         receive.priority == whole.priority;
}

}  // namespace

Bundling Hauls::wish() const {
  const Time now = context_.wall_time();
  if (now < declines_until_ || !context_.has_cores_for_bundles()) return Bundling::declined;
  return load_.is_heavy(now) ? Bundling::wanted : Bundling::accepted;
}

bool Hauls::add(Operation& receive) {
  const bool is_fit = Bundle::could_hold(receive) && context_.copies.touch(receive);
  is_fit ? waiting_.push_back(receive) : note_pull(1);
  return is_fit;
}

void Hauls::start(Visit pull) {
  if (waiting_.empty()) return;
  sorted_.clear();
  for (; !waiting_.empty(); waiting_.pop_front()) sorted_.push_back(&waiting_.front());
  // Early arrivals match in the order of their receives.
  if (!std::ranges::is_sorted(sorted_, {}, position_of))
    std::ranges::sort(sorted_, {}, position_of);

  for (auto next = sorted_.begin(); next != sorted_.end();) {
    Bundle& haul = hauls_.try_emplace((*next)->id, **next).first->second;
    haul.whole.id = (*next)->id;
    haul.whole.place = (*next)->place;
    while (next != sorted_.end() && continues(haul, **next)) haul.add(**next++);
    note_pull(haul.members.size());
    pull(haul.whole);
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
