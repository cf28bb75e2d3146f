#include "landfall/view.hpp"

#include <fmt/format.h>

#include "bootstrap/held_signal.hpp"
#include "landfall/node.hpp"
#include "node/core.hpp"
#include "node/exit_turn.hpp"
#include "node/inner_posts.hpp"
#include "node/views/view_state.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall {
namespace {

static_assert(View::channel_count + 1 == protocol::channels_in_a_view);

/// Reaches the protected constructor.
struct ViewChannel : Channel {
  ViewChannel(std::shared_ptr<detail::Core> core, std::uint64_t view, unsigned index)
      : Channel(std::move(core), protocol::first_channel_of_view(view) + index) {}
};

std::vector<Rank> ranks_held_in(const membership::Roster& places) {
  std::vector<Rank> ranks;
  for (const wire::Member& place : places) {
    if (!place.is_vacancy()) ranks.push_back(place.rank);
  }
  return ranks;
}

const wire::Member& process_of(const detail::ViewState& view, Rank member) {
  if (member < view.places.size() && !view.places[member].is_vacancy()) return view.places[member];
  throw Exception(ErrorCode::invalid_argument,
                  fmt::format("rank {} is not a member of view {}", member, view.number));
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the callback may destroy the view
void enter(const View& view, std::shared_ptr<detail::Core> core, wire::Commit commit,
           Callback callback) {
  if (commit.note.size() <= max_commit_note_bytes) {
    // So that a drain, `close` or the exit reports a failure that nobody hears.
    const bool holds_drains = !callback;
    callback = detail::begin_work(view.channel(), std::move(callback), holds_drains);
    return core->views.commit(std::move(commit), std::move(callback));
  }
  core->refuse(std::move(callback), {}, ErrorCode::invalid_argument,
               fmt::format("a commit's note has {} bytes at most, not {}", max_commit_note_bytes,
                           commit.note.size()),
               protocol::Operation::Kind::send);
}

}  // namespace

detail::ViewState::ViewState(std::shared_ptr<Core> its_core, const membership::ViewStart& start)
    : core(std::move(its_core)),
      number(start.number),
      places(start.places),
      members(ranks_held_in(places)),
      collectives(ViewChannel(core, number, View::channel_count), Sources::of(members)) {
  core->set_members(members);
  if (start.checkpoint) committed = {start.checkpoint->number, start.checkpoint->note};
}

void Node::next_view(Function<void(NextView)> callback) const {
  const auto core = core_;
  core->views.ask_for_view(std::move(callback));
}

std::uint64_t View::number() const { return state_->number; }

std::span<const Rank> View::members() const { return state_->members; }

std::uint32_t View::generation_of(Rank member) const {
  return process_of(*state_, member).generation;
}

Rank View::host_of(Rank member) const {
  const auto& address = process_of(*state_, member).endpoint.address;
  return *std::ranges::find(state_->members, address,
                            [this](Rank rank) { return state_->places[rank].endpoint.address; });
}

Channel View::channel(unsigned index) const {
  if (index < channel_count) return ViewChannel(state_->core, state_->number, index);
  throw Exception(ErrorCode::invalid_argument,
                  fmt::format("a view has the channels 0 to {}, not {}", channel_count - 1, index));
}

Collectives& View::collectives() const { return state_->collectives; }

void View::on_end(Callback callback) const {
  if (!callback) return;
  const ViewChannel watched(state_->core, state_->number, channel_count);
  auto tell = [watched, callback = std::move(callback)](Completion end) mutable {
    const std::thread::id sleeper = callback.sleeper();
    auto call = [callback = std::move(callback), end = std::move(end)]() mutable {
      detail::with_one_exit(
          [&] { callback({.error = std::move(end.error), .ready_at = end.ready_at}); });
    };
    detail::push(watched, *Job::from(detail::Waking(sleeper, std::move(call))));
  };
  // Only the end of its channel fails a receive from this very rank. Neither collectives nor
  // their relays use this tag.
  detail::receive(watched, watched.rank(), (Tag{0b101} << 61U) + 1, {}, std::move(tell),
                  {.label = "view"}, {.is_guard = true, .is_inner = true});
}

const std::optional<Commit>& View::committed() const { return state_->committed; }

void View::commit(Commit commit, Callback callback) const {
  enter(*this, state_->core, {number(), commit.number, std::move(commit.note)},
        std::move(callback));
}

void View::commit(Commit commit, const Notice& notice, Callback callback) const {
  wire::RankSet leaving;
  for (const Rank rank : notice.leaving) leaving.insert(process_of(*state_, rank).rank);
  enter(*this, state_->core, {number(), commit.number, std::move(commit.note), std::move(leaving)},
        std::move(callback));
}

Notice View::notice() const {
  bootstrap::heed_notices();
  return state_->core->views.notices.of(state_->number);
}

void View::on_notice(Callback callback) const {
  if (!callback) return;
  bootstrap::heed_notices();
  const auto listener = std::make_shared<detail::Notices::Listener>(channel(), std::move(callback));
  state_->core->views.notices.add(state_->number, listener);
  on_end(AtOnce([listener](Completion end) { listener->tell(std::move(end.error)); }));
}

}  // namespace landfall
