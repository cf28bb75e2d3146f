// What users and other runs can do to a job's folder.
#include <fstream>
#include <future>

#include "tests/checkpoint/file_hook.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

TEST_F(InAFolder, ASaveByTheLeaderAloneFailsIfTheFolderIsNotShared) {
  const fs::path link = folder_.path() / "link";
  fs::create_directory_symlink(options_.folder, link);
  Job job(2, [&](Rank rank) { return rank == 1 ? CheckpointOptions{link, "a test"} : options_; });
  EXPECT_THAT(job.restore(), all_succeed());
  fs::remove(link);
  EXPECT_THAT(job.errors_of([&](Rank rank, auto done) {
    job.members.at(rank).save(1, std::vector<SavedBlock>(rank == 0 ? 1 : 0), done);
  }),
              all_skip("rank 1: all hosts must share"));
}

TEST_F(InAFolder, ASaveFailsIfTheLeaderDoesNotSeeAPart) {
  Job job(2, options_);
  job.start_and_save(10);
  const FileHook hook(options_.folder, [](const std::string& operation) {
    if (operation.starts_with("flush") && operation.ends_with("part-1"))
      fs::remove(operation.substr(operation.find('/')));
    return 0;
  });
  EXPECT_THAT(job.save(20), all_skip("all hosts must share"));
  Job(2, options_).expect_to_resume_from(10);
}

TEST_F(InAFolder, ALeftoverThatLeavesNoRoomForADraftIsRemoved) {
  Job job(2, options_);
  job.start_and_save(10);
  const fs::path leftover = options_.folder + "/checkpoint-0-0000020000000001";
  fs::create_directory(leftover);
  const FileHook hook(options_.folder, [leftover](const std::string& operation) {
    return operation.starts_with("make") && exists(leftover) ? ENOSPC : 0;
  });
  EXPECT_THAT(job.save(20), all_succeed());
}

TEST_F(InAFolder, AllMembersMustSeeTheSameCheckpoint) {
  Job(2, options_).start_and_save(10);
  fs::copy(options_.folder, folder_.path() / "stale", fs::copy_options::recursive);
  Job later(2, options_);
  later.expect_to_resume_from(10);
  EXPECT_THAT(later.save(20), all_succeed());
  for (const char* own : {"absent", "stale"}) {
    for (const Rank odd : {0, 4}) {
      Job job(5, [&](Rank rank) {
        return rank == odd ? CheckpointOptions{folder_.path() / own, options_.subject} : options_;
      });
      EXPECT_THAT(job.restore(), all_try_again(", and rank " + std::to_string(odd) + " sees"));
    }
  }
}

TEST_F(InAFolder, OnlyTheFirstOfTwoRunsToSaveGoesOn) {
  for (const std::uint64_t step : {0, 20}) {
    Job first(2, options_);
    Job second(2, options_);
    first.expect_to_resume_from(step);
    second.expect_to_resume_from(step);
    EXPECT_THAT(second.save(step + 10), all_succeed());
    for (const std::uint64_t next : {11, 12})
      EXPECT_THAT(first.save(step + next), all_refuse("another run has taken over"));
    EXPECT_THAT(first.finish(), all_refuse("another run has taken over"));
    first.next_view();
    EXPECT_THAT(first.restore(), all_refuse("another run has taken over"));
    second.expect_to_resume_from(step + 10);
    EXPECT_THAT(second.save(step + 20), all_succeed());
  }
}

TEST_F(InAFolder, ARefusedRunStaysRefusedAfterTheOtherHasFinished) {
  Job twin(2, options_);
  twin.expect_to_resume_from(0);
  Job winner(2, options_);
  winner.start_and_save(10);
  EXPECT_THAT(twin.save(1), all_refuse("another run has taken over"));
  EXPECT_THAT(winner.finish(), all_succeed());
  EXPECT_THAT(twin.save(2), all_refuse("has since finished"));
  EXPECT_THAT(twin.finish(), all_refuse("has since finished"));
  for (const Rank rank : {0, 1}) {
    twin.replace(rank);
    twin.next_view();
    EXPECT_THAT(twin.restore(), all_refuse("has since finished"));
  }
  EXPECT_EQ(attempts(), 0);
}

/// The first to arrive waits for the second.
class Meeting {
 public:
  void arrive() { arrivals_++ == 0 ? static_cast<void>(later_.next()) : later_(true); }

 private:
  std::atomic<int> arrivals_ = 0;
  Inbox<bool> later_;
};

TEST_F(InAFolder, OneOfTwoRunsThatTakeEachOthersFirstDraftGoesOn) {
  Job first(2, options_);
  Job second(2, options_);
  first.expect_to_resume_from(0);
  second.expect_to_resume_from(0);
  {
    // Both leaders make their drafts before either looks, and both look before either withdraws.
    const std::string flush = "flush " + fs::path(options_.folder).parent_path().string();
    Meeting have_drafts;
    Meeting have_looked;
    const FileHook hook(folder_.path(), [&](const std::string& operation) {
      if (operation == flush) have_drafts.arrive();
      if (operation.starts_with("rename")) have_looked.arrive();
      return 0;
    });
    auto save = std::async(std::launch::async, [&] { return first.save(1); });
    const Error error = second.save(1).front();
    EXPECT_TRUE(save.get().front() || error);
  }
  const bool first_goes_on = !first.save(2).front();
  const bool second_goes_on = !second.save(3).front();
  EXPECT_NE(first_goes_on, second_goes_on);
  Job(2, options_).expect_to_resume_from(first_goes_on ? 2 : 3);
}

TEST_F(InAFolder, ARunThatHasSavedNeverTakesAnotherRunsCheckpoint) {
  Job first(2, options_);
  first.start_and_save(10);
  Job second(2, options_);
  second.expect_to_resume_from(10);
  EXPECT_THAT(second.save(20), all_succeed());
  first.replace(1);
  first.next_view();
  EXPECT_THAT(first.restore(), all_refuse("another run has taken over"));
}

TEST_F(InAFolder, ARunSavesNothingOnceAnotherHasFinishedItsWork) {
  Job first(2, options_);
  first.start_and_save(10);
  Job second(2, options_);
  second.expect_to_resume_from(10);
  EXPECT_THAT(second.finish(), all_succeed());
  EXPECT_THAT(first.save(20), all_refuse("another run has finished"));
  EXPECT_EQ(attempts(), 0);
  for (int twice = 0; twice < 2; ++twice) EXPECT_THAT(first.restore(), all_refuse("is gone"));
}

TEST_F(InAFolder, ARunWithAnotherSubjectChangesNothingAlthoughItCameFirst) {
  Job other(2, CheckpointOptions{options_.folder, "another"});
  EXPECT_THAT(other.restore(), all_succeed());
  Job(2, options_).start_and_save(10);
  const auto before = files_below(options_.folder);
  EXPECT_THAT(other.save(20), all_refuse("use another folder"));
  EXPECT_THAT(other.finish(), all_refuse("use another folder"));
  EXPECT_EQ(files_below(options_.folder), before);
}

TEST_F(InAFolder, ARunThatOnlyRestoresWritesNothing) {
  Job(2, options_).start_and_save(10);
  const FileHook hook(folder_.path(), [](const std::string& operation) {
    EXPECT_THAT(operation, testing::ContainsRegex("^(list|open|read|flush) "));
    return 0;
  });
  Job(3, options_).expect_to_resume_from(10);
}

TEST_F(InAFolder, ARunThatOnlyRestoresFollowsOneThatSavesMeanwhile) {
  Job saver(2, options_);
  saver.start_and_save(10);
  std::atomic<bool> has_saved = false;
  const FileHook hook(file("part-1"), [&](const std::string&) {
    if (!has_saved.exchange(true)) {
      EXPECT_THAT(saver.save(20), all_succeed());
    }
    return 0;
  });
  Job(3, options_).expect_to_resume_from(20);
  EXPECT_THAT(saver.save(30), all_succeed());
}

TEST_F(InAFolder, ListingsThatMissTheCheckpointOfAChangingFolderAreRepeated) {
  Job(2, options_).start_and_save(10);
  const fs::path entry = file("").parent_path();
  const fs::path hidden = folder_.path() / "hidden";
  fs::rename(entry, hidden);
  int listings = 0;
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    if (!operation.starts_with("list")) return 0;
    fs::last_write_time(options_.folder,
                        fs::file_time_type::clock::now() + std::chrono::seconds(++listings));
    if (listings == 6) fs::rename(hidden, entry);
    return 0;
  });
  Job(1, options_).expect_to_resume_from(10);
}

TEST_F(InAFolder, AMissingSealNeverGivesTheCheckpointBefore) {
  Job job(2, options_);
  job.start_and_save(10);
  fs::copy(options_.folder, folder_.path() / "older", fs::copy_options::recursive);
  EXPECT_THAT(job.save(20), all_succeed());
  fs::remove(file("sealed"));
  fs::copy(folder_.path() / "older", options_.folder, fs::copy_options::recursive);
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("sealed is missing"));
}

TEST_F(InAFolder, BackupsOfTwoHistoriesAreRefusedAndKept) {
  const CheckpointOptions backup{folder_.path() / "backup", options_.subject};
  Job(2, backup).start_and_save(90);
  Job job(2, options_);
  job.start_and_save(10);
  EXPECT_THAT(job.save(20), all_succeed());
  fs::copy(backup.folder, options_.folder, fs::copy_options::recursive);
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("two jobs that began apart"));
  // The running job knows which is its own.
  job.expect_to_resume_from(20);
  EXPECT_THAT(job.save(30), all_succeed());
  EXPECT_EQ(attempts(), 2);
}

TEST_F(InAFolder, AnOlderCheckpointWhoseSealCannotBeReadIsNamedAndKept) {
  const CheckpointOptions backup{folder_.path() / "backup", options_.subject};
  Job(2, backup).start_and_save(90);
  const fs::path seal = fs::directory_iterator(backup.folder)->path() / "sealed";
  fs::remove(seal);
  fs::create_directories(seal / "unreadable");
  Job job(2, options_);
  job.start_and_save(10);
  EXPECT_THAT(job.save(20), all_succeed());
  fs::copy(backup.folder, options_.folder, fs::copy_options::recursive);
  EXPECT_THAT(Job(2, options_).restore(), all_try_again("cannot read"));
  EXPECT_THAT(job.save(30), all_succeed());
  EXPECT_EQ(attempts(), 2);
}

TEST_F(InAFolder, ABackupThatHasOnlyTheDraftOfALaterSaveIsNotFresh) {
  {
    Job job(2, options_);
    job.start_and_save(10);
    EXPECT_THAT(job.save(20), all_succeed());
  }
  const fs::path published = file("sealed").parent_path();
  const std::string name = published.filename();
  const fs::path draft = published.parent_path() / ("checkpoint-0" + name.substr(name.rfind('-')));
  fs::rename(published, draft);
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("rename it to " + name));
  fs::remove(draft / "sealed");
  Job job(2, options_);
  EXPECT_THAT(job.restore(), all_refuse("the checkpoint before it is missing"));
  EXPECT_THAT(job.save(1), all_refuse("the checkpoint before it is missing"));
  fs::remove_all(draft);
  job.start_and_save(1);
  Job(2, options_).expect_to_resume_from(1);
}

TEST_F(InAFolder, ADraftBeyondTheNextCheckpointIsNamedAndKept) {
  const fs::path backup = folder_.path() / "backup";
  {
    Job job(2, options_);
    job.start_and_save(10);
    fs::copy(options_.folder, backup, fs::copy_options::recursive);
    EXPECT_THAT(job.save(20), all_succeed());
    EXPECT_THAT(job.save(30), all_succeed());
  }
  const fs::path published = file("sealed").parent_path();
  const std::string name = published.filename();
  const fs::path draft = published.parent_path() / ("checkpoint-0" + name.substr(name.rfind('-')));
  fs::rename(published, draft);
  fs::copy(backup, options_.folder, fs::copy_options::recursive);
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("rename it to " + name));
  fs::rename(draft, published);
  Job(2, options_).expect_to_resume_from(30);
}

TEST_F(InAFolder, ACheckpointOneLevelDownForbidsAFreshStartUnlessItIsAnotherJobs) {
  const fs::path below = fs::path(options_.folder) / "below";
  fs::create_directory(options_.folder);
  Job(2, CheckpointOptions{below, "another test"}).start_and_save(10);
  Job(2, options_).expect_to_resume_from(0);
  EXPECT_THAT(Job(2, CheckpointOptions{options_.folder, "another test"}).restore(),
              all_refuse("below does: give that"));
  fs::rename(fs::directory_iterator(below)->path(), below.string() + ".old");
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("a checkpoint under another name"));
}

TEST_F(InAFolder, WhatASaveCouldNotDeleteBarsNoJobAfterFinish) {
  Job job(2, options_);
  job.start_and_save(10);
  {
    const FileHook hook(options_.folder, refusing({"remove"}));
    EXPECT_THAT(job.save(20), all_succeed());
    EXPECT_THAT(job.finish(), all_succeed());
  }
  Job(2, options_).start_and_save(1);
}

TEST_F(InAFolder, ABackupThatDeletesNothingIsRefusedOnlyIfItHasAnAbandonedBranch) {
  const CheckpointOptions backup{folder_.path() / "backup", options_.subject};
  const auto go_on = [&](std::uint64_t from, std::uint64_t to) {
    Job job(2, options_);
    job.expect_to_resume_from(from);
    while (from < to) {
      ASSERT_THAT(job.save(++from), all_succeed());
      fs::copy(options_.folder, backup.folder, fs::copy_options::recursive);
    }
  };
  go_on(0, 2);
  go_on(2, 3);
  const fs::path early = folder_.path() / "early";
  fs::copy(options_.folder, early, fs::copy_options::recursive);
  go_on(3, 6);
  Job(2, backup).expect_to_resume_from(6);

  fs::remove_all(options_.folder);
  fs::rename(early, options_.folder);
  for (const auto& [from, to] : {std::pair(3, 4), std::pair(4, 8)}) {
    go_on(from, to);
    EXPECT_THAT(Job(2, backup).restore(), all_refuse("went on apart from one checkpoint"));
  }
}

TEST_F(InAFolder, ARelativePathStaysWhereItWas) {
  const fs::path before = fs::current_path();
  fs::current_path(folder_.path());
  Job job(2, CheckpointOptions{"saves", options_.subject});
  const TemporaryFolder elsewhere;
  fs::current_path(elsewhere.path());
  job.start_and_save(10);
  fs::current_path(before);
  Job(2, options_).expect_to_resume_from(10);
}

TEST_F(InAFolder, NothingIsRemovedThroughALink) {
  const fs::path backup = folder_.path() / "backup";
  Job(2, CheckpointOptions{backup, options_.subject}).start_and_save(10);
  const auto before = files_below(backup);
  fs::create_directories(options_.folder);
  fs::create_directory_symlink(*before.begin(), options_.folder / before.begin()->filename());
  Job job(2, options_);
  job.expect_to_resume_from(10);
  EXPECT_THAT(job.save(20), all_succeed());
  EXPECT_EQ(attempts(), 1);
  EXPECT_EQ(files_below(backup), before);
}

TEST_F(InAFolder, ACheckpointWhoseFilesCannotBeDeletedIsNotResumedAfterFinish) {
  Job job(2, options_);
  job.start_and_save(10);
  const FileHook hook(options_.folder, refusing({"remove"}));
  EXPECT_THAT(job.save(20), all_succeed());
  EXPECT_THAT(job.finish(), all_succeed());
  EXPECT_EQ(attempts(), 2);
  Job(2, options_).start_and_save(5);
}

TEST_F(InAFolder, FinishFailsWhileACheckpointIsLeftAndThatIsTheNewest) {
  Job job(3, options_);
  job.start_and_save(10);
  job.lose(0);  // Only a rank that had no part in the last work may come back during `finish`.
  job.expect_to_resume_from(10);
  {
    const FileHook hook(file("").parent_path(), refusing({"remove", "rename"}));
    EXPECT_THAT(job.save(20), all_succeed());
    EXPECT_THAT(job.finish(), all_try_again("Permission denied"));
    Job(2, options_).expect_to_resume_from(20);
  }
  job.replace(0);
  job.expect_to_resume_from(0);
  EXPECT_EQ(job.state, Restored::State::finished);
  EXPECT_EQ(attempts(), 0);
}

TEST_F(InAFolder, FinishFlushesTheRemovalBeforeItDeletesAFile) {
  Job job(1, options_);
  job.start_and_save(10);
  std::string verbs;
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    verbs += operation.substr(0, operation.find(' ') + 1);
    return 0;
  });
  EXPECT_THAT(job.finish(), all_succeed());
  EXPECT_THAT(verbs.substr(0, verbs.find("remove")), HasSubstr("rename open flush"));
}

void interrupt_a_save(Job& job, const std::string& folder) {
  const FileHook hook(folder, [view = job.views[0]](const std::string& operation) {
    if (operation.starts_with("flush") && operation.ends_with("part-0"))
      view.channel().revoke("a fault");
    return 0;
  });
  EXPECT_THAT(job.save(20), all_fail_with(ErrorCode::revoked, "a fault"));
}

TEST_F(InAFolder, TheNextViewLeavesNoDraftForAnOldLeaderToPublish) {
  Job job(2, options_);
  job.start_and_save(10);
  interrupt_a_save(job, options_.folder);
  const fs::path draft = *files_below(options_.folder).begin();
  job.replace(0);
  job.expect_to_resume_from(10);
  EXPECT_FALSE(exists(draft)) << draft;
}

TEST_F(InAFolder, WhatAnEndedSaveHasLeftGoesBeforeTheNextOneWrites) {
  Job job(2, options_);
  job.start_and_save(10);
  interrupt_a_save(job, options_.folder);
  Job next(2, options_);
  next.expect_to_resume_from(10);
  ASSERT_EQ(attempts(), 2);
  std::atomic<std::size_t> while_writing = 0;
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    if (operation.starts_with("rename") && operation.find("checkpoint-0-") != std::string::npos)
      while_writing = attempts();
    return 0;
  });
  EXPECT_THAT(next.save(30), all_succeed());
  EXPECT_EQ(while_writing, 2);
}

// The hook stands for the sticky bit, which does not bind root.
TEST_F(InAFolder, AnotherUsersDraftStopsNoSaveAndIsNeverPublished) {
  Job colleague(1, options_);
  colleague.start_and_save(10);
  std::promise<void> wake;
  const Inbox<bool> pauses;
  std::string publishing;
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    if (!operation.starts_with("rename")) return 0;
    if (!publishing.empty()) return operation == publishing ? EPERM : 0;
    publishing = operation;
    pauses(true);
    wake.get_future().wait();
    return 0;
  });
  const Inbox<Completion> saves;
  colleague.members.at(0).save(20, colleague.blocks_of(0, 20), saves);
  pauses.next();

  Job job(2, options_);
  job.expect_to_resume_from(10);
  for (const std::uint64_t step : {30, 40}) EXPECT_THAT(job.save(step), all_succeed());
  wake.set_value();
  EXPECT_THAT(saves.next().error.message, HasSubstr("another run has taken over"));
  Job(2, options_).expect_to_resume_from(40);

  fs::remove_all(publishing.substr(publishing.find(' ') + 1));
  EXPECT_THAT(job.finish(), all_succeed());
  EXPECT_EQ(attempts(), 0);
}

}  // namespace
}  // namespace landfall::test::saving
