#include "checkpoint/handover.hpp"

#include <algorithm>
#include <future>

#include "checkpoint/failure.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

using namespace std::chrono_literals;

/// A member that is stopped is lost before that, unless `peer_timeout` is long.
constexpr auto time_to_take_a_question = 10s;
/// Each is a step for the heir's control thread.
constexpr std::size_t most_in_a_list = 1024;

/// For the others to leave too, in a job that ends without `finish`. To wait longer than it would
/// take to send the images gains nothing.
Clock::duration patience_for(const Images& images, std::size_t members) {
  Clock::duration time = members * 5ms;
  for (const auto& [name, image] : images) time += 10us + image.size() * 10ns;
  return std::min<Clock::duration>(time, 2s);
}

/// The callback keeps `kept` for as long as the operation may use it.
std::future<Error> outcome_of(const auto& post, Pinned kept = {}) {
  std::promise<Error> outcome;
  std::future<Error> future = outcome.get_future();
  post([outcome = std::move(outcome), kept = std::move(kept)](Completion done) mutable {
    outcome.set_value(std::move(done.error));
  });
  return future;
}

}  // namespace

Handover::Handover(const Channel& node, std::shared_ptr<Heir> heir)
    : channel_(node.channel(Heir::channel_id)), copies_(heir->copies()), heir_(std::move(heir)) {}

void Handover::enter(const Group& group) {
  const std::span<const Rank> members = group.view().members();
  const std::scoped_lock lock(mutex_);
  place_ = {{members.begin(), members.end()}, group.seat(), group.hosts()};
  offered_.reset();
  copies_->measure_room(group, {});
}

void Handover::finish() {
  const std::scoped_lock lock(mutex_);
  place_.reset();
  copies_->keep_only({});
}

void Handover::leave(bool is_final) noexcept try {
  const std::scoped_lock lock(mutex_);
  heir_->stop_taking();
  if (is_final) copies_->give_up();
  // The second round is for a save that has gone on during the first.
  for (int round = 0; place_ && round < 2; ++round) {
    Images images = copies_->images();
    if (offered_) {
      std::erase_if(images, [this](const auto& image) { return offered_->contains(image.first); });
      if (images.empty()) break;
    } else {
      offered_.emplace();
    }
    for (const auto& [name, image] : images) offered_->insert(name);
    hand_over(*place_, images);
  }
  heir_->stop_taking();            // Its last answers must arrive before the node closes.
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // Out of memory, this member goes as if it had crashed.
}

void Handover::hand_over(const Place& place, const Images& images) {
  const std::vector<Seat> stayers = find_stayers(place, patience_for(images, place.members.size()));
  std::vector<Bequest> bequests;
  for (const auto& [name, image] : images) bequests.push_back({name, image});
  for (const Seat seat : stayers) {
    std::vector<Bequest*> open;
    for (Bequest& bequest : bequests) {
      if (!bequest.holder || place.hosts.are_apart(*bequest.holder, seat)) open.push_back(&bequest);
    }
    error_of([&] {
      for (std::size_t next = 0; next < open.size(); next += most_in_a_list) {
        offer(std::span(open).subspan(next, std::min(most_in_a_list, open.size() - next)),
              place.members[seat], seat);
      }
    });
    std::erase_if(bequests, [](const Bequest& bequest) { return bequest.is_safe; });
  }
}

/// The lowest member that is left knows, so that members which all leave need not call each other.
/// This member's partner comes first, since it has most of the images already.
std::vector<Seat> Handover::find_stayers(const Place& place, Clock::duration patience) const {
  const Clock::time_point hurry_at = Clock::now() + patience;
  Heir::Answer is_leaving;
  const auto answers = [&](Rank rank) {
    return !error_of([&] {
      ask(rank, Heir::leaving_tag, {});
      is_leaving = await_answer(rank, channel_.size(), hurry_at);
    });
  };
  std::vector<Seat> stayers;
  if (std::ranges::none_of(place.members, answers)) return stayers;
  for (Seat offset = 0; offset < place.members.size(); ++offset) {
    const Seat seat = (place.hosts.partner_of(place.seat) + offset) % place.members.size();
    if (is_leaving[place.members[seat]] == 0) stayers.push_back(seat);
  }
  return stayers;
}

void Handover::offer(std::span<Bequest* const> bequests, Rank rank, Seat seat) const {
  std::vector<Heir::Listed> list;
  for (const Bequest* bequest : bequests) list.push_back({bequest->name, bequest->image.size()});
  ask(rank, Heir::list_tag, list);
  const Heir::Answer choices = await_answer(rank, list.size());

  std::vector<std::future<Error>> sends(list.size());
  for (std::size_t index = 0; index < list.size(); ++index) {
    if (choices[index] != Heir::wanted && choices[index] != Heir::sheltered) continue;
    const Bequest& bequest = *bequests[index];
    const ConstBuffer buffer(bequest.image.as<std::byte>());
    const auto send = [&](Callback done) {
      detail::send(channel_, rank, bequest.name.key(), {&buffer, 1}, std::move(done), {},
                   {.is_inner = true});
    };
    sends[index] = outcome_of(send, bequest.image);
  }
  for (std::size_t index = 0; index < list.size(); ++index) {
    if (choices[index] == Heir::refused || (sends[index].valid() && sends[index].get())) continue;
    if (choices[index] == Heir::sheltered) continue;
    bequests[index]->is_safe = std::exchange(bequests[index]->holder, seat).has_value();
  }
}

void Handover::ask(Rank rank, Tag tag, ConstBuffer question) const {
  OperationId id{};
  std::future<Error> sent = outcome_of([&](Callback done) {
    id = detail::send(channel_, rank, tag, {&question, 1}, std::move(done), {}, {.is_inner = true});
  });
  if (sent.wait_for(time_to_take_a_question) != std::future_status::ready) channel_.cancel(id);
  throw_if(sent.get());
}

Heir::Answer Handover::await_answer(Rank rank, std::size_t bytes,
                                    std::optional<Clock::time_point> hurry_at) const {
  Heir::Answer answer(bytes);
  const MutableBuffer buffer(answer);
  std::future<Error> received = outcome_of([&](Callback done) {
    detail::receive(channel_, rank, Heir::answer_tag, {&buffer, 1}, std::move(done),
                    {.exact_size = true}, {.is_inner = true});
  });
  if (hurry_at && received.wait_until(*hurry_at) != std::future_status::ready)
    error_of([&] { ask(rank, Heir::hurry_tag, {}); });
  throw_if(received.get());
  return answer;
}

}  // namespace landfall::checkpoint
