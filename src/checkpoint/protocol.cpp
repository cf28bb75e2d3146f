#include "checkpoint/protocol.hpp"

#include <algorithm>

#include "checkpoint/failure.hpp"
#include "checkpoint/inventory.hpp"
#include "checkpoint/own_output.hpp"
#include "membership/removing_commit.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

// A commit's note is that of a save, or this and an entry.
constexpr std::string_view removing_note = "LFCKPT2 removing ";
using membership::removing_commit;

/// What follows `two_levels_note`.
struct TwoLevels {
  Label label;
  Standing standing;
};
static_assert(sizeof(TwoLevels) == 64, "a new layout needs a new note");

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

/// Sorts the blocks by part, and gives each its `bytes`. Returns what is wrong with them.
Error prepare(std::vector<SavedBlock>& blocks) {
  if (!std::ranges::is_sorted(blocks, {}, &SavedBlock::part))
    std::ranges::stable_sort(blocks, {}, &SavedBlock::part);
  for (SavedBlock& block : blocks) {
    const std::span given = block.bytes.bytes();
    const std::span pinned = block.pinned.as<std::byte>();
    if (given.empty()) {
      block.bytes = pinned;
    } else if (block.pinned && (given.data() != pinned.data() || given.size() != pinned.size())) {
      return {ErrorCode::invalid_argument,
              "a block to save has both `bytes` and other `pinned` ones"};
    }
    if (block.bytes.bytes().data() == nullptr && !block.bytes.bytes().empty())
      return {ErrorCode::invalid_argument, "a block to save is a null pointer"};
  }
  return {};
}

}  // namespace

Protocol::Protocol(const Channel& node, const Waiter& waiter, const CheckpointOptions& options)
    : node_(node),
      waiter_(waiter),
      options_hash_(crc64(std::as_bytes(std::span(options.subject)),
                          options.folder.empty() ? 1 : 2ULL * options.folder_every.count())),
      handover_(Handover::of(node)),
      copies_(handover_->copies()) {
  const auto every = options.folder_every;
  if (every.count() < 0 || (every.count() > 0 && options.folder.empty()))
    fail(ErrorCode::invalid_argument, "`folder_every` needs a `folder`, and cannot be negative");
  if (!options.folder.empty()) folder_.emplace(node, waiter, options);
  if (every.count() > 0) background_.emplace(node, *folder_, copies_, every);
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
    if (background_) background_->await();  // The view has ended, and so must its thread's wait.
    has_looked_for_a_write_ = false;
    advance_.stop();
    if (uses_memory()) handover_->serve(view);
    group_.emplace(view, waiter_);
    if (uses_memory()) handover_->enter(*group_);
  }
  if (stage_ == Stage::outside) enter(view);
  if (stage_ == Stage::removing) conclude();
  if (stage_ == Stage::finished) return {.state = Restored::State::finished};
  repeat_failed_commit();

  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  std::vector<RestoredBlock> blocks;
  const Error error = error_of([&] { blocks = read_from_either_level(parts); });
  if (is_last_lost_) parts_.note_asked(parts);
  throw_if(error);
  is_last_settled_ = true;
  std::ranges::set_union(parts, std::exchange(restored_, {}), std::back_inserter(restored_));
  parts_.note_restored(*group_, last_, parts);
  if (last_.sequence == 0) return {};
  if (background_ && !is_last_in_folder_ && !std::exchange(has_looked_for_a_write_, true))
    make_up_for_a_write();
  return {.state = Restored::State::saved,
          .step = last_.step,
          .blocks = std::move(blocks),
          .has_fallen_back = static_cast<bool>(loss_in_memory_)};
}

std::vector<RestoredBlock> Protocol::read_from_either_level(const std::vector<PartId>& parts) {
  if (!is_last_in_folder_) {
    try {
      return read_sound_copies(parts);
    } catch (const Exception& error) {
      if (error.code() != ErrorCode::bad_checkpoint) throw;
      // Files can be put back, but copies in memory cannot.
      is_last_lost_ = !folder_;
      if (is_last_lost_) throw;
      // The program must not come to mix the parts of two steps, so it begins anew.
      if (is_last_settled_) fail(ErrorCode::revoked, "{}", error.what());
      loss_in_memory_ = {error.code(), error.what()};
      is_last_in_folder_ = true;
    }
  }
  if (background_) background_->stop();
  const bool is_news = !is_last_settled_;
  std::vector<RestoredBlock> blocks = locate_and_read(parts);
  if (loss_in_memory_ && last_.sequence == 0) {
    is_last_lost_ = true;
    fail(ErrorCode::bad_checkpoint, "{}, and none had reached the folder", loss_in_memory_.message);
  }
  if (is_news && background_ && last_.sequence > 0) background_->note_restored();
  if (is_news && loss_in_memory_ && group_->leads()) {
    detail::log_warning(node_, fmt::format("{}, so the work goes on from step {} in the folder",
                                           loss_in_memory_.message, last_.step));
  }
  return blocks;
}

void Protocol::enter(const View& view) {
  written_.reset();
  found_.reset();
  restored_.clear();
  parts_.begin_view();
  last_ = {};
  is_last_settled_ = false;
  loss_in_memory_ = {};
  Standing standing;
  const std::optional<Commit>& committed =
      view.committed() ? view.committed() : OwnNode(node_).core().earlier.last_commit;
  const bool has_only_found = committed && committed->number == 0 && folder_;
  const bool is_removing = committed && committed->number == removing_commit;
  const std::uint64_t leaders_hash = group_->leaders(options_hash_);
  group_->together([&] {
    if (leaders_hash != options_hash_) {
      fail(ErrorCode::invalid_argument,
           "its checkpoints differ from rank {}'s in their subject, or in having a folder, or in "
           "its interval",
           group_->rank_at(0));
    }
    if (is_removing) {
      final_base_ = value_in<Entry>(committed->note, removing_note);
    } else if (has_only_found) {
      standing = value_in<Standing>(committed->note, found_note);
    } else if (committed && background_) {
      const auto logged = value_in<TwoLevels>(committed->note, two_levels_note);
      last_ = logged.label;
      standing = logged.standing;
    } else if (committed) {
      last_ = value_in<Label>(committed->note, saved_note);
    }
  });
  is_in_the_log_ = committed.has_value();
  logged_sequence_ = committed && !is_removing ? committed->number : 0;
  is_last_in_folder_ = folder_ && (!background_ || last_.sequence == 0);
  if (has_only_found) folder_->take_up_before_a_save(*group_, standing);
  if (last_.sequence > 0 && background_) folder_->take_up(*group_, standing);
  if (last_.sequence > 0 && is_last_in_folder_) folder_->note_saved(last_);
  if (!is_last_in_folder_) parts_.note_found(last_);
  stage_ = is_removing ? Stage::removing : Stage::open;
  copies_->keep_only(last_);
}

void Protocol::locate() {
  last_ = folder_->locate(*group_);
  parts_.note_found(last_);
  // A keeper that is down need not hold up the work, since the first save asks again.
  std::ignore = log_what_was_found();
}

/// Otherwise a run that loses all its processes before its first save has counted could go back to
/// the beginning, or take a folder that has refused it.
Error Protocol::log_what_was_found() {
  if (is_in_the_log_) return {};
  if (!found_) found_ = folder_->standing();
  return commit({0, note_of(found_note, *found_)});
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
  group_->together([&] { copies_->drop_damaged(last_, [this] { waiter_.require_view(); }); });
  return read(parts);
}

std::vector<RestoredBlock> Protocol::read(const std::vector<PartId>& parts) {
  if (last_.sequence == 0) return {};
  const auto check = [this] { waiter_.require_view(); };
  if (!is_last_in_folder_) {
    group_->together([&] { copies_->unpack(last_, check); });
    std::vector<PartId> wanted;
    std::ranges::set_union(parts, restored_, std::back_inserter(wanted));
    // Spare copies may be the only ones with members that stay.
    const detail::Notices& notices = OwnNode(node_).core().views.notices;
    const bool do_all_stay = notices.unheld(group_->view().number()).leaving.empty();
    pairs_ = spread(
        *group_, *copies_,
        {.label = last_, .wanted = wanted, .drops_the_rest = do_all_stay, .last_step = [this] {
           handover_->pass_on_if_leaving(last_);
         }});
    handover_->note_keepers(pairs_);
  }
  std::vector<RestoredBlock> blocks;
  group_->together([&] {
    if (const auto beyond = std::ranges::lower_bound(parts, last_.parts); beyond != parts.end()) {
      fail(ErrorCode::invalid_argument, "there is no part {} in a checkpoint of {}", *beyond,
           last_.parts);
    }
    if (is_last_in_folder_) {
      blocks = folder_->read(last_, parts);
      return;
    }
    KeptParts kept = copies_->parts_of(last_);
    std::erase_if(kept,
                  [&](const auto& each) { return !std::ranges::binary_search(parts, each.first); });
    require_sound(places_in(kept), ErrorCode::bad_checkpoint, check);
    for (const PartId part : parts)
      std::ranges::move(kept.at(part)->restored_as(part), std::back_inserter(blocks));
  });
  return blocks;
}

/// A program that has never seen a part cannot have meant to give it up.
void Protocol::require_empty(std::vector<PartId> dropped) {
  if (dropped.empty() || is_last_lost_) return;
  group_->together([&] {
    if (!is_last_in_folder_) {
      std::erase_if(dropped, [this](PartId part) {
        return copies_->size_of({last_.nonce, part}) <= KeptPart({}).packed_size();
      });
    } else {
      const std::size_t members = group_->view().members().size();
      std::erase_if(dropped, [&](PartId part) { return part % members != group_->seat(); });
      if (!dropped.empty()) dropped = folder_->with_blocks(last_, dropped);
    }
    if (dropped.empty()) return;
    fail(ErrorCode::invalid_argument,
         "the checkpoint of step {} has {} parts, and no member has restored part {}, which would "
         "be lost: deal out as many parts as were saved",
         last_.step, last_.parts, dropped.front());
  });
}

void Protocol::save(Save save) {
  require_restored();
  if (stage_ != Stage::open)
    fail(ErrorCode::invalid_argument, "`save` must come after `restore` and before `finish`");
  Outlook outlook;
  Error error = error_of([&] {
    // Until it is known which of the two counts, neither may be dropped to make room for a third.
    repeat_failed_commit();
    outlook = uses_memory() ? save_in_memory(save) : save_in_folder(save);
  });
  // The program need not wait for the cause to pass, since its next save makes up for this one.
  if (error.code == ErrorCode::try_again || error.code == ErrorCode::no_keeper)
    error.code = ErrorCode::save_skipped;
  throw_if(error);
  if (outlook.is_change_due) make_way(outlook);
}

/// Any member's notice counts, whoever has yet to hear. It comes before the commit, with which all
/// then get the plan.
Protocol::Outlook Protocol::agree_on_outlook() {
  const View& view = group_->view();
  const detail::Notices& notices = OwnNode(node_).core().views.notices;
  const Notice own = notices.unheld(view.number());
  const std::vector any =
      group_->reduce(std::vector{own ? 1U : 0U, notices.may_job_end() ? 1U : 0U}, Reduce::max);
  Outlook all{.may_job_end = any[1] != 0};
  if (any[0] == 0) return all;
  std::vector<Rank> leaving = group_->unite(own.leaving);
  // Members that have heard of different plans may name all between them.
  if (leaving.size() == view.members().size() && leaving.size() > 1) return all;
  all.is_change_due = true;
  all.leaving = std::move(leaving);
  return all;
}

/// The commit is repeated with the notice, now that the save has nothing more to do. The view ends
/// whatever the keeper says, so that all members agree, and none begins work that would be lost.
void Protocol::make_way(const Outlook& outlook) {
  const wire::Commit commit{.view = group_->view().number(),
                            .number = last_commit_.number,
                            .note = last_commit_.note,
                            .leaving = wire::RankSet(outlook.leaving),
                            .skips_the_folder = outlook.has_skipped_the_folder};
  std::ignore = error_of([&] {
    waiter_.await([&](Callback done) {
      OwnNode(node_).core().views.commit(
          commit, detail::begin_work(group_->view().channel(), std::move(done), false));
    });
  });
  fail(ErrorCode::revoked, "step {} is saved, and the job now changes as planned", last_.step);
}

Plan Protocol::agree_on_plan(Save& save) {
  own_lines_.await(board_, node_, waiter_);
  Label last = last_;
  last.sequence = std::max(last.sequence, logged_sequence_);
  Plan plan = parts_.plan(*group_, last, save.step, std::move(save.blocks));
  // Only now is it sure that no member has committed a save which failed here.
  copies_->keep_only(last_);
  require_empty(std::move(plan.dropped));
  return plan;
}

Protocol::Outlook Protocol::save_in_folder(Save& save) {
  const Error fault = prepare(save.blocks);
  Plan plan = agree_on_plan(save);
  group_->together([&] { throw_if(fault); });
  throw_if(log_what_was_found());
  parts_.note_planned(*group_, plan);
  is_last_settled_ = false;
  // The disk's thread may be left behind, and must not keep the program's pins then.
  std::vector<Pinned> pins;
  for (SavedBlock& block : plan.share.blocks) {
    if (block.pinned) pins.push_back(std::move(block.pinned));
  }
  Draft draft{plan.label};
  folder_->write(*group_, draft, std::move(plan.share), save.release);
  adopt(draft.label);
  Outlook outlook = agree_on_outlook();
  throw_if(commit({last_.sequence, note_of(saved_note, last_)}));
  folder_->remove_previous(*group_);
  return outlook;
}

Protocol::Outlook Protocol::save_in_memory(Save& save) {
  // The copy comes before the members meet, so that none holds its blocks for a slower one.
  Captured captured;
  KeptParts& kept = captured.parts;
  Error fault = prepare(save.blocks);
  if (save.to_folder && !folder_)
    fault = {ErrorCode::invalid_argument, "a save `to_folder` needs the option `folder`"};
  if (!fault) {
    fault = error_of([&] {
      captured = capture(save.blocks, copies_->parts_of(last_), [this] { waiter_.require_view(); });
    });
  }
  save.release();

  Plan plan = agree_on_plan(save);
  plan.share.blocks = {};
  Background::Status status;
  if (background_)
    status = group_->reduce(std::vector{background_->status()}, &Background::Status::merge).front();
  const bool leader_waits = background_ && group_->leaders(save.to_folder ? 1 : 0) != 0;
  group_->together([&] {
    throw_if(fault);
    if (save.to_folder != leader_waits)
      fail(ErrorCode::invalid_argument, "its save differs from rank {}'s in `to_folder`",
           group_->rank_at(0));
    for (const PartId part : plan.share.parts) {
      if (!kept.contains(part)) kept[part] = std::make_shared<KeptPart>(std::vector<BlockEntry>());
    }
  });
  parts_.note_planned(*group_, plan);
  Outlook outlook = agree_on_outlook();
  // An only member that leaves has nobody to give its copy to, and ends the job.
  const bool is_alone = group_->view().members().size() == 1;
  keep_on_two_hosts(plan.label, captured, is_alone ? std::vector<Rank>() : outlook.leaving);
  written_ = {plan.label, background_
                              ? note_of(two_levels_note, TwoLevels{plan.label, status.standing})
                              : note_of(saved_note, plan.label)};
  commit_written();
  if (!outlook.is_change_due) advance_.offer(*group_, last_, captured.unchanged_over_changed);
  if (!background_) return outlook;

  has_looked_for_a_write_ = true;
  outlook.has_skipped_the_folder = true;
  // A run that has lost its folder must hear of it, so its saves wait for the folder's answer.
  const bool insists = save.to_folder || status.is_refused;
  if (!insists && !outlook.may_job_end) {
    owes_a_write_ = !status.is_early && outlook.is_change_due;
    if (!status.is_busy && !status.is_early && !outlook.is_change_due)
      background_->start(*group_, plan, status.was_cut);
    return outlook;
  }
  owes_a_write_ = false;
  const std::optional<Error> outcome = write_and_wait(plan, insists, status.was_cut);
  if (!outcome) return outlook;
  // Ranks that come can only help, so they need not wait for a folder that fails.
  const bool only_grows = outlook.is_change_due && outlook.leaving.empty();
  if (outcome->code == ErrorCode::try_again && only_grows && !insists) return outlook;
  throw_if(*outcome);
  log_standing();
  outlook.has_skipped_the_folder = false;
  return outlook;
}

/// Otherwise a job whose members change often would never write its folder.
void Protocol::make_up_for_a_write() {
  const unsigned owes = std::exchange(owes_a_write_, false) ? 1 : 0;
  if (background_->take_up(*group_)) return;
  if (group_->reduce(std::vector{owes}, Reduce::max).front() != 0)
    background_->start_after_restore(*group_, last_, restored_);
}

/// Gives nothing if the job has become sure to go on first. The write then goes on by itself.
std::optional<Error> Protocol::write_and_wait(const Plan& plan, bool insists, bool was_cut) {
  background_->call_off();
  if (!await_background(insists)) return std::nullopt;
  background_->start(*group_, plan, was_cut);
  if (!await_background(insists)) return std::nullopt;
  return background_->await();
}

/// No member returns before all are idle. It might leave, and fail the others' last step.
bool Protocol::await_background(bool insists) {
  constexpr std::chrono::milliseconds between_looks{250};
  const detail::Notices& notices = OwnNode(node_).core().views.notices;
  for (;;) {
    const bool is_busy = !background_->await_for(between_looks);
    const std::vector any = group_->reduce(
        std::vector{is_busy ? 1U : 0U, insists || notices.may_job_end() ? 1U : 0U}, Reduce::max);
    if (any[0] == 0 || any[1] == 0) return any[0] == 0;
  }
}

/// The program is about to hear that its save is in the folder, so no resume may take an older one.
void Protocol::log_standing() {
  logged_sequence_ = last_commit_.number + 1;
  throw_if(
      commit({logged_sequence_, note_of(two_levels_note, TwoLevels{last_, folder_->standing()})}));
}

void Protocol::keep_on_two_hosts(const Label& label, const Captured& captured,
                                 std::span<const Rank> leaving) try {
  copies_->add(label, captured.parts);
  const auto check_pins = [&] { captured.check_old_pins([this] { waiter_.require_view(); }); };
  const auto pass_on = [&] {
    if (handover_->pass_on_if_leaving(label)) return;
    fail(ErrorCode::try_again,
         "it is leaving, and those that stay have no room for its copies or are out of reach");
  };
  pairs_ = spread(*group_, *copies_,
                  {.label = label,
                   .last = last_,
                   .leaving = leaving,
                   .meanwhile = check_pins,
                   .last_step = pass_on});
  handover_->note_keepers(pairs_);
} catch (const Exception& error) {
  // No member commits after this, and the next save's copy needs the room.
  if (is_agreed(error.code())) copies_->keep_only(last_);
  if (error.code() != ErrorCode::bad_checkpoint) throw;
  fail(ErrorCode::try_again, "{}, as when a pinned block changes", error.what());
}

void Protocol::repeat_failed_commit() {
  if (!written_) return;
  group_->together([] {});  // A commit would wait for the keeper even if a member is lost.
  commit_written();
}

void Protocol::commit_written() {
  const Written written = written_.value();
  throw_if(commit({written.label.sequence, written.note}));
  written_.reset();
  adopt(written.label);
  copies_->keep_only(last_);
}

void Protocol::adopt(const Label& saved) {
  last_ = saved;
  restored_.clear();
  is_last_settled_ = true;
  is_last_in_folder_ = !uses_memory();
  loss_in_memory_ = {};
  is_last_lost_ = false;
  restore_failure_ = {};
  parts_.note_saved();
}

void Protocol::finish() {
  if (stage_ == Stage::finished) return;
  require_restored();
  if (stage_ == Stage::outside)
    fail(ErrorCode::invalid_argument, "`finish` must come after `restore`");
  // Until a member has called, its results may not be safe.
  group_->together([this] {
    write_own_output();
    if (folder_) pass_the_gate(board_, node_, waiter_);
  });
  if (background_) background_->stop();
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
  if (background_) background_->stop();
  if (folder_) folder_->remove_all(*group_, final_base_);
  commit_patiently({final_commit});
  stage_ = Stage::finished;
  handover_->finish();
}

/// All members commit, so that each has the entry in its copy of the log before any drops the last
/// checkpoint. A keeper that is down costs this checkpoint, and the view goes on.
Error Protocol::commit(const Commit& commit) {
  last_commit_ = commit;
  Error outcome = group_->agree_on([&] {
    const Error error = error_of([&] {
      waiter_.await([&](Callback done) { group_->view().commit(commit, std::move(done)); });
    });
    if (!error) return;
    const bool ends_view = error.code == ErrorCode::revoked || error.code == ErrorCode::replaced ||
                           error.code == ErrorCode::closed;
    const bool is_misuse = error.code == ErrorCode::invalid_argument;
    throw Exception(ends_view || is_misuse ? error.code : ErrorCode::no_keeper, error.message);
  });
  is_in_the_log_ = is_in_the_log_ || !outcome;
  return outcome;
}

/// A program has no later call with which to make up for a `finish` that has failed.
void Protocol::commit_patiently(const Commit& commit) {
  constexpr int most_tries = 6;  // Each waits for the keeper for `peer_timeout`.
  for (int tries = 1; const Error error = this->commit(commit); ++tries) {
    if (tries == most_tries) throw_if(error);
  }
}

}  // namespace landfall::checkpoint
