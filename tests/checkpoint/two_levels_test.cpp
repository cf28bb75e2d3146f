// A job that saves to memory, and to a folder in the background.
#include <fstream>
#include <future>

#include "tests/checkpoint/file_hook.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

using namespace std::chrono_literals;

/// Ranks 1 and 3 keep each other's parts.
class TwoLevels : public InAFolder {
 protected:
  ~TwoLevels() override { release(); }

  void start(std::chrono::milliseconds interval) {
    options_.folder_every = interval;
    job_.emplace(4, options_, [log = log_](Options& options) {
      options.log_sink = [log](LogLevel, std::string_view text) { log(std::string(text)); };
    });
    ASSERT_THAT(job_->restore(), all_succeed());
  }
  void await_folder(std::uint64_t step) {
    for (const auto& [rank, member] : job_->members)
      ASSERT_TRUE(eventually([&, &member = member] { return member.step_in_folder() == step; }));
    ASSERT_TRUE(eventually([&] { return attempts() == 1; }));
  }
  void await_warning(const std::string& words) {
    while (log_.next().find(words) == std::string::npos) continue;
  }
  void lose_both_copies() {
    for (const Rank rank : {1, 3}) job_->close_abruptly(rank);
    for (const Rank rank : {1, 3}) job_->replace(rank);
    job_->next_view();
  }
  /// The first such operation, or each, waits for `release`.
  void hang_at(const std::string& verb, const std::string& file, bool each = false) {
    hook_.emplace(options_.folder,
                  [=, hangs = hangs_, is_first = std::make_shared<std::atomic_flag>(),
                   released = release_->get_future().share()](const std::string& operation) {
                    if (!operation.starts_with(verb) || !operation.ends_with(file) ||
                        (!each && is_first->test_and_set()))
                      return 0;
                    hangs(true);
                    released.wait();
                    return 0;
                  });
  }
  /// A change of members ends the write of step 10. That of step 20 is then held at that operation.
  void hold_a_second_write(const std::string& verb, const std::string& file) {
    start(1h);
    hang_at(verb, file, /*each=*/true);
    ASSERT_THAT(job_->save(10), all_succeed());
    hangs_.next();
    replace(2, 10);
    ASSERT_THAT(job_->save(20), all_succeed());
    hangs_.next();
  }
  void replace(Rank rank, std::uint64_t last_step) {
    job_->replace(rank);
    job_->expect_to_resume_from(last_step);
  }
  void release() { release_.reset(); }
  std::uint64_t step_of_a_new_job() {
    Job next(2, options_);
    EXPECT_THAT(next.restore(), all_succeed());
    return next.step;
  }

  Inbox<std::string> log_;
  Inbox<bool> hangs_;
  std::optional<std::promise<void>> release_{std::in_place};
  std::optional<FileHook> hook_;
  std::optional<Job> job_;
};

TEST_F(TwoLevels, OnlyTheLossOfBothCopiesGoesBackToTheFolder) {
  start(1h);
  ASSERT_THAT(job_->save(10), all_succeed());
  await_folder(10);
  ASSERT_THAT(job_->save(20), all_succeed());
  {
    const FileHook is_down(options_.folder, refusing({"open", "list"}, EIO));
    job_->replace(1);
    job_->expect_to_resume_from(20);
    EXPECT_FALSE(job_->has_fallen_back);
  }
  lose_both_copies();
  for (int calls = 0; calls < 2; ++calls) {
    EXPECT_THAT(job_->restore(), all_succeed());
    EXPECT_TRUE(job_->step == 10 && job_->has_fallen_back);
  }
  await_warning(
      "step 20 is lost, with both ranks that kept part 1, so the work goes on from step 10");

  ASSERT_THAT(job_->save(11), all_succeed());
  job_->expect_to_resume_from(11);
  EXPECT_FALSE(job_->has_fallen_back);
  EXPECT_THAT(job_->finish(), all_succeed());
  EXPECT_EQ(attempts(), 0);
}

TEST_F(TwoLevels, ASaveToTheFolderOutlivesAllHosts) {
  start(1h);
  ASSERT_THAT(job_->save(10), all_succeed());
  ASSERT_THAT(job_->save(20, true), all_succeed());
  EXPECT_EQ(job_->members.at(3).step_in_folder(), 20);
  ASSERT_THAT(job_->save(30), all_succeed());
  job_.reset();
  EXPECT_EQ(step_of_a_new_job(), 20);
}

TEST_F(TwoLevels, AHungFolderHoldsUpNeitherSavesNorARecoveryNorADrain) {
  start(1ms);
  hang_at("write", "part-1");
  ASSERT_THAT(job_->save(10), all_succeed());
  hangs_.next();
  ASSERT_THAT(job_->save(20), all_succeed());
  EXPECT_THAT(block_on([&](auto then) { job_->nodes[0].drain(std::move(then)); }), Succeeded());
  job_->replace(2);
  job_->expect_to_resume_from(20);
  ASSERT_THAT(job_->save(30), all_succeed());
  await_folder(30);
  release();  // The writer of the first view wakes.
  EXPECT_EQ(step_of_a_new_job(), 30);
}

TEST_F(TwoLevels, AWriteOutlivesChangesOfMembersAndItsOwnCheckpoint) {
  hold_a_second_write("write", "part-1");
  ASSERT_THAT(job_->save(30), all_succeed());
  replace(2, 30);
  replace(1, 30);
  hangs_.next();  // Its partner writes in its place.
  ASSERT_THAT(job_->save(40), all_succeed());
  replace(1, 40);
  release();
  await_folder(20);
  job_.reset();
  EXPECT_EQ(step_of_a_new_job(), 20);
}

TEST_F(TwoLevels, AWriteBeginsAnewWithoutItsLeader) {
  hold_a_second_write("write", "part-1");
  replace(0, 20);
  ASSERT_THAT(job_->save(30), all_succeed());
  release();
  await_folder(30);
  job_.reset();
  EXPECT_EQ(step_of_a_new_job(), 30);
}

TEST_F(TwoLevels, AWriteBeginsAnewWithoutBothCopiesOfAPart) {
  hold_a_second_write("write", "part-1");
  ASSERT_THAT(job_->save(30), all_succeed());
  replace(1, 30);
  replace(3, 30);
  ASSERT_THAT(job_->save(40), all_succeed());
  release();
  await_folder(40);
  job_.reset();
  EXPECT_EQ(step_of_a_new_job(), 40);
}

TEST_F(TwoLevels, FinishWaitsForNoWriterOfAnEarlierView) {
  hold_a_second_write("write", "part-1");
  replace(2, 20);
  EXPECT_THAT(job_->finish(), all_succeed());
  release();
  EXPECT_EQ(attempts(), 0);
}

TEST_F(TwoLevels, FinishStopsTheWriterAndLeavesNothing) {
  start(1ms);
  hang_at("write", "part-1");
  ASSERT_THAT(job_->save(10), all_succeed());
  hangs_.next();
  const Completions finished;
  for (auto& [rank, member] : job_->members) member.finish(finished);
  EXPECT_TRUE(finished.stays_empty());
  release();
  for (int each = 0; each < 4; ++each) EXPECT_THAT(finished.next(), Succeeded());
  EXPECT_EQ(attempts(), 0);
}

TEST_F(TwoLevels, AFullFolderCostsOnlyItsOwnLevel) {
  start(1ms);
  hook_.emplace(options_.folder, refusing({"write"}, ENOSPC));
  ASSERT_THAT(job_->save(10), all_succeed());
  await_warning("the checkpoint of step 10 is in memory only");
  EXPECT_THAT(job_->save(20, true), all_skip("No space left"));
  hook_.reset();
  ASSERT_THAT(job_->save(30), all_succeed());
  await_folder(30);
}

TEST_F(TwoLevels, ALossBeforeAnyHasReachedTheFolderIsNotFresh) {
  start(1ms);
  hook_.emplace(options_.folder, refusing({"write"}, ENOSPC));
  ASSERT_THAT(job_->save(10), all_succeed());
  lose_both_copies();
  hook_.reset();
  EXPECT_THAT(job_->restore(), all_refuse("and none had reached the folder"));
  EXPECT_TRUE(job_->may_start_again);
  EXPECT_THAT(job_->save(1, true), all_succeed());
}

TEST_F(TwoLevels, NothingIsSavedOverAFolderThatCannotBeRead) {
  start(1h);
  ASSERT_THAT(job_->save(10, true), all_succeed());
  ASSERT_THAT(job_->save(20), all_succeed());
  lose_both_copies();
  const fs::path away = folder_.path() / "away";
  fs::rename(options_.folder, away);
  EXPECT_THAT(job_->restore(), all_try_again("is gone"));
  EXPECT_THAT(job_->save(1), all_try_again("nothing is saved"));
  fs::rename(away, options_.folder);
  fs::rename(file("part-2"), away);
  EXPECT_THAT(job_->restore(), all_refuse("part-2"));
  EXPECT_FALSE(job_->may_start_again);
  EXPECT_THAT(job_->save(1), all_refuse("nothing is saved"));
  fs::rename(away, file("part-2"));
  job_->expect_to_resume_from(10);
}

TEST_F(TwoLevels, TheLogKnowsTheFolderEvenIfNoProcessDoes) {
  start(1h);
  ASSERT_THAT(job_->save(10, true), all_succeed());
  ASSERT_THAT(job_->save(20), all_succeed());
  for (Rank rank = 0; rank < 4; ++rank) job_->replace(rank);
  job_->next_view();
  fs::remove_all(file(""));
  EXPECT_THAT(job_->restore(), all_refuse("is gone"));
  EXPECT_FALSE(job_->may_start_again);
}

TEST_F(TwoLevels, TheLogKnowsOfTheLastSaveThatWasConfirmedInTheFolder) {
  start(1h);
  ASSERT_THAT(job_->save(10, true), all_succeed());
  const fs::path older = folder_.path() / "older";
  fs::copy(options_.folder, older, fs::copy_options::recursive);
  ASSERT_THAT(job_->save(20, true), all_succeed());
  for (Rank rank = 0; rank < 4; ++rank) job_->replace(rank);
  job_->next_view();
  fs::remove_all(options_.folder);
  fs::rename(older, options_.folder);
  EXPECT_THAT(job_->restore(), all_refuse("is gone"));
}

TEST_F(TwoLevels, ARunThatHasLostItsFolderIsToldAndChangesNothingThere) {
  start(1ms);
  {
    Job twin(2, options_);
    ASSERT_THAT(twin.restore(), all_succeed());
    ASSERT_THAT(twin.save(77, true), all_succeed());
  }
  ASSERT_THAT(job_->save(10), all_succeed());
  await_warning("another run has taken over");
  EXPECT_TRUE(eventually([&] { return job_->save(20).front().code == ErrorCode::bad_checkpoint; }));
  EXPECT_THAT(job_->finish(), all_refuse("another run has taken over"));
  lose_both_copies();
  EXPECT_THAT(job_->restore(), all_refuse("another run has taken over"));
  EXPECT_EQ(step_of_a_new_job(), 77);
}

TEST_F(TwoLevels, AViewNeverGetsPartsOfBothLevels) {
  start(1h);
  ASSERT_THAT(job_->save(10, true), all_succeed());
  ASSERT_THAT(job_->save(20), all_succeed());
  for (const auto& [rank, restored] : job_->on_all<Restored>([&](Rank own, auto then) {
         job_->members.at(own).restore(job_->views[own], {0}, then);
       }))
    *const_cast<std::byte*>(restored.blocks.back().bytes.data()) ^= std::byte{1};
  EXPECT_THAT(job_->restore(), Each(Field(&Error::code, ErrorCode::revoked)));
  job_->expect_to_resume_from(10);
  EXPECT_TRUE(job_->has_fallen_back);
}

TEST_F(TwoLevels, APinThatChangesDuringTheWriteIsNotPublished) {
  start(1ms);
  hang_at("open", "part-0");
  const auto tile = std::make_shared<Bytes>(pattern(mib));
  const auto saves = job_->errors_of([&](Rank rank, auto done) {
    job_->members.at(rank).save(
        10, std::vector(rank == 0 ? 1 : 0, SavedBlock{.pinned = {*tile, tile}}), done);
  });
  ASSERT_THAT(saves, all_succeed());
  hangs_.next();
  tile->front() ^= std::byte{1};
  release();
  await_warning("is in memory only: rank 0: the copy of part 0 is damaged");
  EXPECT_EQ(step_of_a_new_job(), 0);
}

TEST_F(TwoLevels, MisuseIsRefused) {
  start(1h);
  const auto saves = job_->errors_of([&](Rank rank, auto done) {
    job_->members.at(rank).save(10, {}, done, {.to_folder = rank == 2});
  });
  EXPECT_THAT(saves, all_fail_with(ErrorCode::invalid_argument, "in `to_folder`"));
  Nodes nodes(1);
  EXPECT_THROW(Checkpoints(nodes[0], {.folder_every = 1s}), Exception);
  EXPECT_THROW(Checkpoints(nodes[0], {options_.folder, "a test", -1s}), Exception);
}

TEST_F(InAFolder, NoMemberHandlesMoreFilesThanItsShare) {
  constexpr Rank size = 4;
  constexpr PartId parts = 100;
  Job job(size, options_);
  job.start_and_save(1);
  std::mutex mutex;
  std::map<std::thread::id, PartId> operations;  // Each member has one thread for files.
  const auto save = [&] {
    return job.errors_of([&](Rank rank, auto done) {
      std::vector<SavedBlock> blocks;
      for (PartId part = rank; part < parts; part += size) blocks.push_back({part});
      job.members.at(rank).save(2, blocks, done);
    });
  };
  ASSERT_THAT(save(), all_succeed());
  const FileHook hook(options_.folder, [&](const std::string& operation) {
    const std::scoped_lock lock(mutex);
    if (operation.find("/part-") != std::string::npos) ++operations[std::this_thread::get_id()];
    return 0;
  });
  ASSERT_THAT(save(), all_succeed());
  EXPECT_THAT(job.finish(), all_succeed());
  ASSERT_EQ(operations.size(), size);
  // A file is opened, written, flushed, closed, looked at and removed. Its predecessor is removed.
  // The leader also reads one header, of what `finish` has withdrawn.
  for (const auto& [thread, count] : operations) EXPECT_LE(count, 7 * parts / size + 2);
  EXPECT_EQ(attempts(), 0);
}

}  // namespace
}  // namespace landfall::test::saving
