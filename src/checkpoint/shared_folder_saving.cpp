// The part of `SharedFolder` that writes a checkpoint.
#include "checkpoint/files.hpp"
#include "checkpoint/shared_folder.hpp"
#include "checkpoint/signs.hpp"

namespace landfall::checkpoint {

/// They would take a save's room.
void SharedFolder::remove_outdated(Survey& found) {
  if (found.outdated.empty()) return;
  on_disk([](const Folder& folder, Errand&) { folder.flush(); });
  try_to_remove(std::exchange(found.outdated, {}));
}

void SharedFolder::remove_spent_bars(const Survey& found) {
  std::vector<Entry> spent = found.bars;
  std::erase_if(spent, [&](const Entry& bar) {
    return std::ranges::count(found.drafts, bar.nonce, &Entry::nonce) > 0;
  });
  try_to_remove(spent);
}

void SharedFolder::make_draft(const Group& group, const Label& label) {
  Survey found = survey_as_owner(group);  // A run that has lost the folder changes nothing.
  const auto make = [&] {
    on_disk([label](const Folder& folder, Errand&) { folder.make_draft(label); });
  };
  if (error_of(make)) {
    // What a killed save has left may fill the disk, or the user's quota of files.
    try_to_remove(found.drafts);
    remove_outdated(found);
    make();
  }
  draft_ = Entry::draft_of(label);
  if (!has_flushed_parents_) {
    disk_.run(path_, [path = path_](Errand&) {
      flush_parents(path);
      note_mount_of(path);
    });
  }
  has_flushed_parents_ = true;
}

std::uint64_t SharedFolder::claim(Group& group, const Label& label) {
  Survey found;
  group.by_leader([&] {
    make_draft(group, label);
    // Each saver makes its draft before it looks, so of any two, one sees the other's.
    found = survey_as_owner(group);
    if (found.has_barred(draft_)) fail_as_taken_in_save();
    std::erase(found.drafts, draft_);
  });
  // This also proves that the view outlasted the listing, which so has no later view's draft.
  group.together([&] {
    const bool sees_draft = on_disk([label](const Folder& folder, Errand&) {
      folder.refresh();
      if (folder.has(Entry::draft_of(label))) return true;
      folder.make();  // NFSv3 may still believe that the folder is missing, if it came so soon.
      return folder.has(Entry::draft_of(label));
    });
    if (!sees_draft) fail_as_unseen(group);
  });
  by_leader_with_help(group, [&] {
    if (!found.drafts.empty()) {
      remove_drafts(found, Flush::no);
      found = survey_as_owner(group);  // One of them may have been published first.
    }
    remove_outdated(found);
    remove_spent_bars(found);
  });
  history_ = found.newest.number > 0 ? found.origin.history : run_ | 1;
  lineage_ = found.lineage;
  if (found.newest.number > 0 && !is_own(found, group))
    lineage_.add({.first = found.newest.number + 1, .run = std::uint64_t{run_} + 1});
  previous_ = std::move(found.outdated);
  previous_starts_ = std::move(found.starts);
  if (found.newest.number > 0) previous_.push_back(found.newest);
  const std::uint64_t highest = std::max(found.newest.number, known_.number);
  return group.reduce(std::vector{highest}, Reduce::max).front();
}

void SharedFolder::write(Group& group, Draft& draft, Share share,
                         const std::function<void()>& after_reading,
                         const std::shared_ptr<const std::atomic<bool>>& is_called_off) {
  using enum Draft::Stage;
  Label& label = draft.label;
  most_parts_ = std::max(most_parts_, label.parts);
  has_tried_to_save_ = true;
  interrupted_ = label.nonce;
  const std::vector<PartId> checked = std::move(share.checked);
  const auto await_chores = [&] {
    // One of an earlier view may hang on a mount that has since been replaced.
    for (; !draft.chores.empty(); draft.chores.pop_front())
      disk_.await(draft.chores.front(), draft.is_taken_up ? is_called_off.get() : nullptr);
  };
  const auto take_steps = [&] {
    if (draft.stage == unclaimed) {
      label.sequence = claim(group, label) + 1;
      draft.stage = claimed;
    }
    if (draft.stage == claimed) {
      group.together([&] {
        begin_files(group, draft, std::move(share), is_called_off);
        await_chores();
        after_reading();
      });
      group.together([&] {
        if (checked.empty()) return;
        on_disk([label, checked](const Folder& folder, Errand& errand) {
          folder.require_written(label, checked, errand);
        });
      });
      draft.stage = written;
    }
    group.by_leader([&] {
      begin_publishing(draft);
      await_chores();
    });
  };
  with_a_second_opinion(group, [&] {
    const Error error = error_of(take_steps);
    if (is_agreed(error.code)) {
      draft.stage = unclaimed;
      draft.chores.clear();
      give_up(group, label);
    }
    throw_if(error);
  });
  interrupted_ = 0;
  base_ = Entry::of(label);
  note_saved(label);
  note_whole(label);
}

void SharedFolder::begin_files(const Group& group, Draft& draft, Share share,
                               std::shared_ptr<const std::atomic<bool>> is_called_off) {
  std::erase_if(share.parts, [&](PartId part) { return draft.begun.contains(part); });
  const bool seals = group.leads() && !draft.is_sealed_here;
  if (share.parts.empty() && !seals) return;
  std::set<PartId> begun(share.parts.begin(), share.parts.end());
  auto work = [folder = Folder(path_, subject_), label = draft.label, share = std::move(share),
               origin = Origin{writer_in(group), history_}, lineage = lineage_, seals,
               is_called_off = std::move(is_called_off)](Errand& errand) {
    errand.heed(is_called_off);
    for (const PartId part : share.parts) folder.write(label, part, share.blocks_of(part), errand);
    if (seals) folder.write_seal(label, origin, lineage, errand);
    folder.flush_draft(label);
  };
  draft.chores.push_back(disk_.begin(path_, std::move(work)));
  draft.begun.merge(begun);
  draft.is_sealed_here = draft.is_sealed_here || seals;
}

void SharedFolder::begin_publishing(Draft& draft) {
  if (draft.is_being_published) return;
  // After the loss of a checkpoint the number skips, and a bar would have another.
  const std::uint64_t next = previous_.empty() ? 1 : previous_.back().number + 1;
  if (draft.label.sequence != next && survey().has_barred(draft_)) fail_as_taken_in_save();
  draft.chores.push_back(
      disk_.begin(path_, [folder = Folder(path_, subject_), label = draft.label](Errand& errand) {
        folder.publish(label, errand);
      }));
  draft.is_being_published = true;
}

/// If the draft was taken away, that is the cause of whatever has failed.
void SharedFolder::give_up(Group& group, const Label& label) {
  by_leader_with_help(group, [&] {
    if (draft_ != Entry::draft_of(label)) return;
    const bool was_taken = on_disk([label](const Folder& folder, Errand&) {
      return !folder.has(Entry::draft_of(label)) && !folder.has(Entry::of(label));
    });
    const bool is_barred = on_disk(
        [label](const Folder& folder, Errand&) { return folder.is_barred(Entry::of(label)); });
    if (!was_taken) try_to_remove({draft_});
    if (!was_taken && !is_barred) return;
    survey_as_owner(group);
    fail_as_taken_in_save();
  });
}

void SharedFolder::remove_previous(Group& group) {
  by_leader_with_help(group, [&] {
    try_to_remove(previous_);
    const Error error = error_of([&] { remove_starts(previous_starts_, Flush::no); });
    is_agreed(error.code) ? warn_of_leftover(error) : throw_if(error);
  });
}

}  // namespace landfall::checkpoint
