#include "checkpoint/shared_folder.hpp"

#include <cerrno>

#include "checkpoint/files.hpp"
#include "checkpoint/own_node.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

/// The lowest and the highest of the checkpoints that the members take for the newest.
struct Sightings {
  struct Sighting {
    Entry newest{};
    std::uint64_t rank = 0;

    [[nodiscard]] std::string text() const {
      return fmt::format("rank {} sees {}", rank,
                         newest.number > 0 ? newest.name() : "no checkpoint");
    }
    auto operator<=>(const Sighting&) const = default;
  };

  Sighting lowest{};
  Sighting highest{};

  bool operator==(const Sightings&) const = default;
};

/// A process that never gathered with others is its own run.
std::uint32_t run_of(const detail::Core& core) {
  const wire::Member& self = core.views.self;
  const wire::Run& run = core.earlier.run != wire::Run{} ? core.earlier.run : self.run;
  return run == wire::Run{} ? self.life : crc64(std::as_bytes(std::span(run)));
}

/// The leader's own host sees whatever the leader does, so it counts only if there is no other.
bool can_vouch_for_the_leader(const Group& group) {
  const auto is_elsewhere = [&leaders = group.sites().front()](const Site& site) {
    return site.kernel != leaders.kernel && site.address != leaders.address;
  };
  return !group.leads() && (is_elsewhere(group.sites()[group.seat()]) ||
                            std::ranges::none_of(group.sites(), is_elsewhere));
}

}  // namespace

SharedFolder::SharedFolder(const Channel& node, Waiter waiter, const CheckpointOptions& options)
    : node_(node),
      disk_(node, std::move(waiter)),
      path_(lasting_path(options.folder)),
      subject_{options.subject},
      run_(run_of(OwnNode(node).core())),
      earlier_views_(OwnNode(node).core().earlier.views),
      has_both_levels_(options.folder_every.count() > 0) {
  if (!subject_.text.empty()) return;
  fail(ErrorCode::invalid_argument,
       "a checkpoint folder needs a `subject` that names this job's input, so that no other job "
       "resumes from it. To resume a job that was saved without one, give the program's name, {:?}",
       std::string_view(program_invocation_short_name));
}

template <typename Work>
auto SharedFolder::on_disk(Work work) {
  using Result = std::invoke_result_t<Work, const Folder&, Errand&>;
  if constexpr (std::is_void_v<Result>) {
    disk_.run(path_, [folder = Folder(path_, subject_), work = std::move(work)](Errand& errand) {
      work(folder, errand);
    });
  } else {
    const auto result = std::make_shared<Result>();
    on_disk([result, work = std::move(work)](const Folder& folder, Errand& errand) {
      *result = work(folder, errand);
    });
    return Result(std::move(*result));
  }
}

void SharedFolder::agree_on_subject(Group& group) {
  const int is_named = subject_.text == program_invocation_short_name ? 1 : 0;
  subject_.names_a_program = group.reduce(std::vector{is_named}, Reduce::max).front() != 0;
}

void SharedFolder::note_saved(const Label& label) {
  has_saved_ = true;
  known_ = std::max(known_, Entry::of(label));
}

void SharedFolder::take_up(Group& group, const Standing& logged) {
  agree_on_subject(group);
  const Standing all =
      group.reduce(std::vector{Standing::merge(standing(), logged)}, &Standing::merge).front();
  start_ = all.start;
  base_ = all.base;
  known_ = std::max(known_, base_);
  has_saved_ = all.has_saved != 0;
  has_tried_to_save_ = true;
}

/// A run may take another's later checkpoint until it has tried to save. If no member is left that
/// would know of that, it may have.
void SharedFolder::take_up_before_a_save(Group& group, const Standing& logged) {
  const bool was_there = start_ != 0 || base_.number > 0;
  const std::vector any =
      group.reduce(std::vector{was_there ? 1U : 0U, has_tried_to_save_ ? 1U : 0U}, Reduce::max);
  take_up(group, logged);
  has_tried_to_save_ = any[0] == 0 || any[1] != 0;
}

void SharedFolder::note_whole(const Label& label) {
  const std::scoped_lock lock(step_mutex_);
  if (label.sequence > 0) step_ = label.step;
}

std::optional<std::uint64_t> SharedFolder::step() const {
  const std::scoped_lock lock(step_mutex_);
  return step_;
}

Survey SharedFolder::survey() {
  Survey found =
      on_disk([](const Folder& folder, Errand& errand) { return folder.survey(errand); });
  most_parts_ = std::max(most_parts_, found.label.parts);
  return found;
}

Survey SharedFolder::survey_on_all(Group& group) {
  // Members that look while another run saves may differ, but not three times in the same way.
  constexpr std::size_t most_tries = 100;
  std::vector<Sightings> tries;
  for (;;) {
    Survey own;
    group.together([&] { own = survey(); });
    const Sightings::Sighting sighting{own.newest, node_.rank()};
    const auto widen = [](const Sightings& one, const Sightings& other) {
      return Sightings{std::min(one.lowest, other.lowest), std::max(one.highest, other.highest)};
    };
    const Sightings all = group.reduce(std::vector{Sightings{sighting, sighting}}, widen).front();
    if (all.lowest.newest == all.highest.newest) return own;
    tries.push_back(all);
    if (std::ranges::count(tries, all) == 3 || tries.size() == most_tries) {
      fail(ErrorCode::try_again, "all hosts must share {}, but {} there, and {}", path_.string(),
           all.highest.text(), all.lowest.text());
    }
  }
}

std::uint32_t SharedFolder::writer_in(const Group& group) const {
  return static_cast<std::uint32_t>(run_ + earlier_views_ + group.view().number());
}

/// A later view of this run has left this process behind, and counts as another run.
bool SharedFolder::is_own(const Survey& survey, const Group& group) const {
  return survey.origin.writer != 0 && survey.origin.writer - run_ <= writer_in(group) - run_;
}

/// The leader's host may lack the mount, and see an empty folder or a stale one in its place.
void SharedFolder::with_a_second_opinion(Group& group, const std::function<void()>& steps) {
  const Error error = error_of(steps);
  if (error.code == ErrorCode::bad_checkpoint) {
    group.together([&] {
      const Survey found = survey();
      if (found.newest.number > 0 && (found.newest == base_ || is_own(found, group)))
        fail_as_unshared(group, found.newest.name());
      if (found.newest.number == 0 && base_.number == 0 && found.has_start(start_) &&
          found.fault == Survey::Fault::none)
        fail_as_unshared(group, name_of_start(start_));
    });
  }
  throw_if(error);
}

void SharedFolder::fail_as_unshared(const Group& group, const std::string& name) const {
  fail(ErrorCode::try_again,
       "all hosts must share {}, but this one sees {} there, and rank {} did not", path_.string(),
       name, group.rank_at(0));
}

void SharedFolder::fail_as_overtaken(const Survey& survey) const {
  if (survey.fault == Survey::Fault::other_subject)
    throw Exception(ErrorCode::bad_checkpoint, survey.explanation);
  fail(ErrorCode::bad_checkpoint,
       "another run has taken over {} and saved {} there: only one run can save in a folder",
       path_.string(), survey.newest.name());
}

/// That run's save may fail too, so the next one tells.
void SharedFolder::fail_as_taken_in_save() const {
  fail(ErrorCode::try_again,
       "another run has taken over {} during this save: only one run can save in a folder",
       path_.string());
}

void SharedFolder::fail_as_gone(const Survey& survey, const Entry& known) const {
  // Landfall never removes the folder itself, so this may be a mount that will come back.
  if (!survey.has_folder)
    fail(ErrorCode::try_again, "{} is gone: it is not mounted, or it was removed", path_.string());
  if (known.number == 0) {
    fail(ErrorCode::bad_checkpoint,
         "{} is gone: another run has taken over that folder and has since finished, or the file "
         "was removed",
         (path_ / name_of_start(start_)).string());
  }
  fail(ErrorCode::bad_checkpoint,
       "{} is gone: another run has finished in that folder, or it was removed",
       (path_ / known.name()).string());
}

/// A leader that was retired while paused could publish it at any time, and shut out the next job.
void SharedFolder::withdraw_interrupted(Group& group) {
  const std::uint64_t nonce = group.reduce(std::vector{interrupted_}, Reduce::max).front();
  if (nonce != 0) group.by_leader([&] { try_to_remove({{0, nonce}}); });
  interrupted_ = 0;
}

/// Gives the folder a start if it has no checkpoint, and this run has never seen one of either.
Survey SharedFolder::survey_or_begin(Group& group) {
  const std::vector known = group.reduce(std::vector{start_, known_.number}, Reduce::max);
  start_ = known[0];
  Survey found = survey_on_all(group);
  if (start_ != 0 || known[1] != 0) return found;
  // Another run may save, or finish, between the making of a start and the next look.
  constexpr int most_tries = 100;
  for (int tries = 0; tries < most_tries; ++tries) {
    if (found.newest.number > 0) return found;
    if (group.leaders(found.fault) != Survey::Fault::none) return found;
    Start start = 0;
    group.by_leader([&] {
      start = on_disk([found](const Folder& folder, Errand& errand) {
        return folder.begin(found.starts, errand);
      });
    });
    found = survey_on_all(group);
    start = group.leaders(found.has_start(start) ? start : 0);
    if (start == 0 || (found.newest.number == 0 && !is_shared(group, found, start))) continue;
    start_ = start;
    return found;
  }
  fail(ErrorCode::try_again, "another run keeps changing {}", path_.string());
}

/// A bare mount point is each host's own, so no work begins until the hosts are seen to share the
/// folder. With both levels two of them suffice, since saves can do without the folder. False if
/// another run has taken the start away meanwhile.
bool SharedFolder::is_shared(Group& group, const Survey& found, Start start) {
  bool sees_it = found.has_start(start);
  const Error error = group.agree_on([&] {
    if (sees_it) return;
    on_disk([](const Folder& folder, Errand&) { folder.make(); });  // As in `claim`.
    sees_it = survey().has_start(start);
    if (!sees_it) fail_as_unseen(group);
  });
  if (!error) return true;
  const unsigned vouches = sees_it && can_vouch_for_the_leader(group) ? 1 : 0;
  if (has_both_levels_ && group.reduce(std::vector{vouches}, Reduce::max).front() != 0) return true;
  bool is_there = false;
  group.by_leader([&] { is_there = survey().has_start(start); });
  if (group.leaders(is_there ? 1 : 0) != 0) throw_if(error);
  return false;
}

void SharedFolder::fail_as_unseen(const Group& group) const {
  fail(ErrorCode::try_again,
       "all hosts must share {}, but this one does not see what rank {} has put there",
       path_.string(), group.rank_at(0));
}

void SharedFolder::require_usable(const Survey& found, const Group& group) {
  const bool is_runs_own = is_own(found, group);
  const bool has_chosen = has_saved_ || (has_tried_to_save_ && found.newest != base_);
  const bool is_successors = has_chosen && found.label.sequence > 0 && !is_runs_own;
  if (is_successors || found.fault == Survey::Fault::other_subject) fail_as_overtaken(found);
  // Numbers begin again after `finish`, so they cannot say which of the two is the later.
  if (found.rival.number > 0 && !is_runs_own) {
    fail(ErrorCode::bad_checkpoint,
         "{} holds the checkpoints of two jobs that began apart{}, {} and {}: remove one of them",
         path_.string(),
         has_layout_1(found.rival) ? ", or two backups of one job of release 0.4"
                                   : ", or that went on apart from one checkpoint",
         found.newest.name(), found.rival.name());
  }
  if (found.fault == Survey::Fault::damage)
    throw Exception(ErrorCode::bad_checkpoint, found.explanation);
  if (!is_runs_own) throw_if(found.unreadable);
  if (found.label.sequence > 0 && !found.drafts.empty() && !is_runs_own) {
    const std::string gap = on_disk(
        [found](const Folder& folder, Errand& errand) { return folder.find_gap(found, errand); });
    if (!gap.empty()) throw Exception(ErrorCode::bad_checkpoint, gap);
  }
  if (found.newest.number < known_.number) fail_as_gone(found, known_);
}

Label SharedFolder::locate(Group& group) {
  agree_on_subject(group);
  withdraw_interrupted(group);
  const Survey found = survey_or_begin(group);
  group.together([&] {
    require_usable(found, group);
    // Its writer may have died before it flushed the name. A backup may refuse a flush.
    if (found.newest.number > 0 && group.leads())
      on_disk([](const Folder& folder, Errand&) { error_of([&] { folder.flush(); }); });
  });
  if (found.newest.number == 0 && start_ != 0) {
    with_a_second_opinion(group, [&] {
      group.by_leader([&] {
        if (!found.has_start(start_)) fail_as_gone(found, {});
      });
    });
  }
  known_ = base_ = found.newest;
  note_whole(found.label);
  // On one host, a mount point that was never mounted may look the same.
  if (base_.number == 0 && !std::exchange(has_told_of_fresh_start_, true) && group.leads()) {
    detail::log_warning(node_, fmt::format("{} holds no checkpoint, so the work starts from its "
                                           "beginning",
                                           path_.string()));
  }
  return found.label;
}

std::vector<RestoredBlock> SharedFolder::read(const Label& label,
                                              const std::vector<PartId>& parts) {
  return on_disk([label, parts](const Folder& folder, Errand& errand) {
    folder.refresh(Entry::of(label));
    std::vector<RestoredBlock> blocks;
    for (const PartId part : parts)
      std::ranges::move(folder.read(label, part, errand), std::back_inserter(blocks));
    return blocks;
  });
}

std::vector<PartId> SharedFolder::with_blocks(const Label& label,
                                              const std::vector<PartId>& parts) {
  return on_disk([label, parts](const Folder& folder, Errand&) {
    std::vector<PartId> found = parts;
    std::erase_if(found, [&](PartId part) { return !folder.has_blocks(label, part); });
    return found;
  });
}

Survey SharedFolder::survey_as_owner(const Group& group, bool may_be_empty) {
  Survey found = survey();
  if (found.newest.number > 0) {
    if (found.newest != base_ && !is_own(found, group)) fail_as_overtaken(found);
  } else if (!may_be_empty || !found.has_folder) {
    if (base_.number > 0 || !found.has_start(start_)) fail_as_gone(found, base_);
    if (found.fault != Survey::Fault::none)
      throw Exception(ErrorCode::bad_checkpoint, found.explanation);
  }
  return found;
}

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
  if (!has_flushed_parents_) disk_.run(path_, [path = path_](Errand&) { flush_parents(path); });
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

Label SharedFolder::write(Group& group, Label label, Share share,
                          const std::function<void()>& after_reading,
                          std::shared_ptr<const std::atomic<bool>> is_called_off) {
  most_parts_ = std::max(most_parts_, label.parts);
  has_tried_to_save_ = true;
  interrupted_ = label.nonce;
  with_a_second_opinion(group, [&] {
    write_and_publish(group, label, std::move(share), after_reading, std::move(is_called_off));
  });
  interrupted_ = 0;
  base_ = Entry::of(label);
  note_saved(label);
  note_whole(label);
  return label;
}

void SharedFolder::write_and_publish(Group& group, Label& label, Share share,
                                     const std::function<void()>& after_reading,
                                     std::shared_ptr<const std::atomic<bool>> is_called_off) {
  const std::vector<PartId> checked = std::move(share.checked);
  try {
    label.sequence = claim(group, label) + 1;
    group.together([&] {
      if (share.parts.empty() && !group.leads()) return after_reading();
      const Origin origin{writer_in(group), history_};
      on_disk([label, origin, lineage = lineage_, is_called_off, share = std::move(share),
               seals = group.leads()](const Folder& folder, Errand& errand) {
        errand.heed(is_called_off);
        for (const PartId part : share.parts)
          folder.write(label, part, share.blocks_of(part), errand);
        if (seals) folder.write_seal(label, origin, lineage, errand);
        folder.flush_draft(label);
      });
      after_reading();
    });
    group.together([&] {
      if (checked.empty()) return;
      on_disk([label, checked](const Folder& folder, Errand& errand) {
        folder.require_written(label, checked, errand);
      });
    });
    group.by_leader([&] {
      // After the loss of a checkpoint the number skips, and a bar would have another.
      const std::uint64_t next = previous_.empty() ? 1 : previous_.back().number + 1;
      if (label.sequence != next && survey().has_barred(draft_)) fail_as_taken_in_save();
      on_disk([label](const Folder& folder, Errand& errand) { folder.publish(label, errand); });
    });
  } catch (const Exception& error) {
    if (is_agreed(error.code())) give_up(group, label);
    throw;
  }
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

void SharedFolder::require_no_successor(Group& group) {
  with_a_second_opinion(group, [&] { group.by_leader([&] { survey_as_owner(group); }); });
}

void SharedFolder::remove_all(Group& group, const Entry& base) {
  is_finishing_ = true;
  base_ = base.number > 0 ? base : Entry();
  if (base.number == 0) start_ = base.nonce;
  agree_on_subject(group);
  // Once this run's last sign has gone, a start is that of the next job, and so are the drafts.
  const auto is_next_jobs = [this](const Survey& found) {
    return found.newest.number == 0 && !found.starts.empty() && !found.has_start(start_);
  };
  Survey found;
  with_a_second_opinion(group,
                        [&] { group.by_leader([&] { found = survey_as_owner(group, true); }); });
  group.together([] {});  // As in `claim`.
  by_leader_with_help(group, [&] {
    if (is_next_jobs(found)) return;
    remove_drafts(found, Flush::yes);
    found = survey_as_owner(group, true);
    if (is_next_jobs(found)) return;
    remove_spent_bars(found);
    throw_if(found.unreadable);
    // The newest goes last, so that no crash leaves an older one to resume from.
    remove_starts(found.starts, Flush::yes);
    remove(found.outdated, Flush::yes);
    if (found.newest.number > 0) remove({found.newest}, Flush::yes);
    // A twin that has made its draft since the last look may still have seen what is now gone.
    found = survey();
    if (found.newest.number == 0 && !is_next_jobs(found)) remove_drafts(found, Flush::yes);
  });
  // The leader may have lost its mount.
  group.together([&] {
    found = survey();
    if (found.newest.number == 0 || found.fault == Survey::Fault::other_subject) return;
    if (found.newest != base_ && !is_own(found, group)) fail_as_overtaken(found);
    fail(ErrorCode::try_again, "all hosts must share {}, but this one still sees {} there",
         path_.string(), found.newest.name());
  });
}

void SharedFolder::by_leader_with_help(Group& group, const std::function<void()>& step) {
  std::vector<Entry> withdrawn;
  const Error outcome = group.agree_on([&] {
    if (!group.leads()) return;
    to_erase_.emplace();
    const Error error = error_of(step);
    withdrawn = *std::exchange(to_erase_, std::nullopt);
    throw_if(error);
  });
  const auto [count, parts] = group.leaders(std::array{withdrawn.size(), most_parts_});
  if (count > 0) {
    withdrawn.resize(count);
    withdrawn = group.reduce(std::move(withdrawn), [](Entry leaders, Entry) { return leaders; });
    std::vector<PartId> own;
    for (PartId part = group.seat(); part < parts; part += group.view().members().size())
      own.push_back(part);
    // Whatever is left, for any reason, is the leader's to delete or to warn of.
    group.agree_on([&] {
      on_disk([withdrawn, own](const Folder& folder, Errand& errand) {
        folder.refresh();
        for (const Entry& entry : withdrawn) folder.thin_out(entry, own, errand);
      });
    });
    group.agree_on([&] {
      if (group.leads()) erase(withdrawn);
    });
  }
  throw_if(outcome);
}

void SharedFolder::erase(const std::vector<Entry>& withdrawn) {
  warn_of_leftover(on_disk([withdrawn](const Folder& folder, Errand&) {
    Error left;
    for (const Entry& entry : withdrawn) {
      if (Error error = error_of([&] { folder.erase(entry); })) left = std::move(error);
    }
    return left;
  }));
}

void SharedFolder::remove(const std::vector<Entry>& entries, Flush flush) {
  if (entries.empty()) return;
  // What `finish` leaves must not keep the next job from starting.
  const auto supersedes = [goes_on = !is_finishing_,
                           has_base = base_.number > 0](const Entry& entry) {
    return goes_on && (is_superseded(entry) || (entry.number > 0 && has_base));
  };
  const auto [withdrawn,
              kept] = on_disk([entries, flush, supersedes](const Folder& folder, Errand&) {
    std::pair<std::vector<Entry>, Error> result;
    for (const Entry& entry : entries) {
      if (Error error =
              error_of([&] { result.first.push_back(folder.withdraw(entry, supersedes(entry))); }))
        result.second = std::move(error);
    }
    if (flush == Flush::yes && !result.first.empty()) folder.flush();
    return result;
  });
  if (to_erase_) {
    to_erase_->insert(to_erase_->end(), withdrawn.begin(), withdrawn.end());
  } else {
    erase(withdrawn);
  }
  throw_if(kept);
}

/// This run's own goes last, since it tells a later view that the others are not the next job's.
void SharedFolder::remove_starts(const std::vector<Start>& starts, Flush flush) {
  if (starts.empty()) return;
  on_disk([starts, flush, own = start_](const Folder& folder, Errand&) {
    for (const Start start : starts) {
      if (start != own) folder.erase(start);
    }
    if (std::ranges::count(starts, own) > 0) folder.erase(own);
    if (flush == Flush::yes) folder.flush();
  });
}

/// The sticky bit protects another user's draft. But that can only follow the newest checkpoint.
void SharedFolder::remove_drafts(const Survey& found, Flush flush) try {
  remove(found.drafts, flush);
} catch (const Exception& error) {
  if (!is_agreed(error.code())) throw;
  on_disk([found](const Folder& folder, Errand& errand) {
    for (const Entry& draft : folder.survey(errand).drafts) {
      if (std::ranges::count(found.drafts, draft) > 0 && !found.has_barred(draft))
        folder.bar({found.newest.number + 1, draft.nonce});
    }
  });
  warn_of_leftover({error.code(), error.what()});
}

void SharedFolder::try_to_remove(const std::vector<Entry>& entries) try {
  remove(entries, Flush::no);
} catch (const Exception& error) {
  if (!is_agreed(error.code())) throw;
  warn_of_leftover({error.code(), error.what()});
}

void SharedFolder::warn_of_leftover(const Error& error) {
  if (error && !std::exchange(has_warned_of_leftover_, true))
    detail::log_warning(node_, "an outdated checkpoint still takes up room: " + error.message);
}

}  // namespace landfall::checkpoint
