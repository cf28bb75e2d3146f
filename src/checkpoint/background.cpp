#include "checkpoint/background.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

/// One that takes longer may hang for good, where a new one would not.
constexpr std::chrono::minutes longest_call{10};

}  // namespace

Background::Status Background::Status::merge(const Status& one, const Status& other) {
  return {Standing::merge(one.standing, other.standing), one.is_busy || other.is_busy,
          one.is_early || other.is_early, one.is_refused || other.is_refused,
          one.was_cut || other.was_cut};
}

Background::Background(Channel node, SharedFolder& folder, std::shared_ptr<Copies> copies,
                       std::chrono::milliseconds interval)
    : node_(std::move(node)), folder_(folder), copies_(std::move(copies)), interval_(interval) {}

Background::Status Background::status() {
  const std::scoped_lock lock(mutex_);
  const bool is_early = written_at_ && std::chrono::floor<std::chrono::milliseconds>(
                                           Clock::now() - *written_at_) < interval_;
  return {is_busy_ ? standing_ : folder_.standing(), is_busy_, is_early,
          outcome_.code == ErrorCode::bad_checkpoint, was_cut_};
}

void Background::note_restored() {
  const std::scoped_lock lock(mutex_);
  written_at_ = Clock::now();
}

void Background::begin(const Label& last, std::uint64_t nonce, bool outlives_views) {
  await();
  write_ = std::make_unique<Write>(
      Write{last.nonce, Clock::now(), outlives_views, copies_->parts_of(last), {last}});
  write_->draft.label.nonce = nonce;
}

void Background::start(const Group& group, const Plan& plan, bool was_cut) {
  begin(plan.label, plan.label.nonce, was_cut);
  launch(group, {{}, plan.share.parts, plan.share.checked});
}

/// A member that has restored a part writes it, so they share the work as in a save.
void Background::start_after_restore(Group& group, const Label& last,
                                     std::span<const PartId> restored) {
  const unsigned was_cut = status().was_cut ? 1 : 0;
  const std::uint64_t nonce = group.leaders(new_nonce());
  begin(last, nonce, group.reduce(std::vector{was_cut}, Reduce::max).front() != 0);
  const auto prefers = [&](PartId part) { return std::ranges::binary_search(restored, part); };
  if (std::optional<Share> share = deal(group, prefers)) launch(group, std::move(*share));
}

bool Background::take_up(Group& group) {
  const auto is_stuck = [](const Chore& chore) { return chore.is_stuck_for(longest_call); };
  if (write_ && std::ranges::any_of(write_->draft.chores, is_stuck)) write_.reset();
  struct Offer {
    Label label{};
    std::uint64_t nonce_in_memory = 0;
    Draft::Stage stage = Draft::Stage::unclaimed;
  };
  const Offer offer =
      group.leaders(write_ && write_->draft.is_sealed_here
                        ? Offer{write_->draft.label, write_->nonce_in_memory, write_->draft.stage}
                        : Offer{});
  if (offer.stage == Draft::Stage::unclaimed) {
    write_.reset();
    return false;
  }
  if (!write_ || write_->draft.label.nonce != offer.label.nonce)
    write_ = std::make_unique<Write>(Write{offer.nonce_in_memory});
  write_->kept.merge(copies_->parts_of({.nonce = offer.nonce_in_memory}));
  Draft& draft = write_->draft;
  draft.label = offer.label;
  draft.stage = offer.stage;
  draft.is_taken_up = true;
  std::optional<Share> share = Share{};
  if (offer.stage == Draft::Stage::claimed)
    share = deal(group, [&](PartId part) { return draft.begun.contains(part); });
  share ? launch(group, std::move(*share)) : write_.reset();
  return share.has_value();
}

std::optional<Share> Background::deal(Group& group,
                                      const std::function<bool(PartId)>& prefers) const {
  constexpr Seat nobody = UINT32_MAX;
  const auto members = static_cast<Seat>(group.view().members().size());
  std::vector<Seat> writers(write_->draft.label.parts, nobody);
  for (const auto& [part, each] : write_->kept)
    writers[part] = group.seat() + (prefers(part) ? 0 : members);
  writers = group.reduce(std::move(writers), Reduce::min);
  Share share;
  for (PartId part = 0; part < writers.size(); ++part) {
    if (writers[part] == nobody) return std::nullopt;
    const Seat writer = writers[part] % members;
    if (writer == group.seat()) share.parts.push_back(part);
    if (group.hosts().partner_of(writer) == group.seat()) share.checked.push_back(part);
  }
  return share;
}

void Background::launch(const Group& group, Share share) {
  *is_called_off_ = false;
  auto task = [this, group = group.aside(Group::Lane::folder), share = std::move(share)]() mutable {
    const std::uint64_t step = write_->draft.label.step;
    const bool is_taken_up = write_->draft.is_taken_up;
    const Error error = error_of([&] { work(group, std::move(share)); });
    const bool is_cut = write_ && !is_agreed(error.code);
    if (!is_cut || !write_->outlives_views || *is_called_off_) write_.reset();
    const bool all_know =
        is_agreed(error.code) || calls_for_next_view(error.code) || error.code == ErrorCode::closed;
    if (error && !all_know) group.view().channel(Group::collectives_channel).revoke(error.message);
    if (is_agreed(error.code) && !*is_called_off_ && group.leads()) {
      detail::log_warning(node_, fmt::format("the checkpoint of step {} is in memory only: {}",
                                             step, error.message));
    }
    const std::scoped_lock lock(mutex_);
    outcome_ = error;
    was_cut_ = is_cut || is_taken_up;
    is_busy_ = false;
    has_ended_.notify_all();
  };
  const std::scoped_lock lock(mutex_);
  standing_ = folder_.standing();
  thread_.run_at({}, std::move(task));
  is_busy_ = true;
}

void Background::work(Group& group, Share share) {
  KeptParts own;
  for (const PartId part : share.parts) own[part] = write_->kept.at(part);
  if (!write_->outlives_views) write_->kept = own;
  const std::vector<BlockPlace> places = places_in(own);
  for (const auto& [part, each, block] : places)
    share.blocks.push_back({part, each->entries[block].key, each->bytes_of(block)});
  // A file gets a checksum of whatever is written, so damage must be found before it is published.
  const auto check_blocks = [&] {
    require_sound(places, ErrorCode::try_again, [&] { group.waiter().require_view(); });
  };
  folder_.write(group, write_->draft, std::move(share), check_blocks, is_called_off_);
  copies_->note_in_folder(write_->nonce_in_memory);
  {
    const std::scoped_lock lock(mutex_);
    written_at_ = write_->began;
  }
  write_.reset();
  own.clear();
  folder_.remove_previous(group);
}

Error Background::await() {
  std::unique_lock lock(mutex_);
  has_ended_.wait(lock, [this] { return !is_busy_; });
  return outcome_;
}

bool Background::await_for(Clock::duration limit) {
  std::unique_lock lock(mutex_);
  return has_ended_.wait_for(lock, limit, [this] { return !is_busy_; });
}

void Background::stop() {
  call_off();
  await();
  write_.reset();
}

}  // namespace landfall::checkpoint
