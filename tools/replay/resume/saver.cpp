#include "replay/resume/saver.hpp"

namespace landfall::replay {

void Saver::run(const Remainder& rest, const Images& images, std::uint64_t digest,
                std::chrono::duration<double> interval,
                const std::function<void(Position, const Error&)>& on_save) {
  Runner& runner = attempt_.runner();
  const auto& crossings = *runner.with_cuts([](const Cuts& cuts) { return &cuts.crossings(); });
  next_incoming_ = rest.part.tasks.size();
  for (Clock::time_point last_save = Clock::now();
       runner.with_cuts(std::mem_fn(&Cuts::any_left));) {
    attempt_.wait_until([&] { return runner.with_cuts(std::mem_fn(&Cuts::has_reached_next)); });
    const Cuts::Offer offer = runner.with_cuts(std::mem_fn(&Cuts::offer));
    votes_ = {offer.furthest, offer.can_save,
              Clock::now() - last_save < interval && !view_.notice()};
    view_.collectives().allreduce(votes_, Reduce::min, expect(error_));
    await();

    const Position cut = votes_[furthest];
    if (votes_[can_save] != 0 && votes_[is_early] == 0) {
      runner.hurry_to(cut);
      attempt_.wait_until([&] {
        return runner.with_cuts([cut](const Cuts& cuts) { return cuts.has_completed(cut); });
      });
      digests_[0] =
          digest + runner.with_cuts([cut](const Cuts& cuts) { return cuts.digest_before(cut); });
      std::vector<SavedBlock> blocks;
      blocks.reserve(images.of_part.size() + crossing_.size() + 1);
      for (const auto& [part, image] : images.of_part)
        blocks.push_back({image, digest_key, std::span(&digests_.at(blocks.empty() ? 0 : 1), 1)});
      if (attempt_.team().leads()) blocks.push_back({images.index_image, 0, images.index});
      advance_to(cut, rest, crossings);
      for (const BlockIndex block : crossing_) {
        blocks.push_back({images.of_part.at(rest.origins[block]), rest.part.blocks[block].position,
                          runner.bytes_of(block), runner.pin(block)});
      }
      on_save(cut, save(cut, std::move(blocks)));
      last_save = Clock::now();
    } else {
      runner.pass_cut(cut);
    }
  }
}

Error Saver::save(Position cut, std::vector<SavedBlock> blocks) {
  checkpoints_.save(cut, std::move(blocks), expect(error_), {.released = expect(release_error_)});
  attempt_.wait_until([this] { return awaited_ < 2; });
  attempt_.runner().pass_cut(cut);
  return await();
}

Callback Saver::expect(Error& outcome) {
  ++awaited_;
  return [this, &outcome, &scheduler = scheduler_](Completion done) {
    outcome = std::move(done.error);
    --awaited_;
    scheduler.alert();
  };
}

/// Throws any error but `save_skipped`, which costs only that checkpoint.
Error Saver::await() {
  attempt_.wait_until([this] { return awaited_ == 0; });
  if (error_ && error_.code != ErrorCode::save_skipped)
    throw Exception(error_.code, error_.message);
  return error_;
}

void Saver::advance_to(Position cut, const Remainder& rest,
                       const std::vector<Crossing>& crossings) {
  const auto take = [&](BlockIndex& next, std::size_t end) {
    for (; next < end && crossings[next].from < cut; ++next) {
      if (crossings[next].crosses(cut)) crossing_.push_back(next);
    }
  };
  std::erase_if(crossing_, [&](BlockIndex block) { return !crossings[block].crosses(cut); });
  take(next_own_, rest.part.tasks.size());
  take(next_incoming_, rest.part.blocks.size());
}

}  // namespace landfall::replay
