#include "checkpoint/handover.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

std::shared_ptr<Handover> Handover::of(const Channel& node) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::weak_ptr<void>& known = OwnNode(node).core().handover;
  if (const auto handover = known.lock()) return std::static_pointer_cast<Handover>(handover);
  auto handover = std::make_shared<Handover>(node);
  known = handover;
  OwnNode(node).core().before_leaving([weak = std::weak_ptr(handover)] {
    if (const auto living = weak.lock()) living->leave();
  });
  return handover;
}

Handover::Handover(const Channel& node)
    : node_(node),
      courier_(std::make_shared<Courier>(node)),
      heir_(node, copies_),
      partner_((node.rank() + node.size() / 2) % node.size()),
      sites_(node.size(), site_of_heir(node)) {}

Courier::Answerer Handover::answerer() {
  return [self = shared_from_this()](Rank source, std::span<const std::byte> question,
                                     Heir::Reply reply) {
    self->heir_.answer(source, question, std::move(reply));
  };
}

void Handover::serve() {
  std::call_once(serves_calls_, [this] {
    copies_->measure_room();
    const auto self = shared_from_this();
    courier_->serve_calls(
        answerer(), [self] { return encode(self->heir_.inventory()); },
        [self](std::string_view lives) {
          self->heir_.note_doomed(std::as_bytes(std::span(lives)));
        });
  });
}

void Handover::serve(const View& view) {
  serve();
  heir_.set_members(view);
  std::call_once(serves_sessions_, [this] {
    courier_->serve_sessions(answerer());
    OwnNode(node_).core().views.report_copies([weak = std::weak_ptr(copies_)](auto note) {
      const auto copies = weak.lock();
      return copies ? list_for_the_keeper(*copies, note) : std::nullopt;
    });
  });
}

void Handover::enter(const Group& group) {
  const std::scoped_lock lock(mutex_);
  members_.clear();
  for (const Rank rank : group.view().members()) members_[rank] = group.view().generation_of(rank);
  partner_ = group.rank_at(group.hosts().partner_of(group.seat()));
  for (Seat seat = 0; seat < group.sites().size(); ++seat)
    sites_[group.rank_at(seat)] = group.sites()[seat];
  copies_->measure_room(group);
}

void Handover::note_keepers(const Pairs& pairs) {
  const std::scoped_lock lock(mutex_);
  other_keepers_.clear();
  for (const auto& [one, other] : pairs) {
    if (one == other || (one != node_.rank() && other != node_.rank())) continue;
    const Rank keeper = one == node_.rank() ? other : one;
    other_keepers_[keeper] = members_[keeper];
  }
}

void Handover::finish() {
  const std::scoped_lock lock(mutex_);
  members_.clear();
  heir_.stop_taking();
  copies_->keep_only({});
}

void Handover::leave() try {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_leaving_, true)) return;
  heir_.stop_taking();
  detail::Core& core = OwnNode(node_).core();
  if (core.views.has_left_as_planned()) return;
  const Images images = copies_->images();
  const auto is_in_folder = [this](const auto& each) {
    return copies_->is_in_folder(each.first.nonce);
  };
  const Bequest::Outcome outcome = hand_over(images);
  if (outcome < Bequest::Outcome::stranded || std::ranges::all_of(images, is_in_folder)) return;
  const std::string text =
      "this rank has left before `finish` with the last copies of the checkpoint, since ";
  // The silent may be ending too, and then all work is done. One that goes on fails in `restore`.
  if (outcome == Bequest::Outcome::stranded) {
    core.error_of_leaving = {ErrorCode::bad_checkpoint, text + "any that stay are out of reach"};
    return;
  }
  core.loop.unheard_failures()->add(protocol::UnheardFailures::next_drain, 0, [&] {
    return protocol::make_cause(ErrorCode::bad_checkpoint, text + "those that stay have no room");
  });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // Out of memory, this process goes as if it had crashed.
}

bool Handover::pass_on_if_leaving(const Label& label) {
  const std::scoped_lock lock(mutex_);
  return !is_leaving_ || hand_over(copies_->images_of(label)) == Bequest::Outcome::safe;
}

Bequest::Outcome Handover::hand_over(const Images& images) {
  // Other members may be waiting to hear that this one leaves too.
  if (images.empty() && members_.empty()) return Bequest::Outcome::safe;
  Courier::Trip trip(courier_, members_);
  Bequest bequest(trip, heir_, images, partner_, sites_);
  const Bequest::Outcome outcome = bequest.run(other_keepers_);
  if (outcome != Bequest::Outcome::safe && bequest.has_last_copies()) {
    detail::log_warning(node_,
                        "this rank is leaving before `finish`, and has reached no other that takes "
                        "its copies of the checkpoint");
  }
  trip.await_own_answers();
  return outcome;
}

}  // namespace landfall::checkpoint
