// What each code means, and that a run changes nothing that it could not read.
#include <fstream>

#include "tests/checkpoint/file_hook.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

class Refusal : public InAFolder {
 protected:
  /// The program goes on although `restore` fails, in this view and in the next.
  void expect_no_change(Job& job, ErrorCode code, const std::string& words) {
    const auto before = files_below(options_.folder);
    for (int views = 0; views < 2; ++views) {
      EXPECT_THAT(job.restore(), all_fail_with(code, words));
      EXPECT_THAT(job.save(1), all_fail_with(code, "until `restore` has succeeded"));
      EXPECT_THAT(job.finish(), all_fail_with(code, "until `restore` has succeeded"));
      job.next_view();
    }
    EXPECT_EQ(files_below(options_.folder), before);
  }

  /// Leaves the first save as a backup has it that caught only its draft. Returns the true name.
  fs::path leave_only_a_first_draft() {
    Job(2, options_).start_and_save(10);
    fs::path published = file("sealed").parent_path();
    const std::string name = published.filename();
    fs::rename(published,
               published.parent_path() / ("checkpoint-0" + name.substr(name.rfind('-'))));
    return published;
  }
};

TEST_F(Refusal, AFolderNeedsASubject) {
  Nodes nodes(1);
  EXPECT_THAT([&] { const Checkpoints none(nodes[0], {.folder = options_.folder}); },
              testing::ThrowsMessage<Exception>(HasSubstr("needs a `subject`")));
  EXPECT_NO_THROW(Checkpoints(nodes[0], options_));
}

TEST_F(Refusal, AFileThatIsAwayForAWhileCostsNothing) {
  Job(2, options_).start_and_save(10);
  for (const char* name : {"sealed", "part-1"}) {
    const fs::path path = file(name);
    fs::rename(path, folder_.path() / "away");
    Job job(2, options_);
    expect_no_change(job, ErrorCode::bad_checkpoint, name);
    EXPECT_THAT(job.restore(), all_refuse(name));
    fs::rename(folder_.path() / "away", path);
    EXPECT_THAT(job.save(1), all_refuse("until `restore` has succeeded"));
    EXPECT_THAT(job.restore(), all_succeed());
    EXPECT_EQ(job.step, 10);
    EXPECT_THAT(job.save(10), all_succeed());
  }
}

TEST_F(Refusal, ARestoreOfOtherPartsExcusesNoneThatCouldNotBeRead) {
  Job(2, options_).start_and_save(10);
  Job job(2, options_);
  const auto restore = [&](Rank reader, const std::vector<PartId>& parts) {
    std::vector<Error> errors;
    for (const auto& [rank, restored] : job.on_all<Restored>([&](Rank own, auto then) {
           job.members.at(own).restore(job.views[own],
                                       own == reader ? parts : std::vector<PartId>(), then);
         }))
      errors.push_back(restored.error);
    return errors;
  };
  EXPECT_THAT(restore(0, {0}), all_succeed());
  const fs::path path = file("part-1");
  fs::rename(path, folder_.path() / "away");
  EXPECT_THAT(restore(1, {0, 1}), all_refuse("part-1"));
  fs::rename(folder_.path() / "away", path);
  EXPECT_THAT(restore(1, {2, 3}), all_succeed());
  EXPECT_THAT(job.save(20), all_refuse("part-1"));
  EXPECT_THAT(job.finish(), all_refuse("part-1"));
  EXPECT_THAT(restore(0, {1}), all_succeed());
  EXPECT_THAT(job.save(20), all_succeed());
}

TEST_F(Refusal, ADamagedFolderStaysUntilItIsMovedAside) {
  for (const char* name : {"sealed", "part-0"}) {
    SCOPED_TRACE(name);
    Job(2, options_).start_and_save(10);
    fs::resize_file(file(name), 70);
    Job job(2, options_);
    expect_no_change(job, ErrorCode::bad_checkpoint, "is cut short or damaged");
    fs::rename(options_.folder, folder_.path() / name);
    Job next(2, options_);
    next.start_and_save(5);
    EXPECT_THAT(next.finish(), all_succeed());
  }
}

TEST_F(Refusal, NoErrorOfTheFileServerIsTakenForDamage) {
  Job(1, options_).start_and_save(10);
  Job job(1, options_);
  for (const int number : {EIO, ESTALE}) {
    int chosen = 1;
    for (;; ++chosen) {
      SCOPED_TRACE(chosen);
      std::atomic<int> count = 0;
      job.next_view();
      // Every operation on a file fails from that one on, but the folder can still be listed.
      std::optional<FileHook> hook(std::in_place, options_.folder + "/", [&](const std::string&) {
        return ++count >= chosen ? number : 0;
      });
      const Error error = job.restore().front();
      hook.reset();
      if (count < chosen) break;
      ASSERT_THAT(std::vector{error}, all_try_again(std::generic_category().message(number)));
      ASSERT_THAT(job.save(1), all_try_again("until `restore` has succeeded"));
    }
    EXPECT_GT(chosen, 6);
    EXPECT_EQ(job.step, 10);
  }
  job.next_view();
  const FileHook hook(options_.folder, refusing({"list"}, EIO));
  EXPECT_THAT(job.restore(), all_try_again("Input/output error"));
}

/// A save has many operations, so several tests share them.
class RefusedSave : public Refusal, public testing::WithParamInterface<int> {};
constexpr int shares = 6;
INSTANTIATE_TEST_SUITE_P(Shares, RefusedSave, testing::Range(1, shares + 1));

TEST_P(RefusedSave, NoErrorOfTheFileServerEndsTheJob) {
  Job job(1, options_);
  job.start_and_save(1);
  int skips = 0;
  for (int chosen = GetParam();; chosen += shares) {
    SCOPED_TRACE(chosen);
    std::atomic<int> count = 0;
    std::optional<FileHook> hook(std::in_place, options_.folder,
                                 [&](const std::string&) { return ++count >= chosen ? EIO : 0; });
    const Error error = job.save(2).front();
    hook.reset();
    if (count < chosen) break;
    skips += error ? 1 : 0;
    ASSERT_THAT(error.code, testing::AnyOf(ErrorCode::ok, ErrorCode::save_skipped))
        << error.message;
    ASSERT_THAT(job.save(3), all_succeed());
  }
  EXPECT_GE(skips, 2);
}

TEST_F(Refusal, AFolderThatIsMissingForAWhileOnAllHostsEndsNoJob) {
  const fs::path away = folder_.path() / "away";
  Job job(2, options_);
  EXPECT_THAT(job.restore(), all_succeed());
  for (const std::uint64_t step : {0, 10}) {
    fs::rename(options_.folder, away);
    EXPECT_THAT(job.save(1), all_skip("is not mounted"));
    EXPECT_THAT(job.finish(), all_try_again("is not mounted"));
    job.next_view();
    EXPECT_THAT(job.restore(), all_try_again("is not mounted"));
    ASSERT_FALSE(fs::exists(options_.folder));
    fs::rename(away, options_.folder);
    job.expect_to_resume_from(step);
    EXPECT_THAT(job.save(step + 10), all_succeed());
  }
}

TEST_F(Refusal, AWrongRestoreLetsNoSaveReplaceTheCheckpoint) {
  for (const CheckpointOptions& options : {options_, CheckpointOptions()}) {
    Job job(2, options);
    job.start_and_save(10);
    job.next_view();
    job.on_all<Restored>(
        [&](Rank rank, auto then) { job.members.at(rank).restore(job.views[rank], {9}, then); });
    EXPECT_THAT(job.save(1), all_fail_with(ErrorCode::invalid_argument, "there is no part 9"));
    job.expect_to_resume_from(10);
  }
}

TEST_F(Refusal, ACheckpointInMemoryIsLostOnlyIfBothCopiesAreDamaged) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  // Ranks 0 and 2 keep part 0. A restored block lies in the rank's own copy.
  const auto damage_on = [&](const std::set<Rank>& ranks) {
    for (const auto& [rank, restored] : job.on_all<Restored>([&](Rank own, auto then) {
           job.members.at(own).restore(job.views[own], std::vector<PartId>(ranks.count(own)), then);
         })) {
      ASSERT_TRUE(restored.ok()) << restored.error.message;
      if (ranks.contains(rank))
        *const_cast<std::byte*>(restored.blocks.back().bytes.data()) ^= std::byte{1};
    }
  };
  damage_on({0});
  job.expect_to_resume_from(10);
  damage_on({0, 2});
  EXPECT_THAT(job.restore(), all_refuse("step 10 is lost"));
  EXPECT_THAT(job.save(1), all_succeed());
  job.expect_to_resume_from(1);
}

TEST_F(Refusal, CallsBehindARestoreWhoseViewHasEndedAskForTheNextView) {
  for (const CheckpointOptions& options : {options_, CheckpointOptions()}) {
    Job job(2, options);
    job.start_and_save(10);
    job.next_view();
    // Rank 1 never calls, so the restore of rank 0 is pending when the view ends.
    const Inbox<Restored> restores;
    const Inbox<Completion> later;
    job.members.at(0).restore(job.views[0], {0}, restores);
    job.members.at(0).save(20, job.blocks_of(0, 20), later);
    job.members.at(0).finish(later);
    job.views[1].channel().revoke("a fault");
    EXPECT_EQ(restores.next().error.code, ErrorCode::revoked);
    for (int calls = 0; calls < 2; ++calls)
      EXPECT_THAT(later.next(), FailedWith(ErrorCode::revoked));
    job.expect_to_resume_from(10);
  }
}

TEST_F(Refusal, ATwinThatHasSeenNothingOfTheOtherRunSavesNothingAfterItsFinish) {
  for (const bool saves : {true, false}) {
    Job twin(2, options_);
    twin.expect_to_resume_from(0);
    Job winner(2, options_);
    winner.expect_to_resume_from(0);
    EXPECT_EQ(attempts(), 1);
    if (saves) {
      EXPECT_THAT(winner.save(10), all_succeed());
    }
    EXPECT_THAT(winner.finish(), all_succeed());
    EXPECT_EQ(attempts(), 0);
    // The next job's start is no new licence.
    Job next(2, options_);
    next.expect_to_resume_from(0);
    EXPECT_THAT(twin.save(1), all_refuse("has since finished"));
    EXPECT_THAT(twin.finish(), all_refuse("has since finished"));
    EXPECT_THAT(next.save(5), all_succeed());
    EXPECT_THAT(next.finish(), all_succeed());
  }
}

TEST_F(Refusal, AFinishThatIsRepeatedTakesNoMissingFolderForAnEmptyOne) {
  Job job(2, options_);
  job.start_and_save(10);
  {
    const FileHook hook(options_.folder, refusing({"rename"}, EIO));
    EXPECT_THAT(job.finish(), all_try_again("cannot rename"));
  }
  fs::rename(options_.folder, folder_.path() / "away");
  EXPECT_THAT(job.finish(), all_try_again("is not mounted"));
  fs::rename(folder_.path() / "away", options_.folder);
  EXPECT_THAT(job.finish(), all_succeed());
  EXPECT_EQ(attempts(), 0);
}

TEST_F(Refusal, AFinishThatIsRepeatedSparesTheNextJobsStart) {
  Job job(2, options_);
  job.start_and_save(10);
  {
    const FileHook hook(options_.folder, refusing({"flush"}, EIO));
    EXPECT_THAT(job.finish(), all_try_again("cannot flush"));
  }
  Job next(2, options_);
  next.expect_to_resume_from(0);
  EXPECT_THAT(job.finish(), all_succeed());
  EXPECT_THAT(next.save(5), all_succeed());
}

TEST_F(Refusal, ATwinThatBeginsASaveDuringTheOthersFinishPublishesNothing) {
  Job winner(1, options_);
  winner.start_and_save(10);
  Job twin(1, options_);
  twin.expect_to_resume_from(10);
  const std::string removal = "rename " + file("sealed").parent_path().string();
  const Inbox<Completion> saves;
  const Inbox<bool> is_writing;
  const Inbox<bool> has_finished;
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    if (operation == removal) {
      twin.members.at(0).save(20, twin.blocks_of(0, 20), saves);
      is_writing.next();
    } else if (operation.starts_with("flush") && operation.ends_with("part-0")) {
      is_writing(true);
      has_finished.next();
    }
    return 0;
  });
  EXPECT_THAT(winner.finish(), all_succeed());
  has_finished(true);
  EXPECT_THAT(saves.next(), FailedWith(ErrorCode::bad_checkpoint));
  EXPECT_EQ(attempts(), 0);
}

TEST_F(Refusal, AFirstDraftWithoutItsStartIsKept) {
  const fs::path published = leave_only_a_first_draft();
  Job job(2, options_);
  expect_no_change(job, ErrorCode::bad_checkpoint, "the start file before it is missing");
  {
    const FileHook hook(options_.folder, refusing({"read"}, EIO));
    expect_no_change(job, ErrorCode::try_again, "Input/output error");
  }
  fs::rename(file("sealed").parent_path(), published);
  job.expect_to_resume_from(10);
}

TEST_F(Refusal, AJobThatWasKilledInItsFirstSaveIsBegunAgain) {
  leave_only_a_first_draft();
  std::ofstream(options_.folder + "/checkpoint-start-0000030000000001").flush();
  Job(2, options_).start_and_save(5);
  EXPECT_EQ(attempts(), 1);
}

TEST_F(Refusal, AnEmptyFolderThatCannotBeWrittenIsNamedAtOnce) {
  const FileHook hook(folder_.path(), refusing({"make"}, EROFS));
  EXPECT_THAT(Job(2, options_).restore(), all_try_again("Read-only file system"));
}

TEST_F(Refusal, AFileThatFailsAtItsCloseOrIsLeftEmptyCostsOnlyThatSave) {
  Job job(2, options_);
  job.start_and_save(10);
  for (const char* name : {"part-1", "sealed"}) {
    for (const bool says_so : {true, false}) {
      const FileHook hook(options_.folder, [&](const std::string& operation) {
        if (!operation.starts_with("close") || !operation.ends_with(name)) return 0;
        if (!says_so) fs::resize_file(operation.substr(operation.find('/')), 0);
        return says_so ? EIO : 0;
      });
      EXPECT_THAT(job.save(20), all_skip(says_so ? "Input/output error" : "only 0 bytes"));
    }
  }
  Job(2, options_).expect_to_resume_from(10);
}

}  // namespace
}  // namespace landfall::test::saving
