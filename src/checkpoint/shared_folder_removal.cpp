// The part of `SharedFolder` that removes what no longer counts.
#include "checkpoint/shared_folder.hpp"
#include "checkpoint/signs.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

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
  if (group.leads()) disk_.run(path_, [path = path_](Errand&) { forget_mount_of(path); });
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
