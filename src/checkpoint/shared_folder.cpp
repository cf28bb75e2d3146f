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

}  // namespace landfall::checkpoint
