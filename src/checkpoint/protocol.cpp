#include "checkpoint/protocol.hpp"

#include <algorithm>

#include "checkpoint/failure.hpp"
#include "checkpoint/inventory.hpp"

namespace landfall::checkpoint {
namespace {

// A commit's note is `saved_note` and a label, or this and an entry.
constexpr std::string_view removing_note = "LFCKPT2 removing ";
/// Says that the work is done, and that the folder has yet to be cleared.
constexpr std::uint64_t removing_commit = final_commit - 1;

std::string note_of(std::string_view words, const auto& value) {
  return std::string(words).append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Value>
Value value_in(std::string_view note, std::string_view words) {
  if (!note.starts_with(words) || note.size() != words.size() + sizeof(Value)) {
    fail(ErrorCode::invalid_argument,
         "the job's last commit is not a checkpoint: the program must not call View::commit too");
  }
  return wire::load<Value>(std::as_bytes(std::span(note.substr(words.size()))));
}

}  // namespace

Protocol::Protocol(const Channel& node, const Waiter& waiter, const CheckpointOptions& options,
                   std::uint32_t run)
    : waiter_(waiter),
      options_hash_(crc64(std::as_bytes(std::span(options.subject)), options.folder.empty())),
      handover_(Handover::of(node)),
      copies_(handover_->copies()) {
  if (!options.folder.empty()) folder_.emplace(node, waiter, options, run);
}

Restored Protocol::restore(const View& view, const std::vector<PartId>& parts) {
  Restored restored;
  is_last_lost_ = false;
  const Error error = error_of([&] { restored = try_to_restore(view, parts); });
  if (error && error.code != ErrorCode::invalid_argument) parts_.note_unreadable(parts);
  if (error || restored.state != Restored::State::saved || !parts_.has_unreadable())
    restore_failure_ = error;
  throw_if(error);
  return restored;
}

/// A run never saves over what it could not read, nor deletes it.
void Protocol::require_restored() const {
  if (restore_failure_ && !is_last_lost_) {
    fail(restore_failure_.code,
         "nothing is saved or removed until `restore` has succeeded for the same parts: {}",
         restore_failure_.message);
  }
}

Restored Protocol::try_to_restore(const View& view, std::vector<PartId> parts) {
  if (view.committed() && view.committed()->number == final_commit) stage_ = Stage::finished;
  if (stage_ != Stage::finished && (!group_ || group_->view().number() != view.number())) {
    stage_ = Stage::outside;
    has_served_ = true;
    if (!folder_) handover_->serve(view);
    group_.emplace(view, waiter_);
    if (!folder_) handover_->enter(*group_);
  }
  if (stage_ == Stage::outside) enter(view);
  if (stage_ == Stage::removing) conclude();
  if (stage_ == Stage::finished) return {.state = Restored::State::finished};
  repeat_failed_commit();

  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  std::vector<RestoredBlock> blocks;
  const Error error =
      error_of([&] { blocks = folder_ ? locate_and_read(parts) : read_sound_copies(parts); });
  // Files can be put back, but copies in memory cannot.
  is_last_lost_ = !folder_ && error.code == ErrorCode::bad_checkpoint;
  if (is_last_lost_) parts_.note_asked(parts);
  throw_if(error);
  is_last_settled_ = true;
  parts_.note_restored(*group_, last_, parts);
  if (last_.sequence == 0) return {};
  return {.state = Restored::State::saved, .step = last_.step, .blocks = std::move(blocks)};
}

void Protocol::enter(const View& view) {
  written_.reset();
  parts_.begin_view();
  last_ = {};
  is_last_settled_ = false;
  const std::optional<Commit>& committed = view.committed();
  const bool is_removing = committed && committed->number == removing_commit;
  const std::uint64_t leaders_hash = group_->leaders(options_hash_);
  group_->together([&] {
    if (leaders_hash != options_hash_) {
      fail(ErrorCode::invalid_argument,
           "its checkpoints differ from rank {}'s in their subject, or in having a folder",
           group_->rank_at(0));
    }
    if (is_removing) {
      final_base_ = value_in<Entry>(committed->note, removing_note);
    } else if (committed) {
      last_ = value_in<Label>(committed->note, saved_note);
    }
  });
  stage_ = is_removing ? Stage::removing : Stage::open;
  if (folder_ && last_.sequence > 0) folder_->note_saved(last_);
  if (!folder_) parts_.note_found(last_);
  copies_->keep_only(last_);
}

void Protocol::locate() {
  last_ = folder_->locate(*group_);
  parts_.note_found(last_);
}

/// Another run that is saving may remove a checkpoint while this one reads it.
std::vector<RestoredBlock> Protocol::locate_and_read(const std::vector<PartId>& parts) {
  if (is_last_settled_) return read(parts);
  constexpr int most_tries = 100;
  locate();
  for (int tries = 1;; ++tries) {
    try {
      return read(parts);
    } catch (const Exception& error) {
      const bool may_be_gone =
          error.code() == ErrorCode::bad_checkpoint || error.code() == ErrorCode::try_again;
      if (!may_be_gone || tries == most_tries) throw;
      const Label tried = last_;
      locate();
      if (last_ == tried) throw;
    }
  }
}

/// A stray write may have damaged one copy of a part, which proves nothing about the other.
std::vector<RestoredBlock> Protocol::read_sound_copies(const std::vector<PartId>& parts) {
  try {
    return read(parts);
  } catch (const Exception& error) {
    if (error.code() != ErrorCode::bad_checkpoint) throw;
  }
  group_->together([&] { copies_->drop_damaged(last_); });
  return read(parts);
}

std::vector<RestoredBlock> Protocol::read(const std::vector<PartId>& parts) {
  if (last_.sequence == 0) return {};
  if (!folder_)
    copies_->spread(*group_, last_, parts, [this] { handover_->pass_on_if_leaving(last_); });
  std::vector<RestoredBlock> blocks;
  group_->together([&] {
    if (const auto beyond = std::ranges::lower_bound(parts, last_.parts); beyond != parts.end()) {
      fail(ErrorCode::invalid_argument, "there is no part {} in a checkpoint of {}", *beyond,
           last_.parts);
    }
    if (folder_) {
      blocks = folder_->read(last_, parts);
      return;
    }
    for (const PartId part : parts) {
      waiter_.require_view();
      const std::string source = fmt::format("the copy of part {}", part);
      std::ranges::move(read_part(copies_->find({last_.nonce, part}), last_, part, source),
                        std::back_inserter(blocks));
    }
  });
  return blocks;
}

/// A program that has never seen a part cannot have meant to give it up.
void Protocol::require_empty(std::vector<PartId> dropped) {
  if (dropped.empty() || is_last_lost_) return;
  group_->together([&] {
    if (!folder_) {
      std::erase_if(dropped, [this](PartId part) {
        return copies_->find({last_.nonce, part}).size() <= empty_image_bytes;
      });
    } else {
      dropped = group_->leads() ? folder_->with_blocks(last_, dropped) : std::vector<PartId>();
    }
    if (dropped.empty()) return;
    fail(ErrorCode::invalid_argument,
         "the checkpoint of step {} has {} parts, and no member has restored part {}, which would "
         "be lost: deal out as many parts as were saved",
         last_.step, last_.parts, dropped.front());
  });
}

void Protocol::save(std::uint64_t step, std::vector<SavedBlock> blocks) {
  require_restored();
  if (stage_ != Stage::open)
    fail(ErrorCode::invalid_argument, "`save` must come after `restore` and before `finish`");
  Error error = error_of([&] {
    // Until it is known which of the two counts, neither may be dropped to make room for a third.
    repeat_failed_commit();
    Plan plan = parts_.plan(*group_, last_, step, std::move(blocks));
    // Only now is it sure that no member has committed a save which failed here.
    copies_->keep_only(last_);
    require_empty(std::move(plan.dropped));
    parts_.note_planned(*group_, plan);
    folder_ ? save_in_folder(std::move(plan)) : save_in_memory(plan);
  });
  // The program need not wait for the cause to pass, since its next save makes up for this one.
  if (error.code == ErrorCode::try_again || error.code == ErrorCode::no_keeper)
    error.code = ErrorCode::save_skipped;
  throw_if(error);
}

void Protocol::save_in_folder(Plan plan) {
  is_last_settled_ = false;
  adopt(folder_->write(*group_, plan.label, std::move(plan.share)));
  throw_if(commit({last_.sequence, note_of(saved_note, last_)}));
  folder_->remove_previous(*group_);
}

void Protocol::save_in_memory(const Plan& plan) {
  group_->together([&] {
    for (const PartId part : plan.share.parts) {
      copies_->add({plan.label.nonce, part},
                   make_image(plan.label, part, plan.share.blocks_of(part),
                              [this] { waiter_.require_view(); }));
    }
  });
  copies_->spread(*group_, plan.label, {}, [&] {
    if (handover_->pass_on_if_leaving(plan.label)) return;
    fail(ErrorCode::try_again,
         "it is leaving, and those that stay have no room for its copies or are out of reach");
  });
  written_ = plan.label;
  commit_written();
}

void Protocol::repeat_failed_commit() {
  if (!written_) return;
  group_->together([] {});  // A commit would wait for the keeper even if a member is lost.
  commit_written();
}

void Protocol::commit_written() {
  throw_if(commit({written_->sequence, note_of(saved_note, *written_)}));
  adopt(*std::exchange(written_, std::nullopt));
  copies_->keep_only(last_);
}

void Protocol::adopt(const Label& saved) {
  last_ = saved;
  is_last_settled_ = true;
  is_last_lost_ = false;
  restore_failure_ = {};
  parts_.note_saved();
}

void Protocol::finish() {
  if (stage_ == Stage::finished) return;
  require_restored();
  if (stage_ == Stage::outside)
    fail(ErrorCode::invalid_argument, "`finish` must come after `restore`");
  group_->together([] {});  // Until a member has called, its results may not be safe.
  if (stage_ == Stage::open) {
    if (folder_) folder_->require_no_successor(*group_);
    if (!written_) require_empty(parts_.unrestored());
    stage_ = Stage::closing;
    written_.reset();
  }
  if (folder_ && stage_ == Stage::closing) {
    final_base_ = folder_->base();
    commit_patiently({removing_commit, note_of(removing_note, final_base_)});
    stage_ = Stage::removing;
  }
  conclude();
}

/// The final commit comes last, since nothing after it can fail the job or is sure to happen.
void Protocol::conclude() {
  if (folder_) folder_->remove_all(*group_, final_base_);
  commit_patiently({final_commit});
  stage_ = Stage::finished;
  handover_->finish();
}

/// All members commit, so that each has the entry in its copy of the log before any drops the last
/// checkpoint. A keeper that is down costs this checkpoint, and the view goes on.
Error Protocol::commit(const Commit& commit) {
  return group_->agree_on([&] {
    const Error error = error_of([&] {
      waiter_.await([&](Callback done) { group_->view().commit(commit, std::move(done)); });
    });
    if (!error) return;
    const bool ends_view = error.code == ErrorCode::revoked || error.code == ErrorCode::replaced ||
                           error.code == ErrorCode::closed;
    const bool is_misuse = error.code == ErrorCode::invalid_argument;
    throw Exception(ends_view || is_misuse ? error.code : ErrorCode::no_keeper, error.message);
  });
}

/// A program has no later call with which to make up for a `finish` that has failed.
void Protocol::commit_patiently(const Commit& commit) {
  constexpr int most_tries = 6;  // Each waits for the keeper for `peer_timeout`.
  for (int tries = 1; const Error error = this->commit(commit); ++tries) {
    if (tries == most_tries) throw_if(error);
  }
}

}  // namespace landfall::checkpoint
