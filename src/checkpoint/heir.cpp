#include "checkpoint/heir.hpp"

#include <algorithm>

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

void Heir::serve(std::span<const Rank> members) {
  std::unique_lock lock(mutex_);
  // A rank that has left can be a member again only as a new process.
  for (const Rank member : members) is_leaving_[member] = waiting_.contains(member) ? 1 : 0;
  members_.assign(members.begin(), members.end());
  if (std::exchange(is_serving_, true)) return;
  lock.unlock();
  detail::subscribe(
      channel_, {leaving_tag, list_tag}, {},
      [self = shared_from_this()](Message message) { self->handle(message); },
      [](const Completion&) {}, {.is_inner = true});
}

void Heir::stop_taking() {
  std::unique_lock lock(mutex_);
  is_taking_ = false;
  has_changed_.wait(lock, [this] { return pending_ == 0; });
}

void Heir::handle(const Message& message) {
  const std::scoped_lock lock(mutex_);
  const Rank source = message.source();
  if (message.tag() == list_tag) return answer(source, choose(message));
  if (message.tag() == hurry_tag) {
    if (waiting_.erase(source) > 0) answer(source, is_leaving_);
    return;
  }
  is_leaving_[source] = 1;
  waiting_.insert(source);
  forget_when_gone(source);
  if (std::ranges::any_of(members_, [this](Rank rank) { return is_leaving_[rank] == 0; })) return;
  for (const Rank rank : std::exchange(waiting_, {})) answer(rank, is_leaving_);
}

/// Its replacement is not leaving, and would never take the answer.
void Heir::forget_when_gone(Rank leaver) {
  auto forget = [self = shared_from_this(), leaver](const Completion& done) {
    const std::scoped_lock lock(self->mutex_);
    self->waiting_.erase(leaver);
    if (done.error.code == ErrorCode::peer_lost) self->is_leaving_[leaver] = 0;
  };
  detail::receive(channel_, leaver, watch_tag, {}, std::move(forget), {}, {.is_inner = true});
}

Heir::Answer Heir::choose(const Message& list) {
  Answer choices(list.bytes().size() / sizeof(Listed), refused);
  for (std::size_t index = 0; is_taking_ && index < choices.size(); ++index) {
    const auto image = wire::load<Listed>(list.bytes().subspan(index * sizeof(Listed)));
    if (copies_->find(image.name)) {
      choices[index] = members_.empty() ? refused : held;
    } else if (copies_->take_room(image.bytes) && take(list.source(), image)) {
      choices[index] = members_.empty() ? sheltered : wanted;
    } else if (!std::exchange(has_warned_, true)) {
      detail::log_warning(channel_,
                          "members are leaving before `finish`, and this rank has no room for more "
                          "of their copies of the checkpoint");
    }
  }
  return choices;
}

bool Heir::take(Rank source, const Listed& image) {
  // Unlike `new`, this does not have the control thread wait for memory.
  void* data = nullptr;
  if (::posix_memalign(&data, image_alignment, image.bytes) != 0) return false;
  const std::span bytes(static_cast<std::byte*>(data), image.bytes);
  auto keep = [self = shared_from_this(), name = image.name,
               kept = Pinned(bytes, std::shared_ptr<void>(data, ::free))](const Completion& done) {
    if (done.ok()) self->copies_->add(name, kept);
    self->note_done();
  };
  const MutableBuffer buffer(bytes);
  ++pending_;
  detail::receive(channel_, source, image.name.key(), {&buffer, 1}, std::move(keep),
                  {.exact_size = true}, {.is_inner = true});
  return true;
}

void Heir::answer(Rank rank, Answer bytes) {
  const auto kept = std::make_shared<Answer>(std::move(bytes));
  const ConstBuffer buffer(*kept);
  ++pending_;
  detail::send(channel_, rank, answer_tag, {&buffer, 1},
               [self = shared_from_this(), kept](const Completion&) { self->note_done(); }, {},
               {.is_inner = true});
}

void Heir::note_done() {
  const std::scoped_lock lock(mutex_);
  if (--pending_ == 0) has_changed_.notify_all();
}

}  // namespace landfall::checkpoint
