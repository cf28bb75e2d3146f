#include "landfall/checkpoints.hpp"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <thread>

#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

class Anywhere : public InAFolder, public testing::WithParamInterface<bool> {
 protected:
  Job job_{4, GetParam() ? options_ : CheckpointOptions()};
};
INSTANTIATE_TEST_SUITE_P(, Anywhere, testing::Bool(),
                         [](auto in_folder) { return in_folder.param ? "Folder" : "Memory"; });

TEST_P(Anywhere, AReplacementGetsTheLastCheckpoint) {
  job_.start_and_save(10);
  EXPECT_THAT(job_.save(20), all_succeed());
  job_.replace(0);
  job_.expect_to_resume_from(20);
  EXPECT_THAT(job_.save(30), all_succeed());
  job_.expect_to_resume_from(30);
}

// Ranks 0 and 2 keep each other's copies, so this needs each restore to make up for a loss.
TEST_P(Anywhere, OneCheckpointOutlivesAllRanksButOneInTurn) {
  job_.start_and_save(10);
  for (const Rank rank : {0, 2, 3}) {
    job_.lose(rank);
    job_.expect_to_resume_from(10);
  }
  EXPECT_THAT(job_.save(20), all_succeed());
  job_.expect_to_resume_from(20);
}

TEST(HeavyCheckpoint, HasAsManyPartsAsTheLimitAllows) {
  Job job(2, CheckpointOptions());
  EXPECT_THAT(job.restore(), all_succeed());
  std::vector<PartId> numbers(max_parts);
  std::iota(numbers.begin(), numbers.end(), 0);
  EXPECT_THAT(job.errors_of([&](Rank rank, auto done) {
    std::vector<SavedBlock> blocks;
    for (PartId part = rank; part < max_parts; part += 2)
      blocks.push_back({part, 0, std::span(&numbers[part], 1)});
    job.members.at(rank).save(1, std::move(blocks), done);
  }),
              all_succeed());
  job.lose(1);
  job.next_view();
  const Inbox<Restored> restored;
  job.members.at(0).restore(job.views[0], numbers, restored);
  const auto number_in = [](const RestoredBlock& block) { return block.bytes.as<PartId>()[0]; };
  EXPECT_TRUE(std::ranges::equal(restored.next().blocks, numbers, {}, number_in));
}

TEST(InMemory, ACopyThatNobodyAsksForIsReplacedToo) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  for (const Rank rank : {0, 2}) {
    job.replace(rank);
    job.next_view();
    for (const auto& [member, restored] : job.on_all<Restored>(
             [&](Rank own, auto then) { job.members.at(own).restore(job.views[own], {}, then); })) {
      EXPECT_TRUE(restored.ok()) << restored.error.message;
    }
  }
  job.expect_to_resume_from(10);
}

TEST_P(Anywhere, AViewThatEndsDuringASaveLeavesOneWholeCheckpoint) {
  job_.start_and_save(1);
  job_.expect_to_resume_from(1);
  const Clock::time_point began = Clock::now();
  EXPECT_THAT(job_.save(2), all_succeed());
  const Clock::duration whole_save = Clock::now() - began;
  for (std::uint64_t last = 2, step = 3; step < 15; last = job_.step, ++step) {
    const std::vector errors = job_.errors_of([&](Rank rank, auto done) {
      job_.members.at(rank).save(step, job_.blocks_of(rank, step), done);
      if (rank != 3) return;
      std::this_thread::sleep_for(whole_save * (step - 3) / 10);
      job_.views[step % 4].channel().revoke("a fault");
    });
    job_.replace(step % 4);
    job_.next_view();
    ASSERT_THAT(job_.restore(), all_succeed());
    const bool was_confirmed = std::ranges::count(errors, ErrorCode::ok, &Error::code) > 0;
    EXPECT_TRUE(job_.step == step || (job_.step == last && !was_confirmed)) << job_.step;
  }
}

TEST_P(Anywhere, MisuseFailsAllMembersAlikeAndLosesNothing) {
  const auto refused = [](const char* words) {
    return all_fail_with(ErrorCode::invalid_argument, words);
  };
  EXPECT_THAT(job_.save(1), refused("must come after `restore`"));
  job_.start_and_save(10);
  const auto save_with = [&](std::uint64_t step, const std::vector<SavedBlock>& blocks) {
    return job_.errors_of([&](Rank rank, auto done) {
      job_.members.at(rank).save(rank == 2 ? step : 20,
                                 rank == 2 ? blocks : job_.blocks_of(rank, 20), done);
    });
  };
  EXPECT_THAT(save_with(21, {{2}}), refused("and other members another"));
  EXPECT_THAT(save_with(20, {{2}, {1}}), refused("2 members save part 1"));
  EXPECT_THAT(save_with(20, {{UINT32_MAX}}), refused("at most 262144 parts"));
  EXPECT_THAT(save_with(20, {{2, 0, {nullptr, 8}}}), refused("null pointer"));
  constexpr std::size_t bad_bytes = 4096;
  void* const bad = mmap(nullptr, bad_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_THAT(save_with(20, {{2, 0, {bad, bad_bytes}}}), refused("part 2 is unreadable"));
  munmap(bad, bad_bytes);
  for (const auto& [rank, restored] : job_.on_all<Restored>([&](Rank own, auto then) {
         job_.members.at(own).restore(job_.views[own], {own + 1}, then);
       })) {
    EXPECT_THAT(std::vector{restored.error}, refused("rank 3: there is no part 4"));
  }
  job_.expect_to_resume_from(10);
}

TEST_P(Anywhere, AnyPartsMayBeEmpty) {
  EXPECT_THAT(job_.restore(), all_succeed());
  std::uint64_t step = 0;
  for (const std::set<Rank>& idle : {std::set<Rank>{3}, {0, 2}, {0, 1, 2, 3}, {}}) {
    ++step;
    EXPECT_THAT(job_.errors_of([&](Rank rank, auto done) {
      job_.members.at(rank).save(
          step, idle.contains(rank) ? std::vector<SavedBlock>() : job_.blocks_of(rank, step), done);
    }),
                all_succeed());
    job_.replace(3);
    job_.next_view();
    for (const auto& [rank, restored] : job_.on_all<Restored>([&](Rank own, auto then) {
           job_.members.at(own).restore(job_.views[own], {own}, then);
         })) {
      EXPECT_EQ(restored.step, step) << restored.error.message;
      EXPECT_EQ(restored.blocks.size(), idle.contains(rank) ? 0 : 3);
    }
  }
}

TEST_P(Anywhere, APartThatNobodyHasRestoredIsKept) {
  job_.start_and_save(10);
  job_.lose(3);
  job_.next_view();
  job_.on_all<Restored>(
      [&](Rank rank, auto then) { job_.members.at(rank).restore(job_.views[rank], {rank}, then); });
  const auto refused = all_fail_with(ErrorCode::invalid_argument, "no member has restored part 3");
  const auto save_three = [&](Rank rank, auto done) {
    job_.members.at(rank).save(20, {{rank}}, done);
  };
  EXPECT_THAT(job_.errors_of(save_three), refused);
  EXPECT_THAT(job_.finish(), refused);
  job_.expect_to_resume_from(10);
  EXPECT_THAT(job_.errors_of(save_three), all_succeed());

  // Part 3 is empty now, so nobody need want it.
  job_.next_view();
  job_.on_all<Restored>(
      [&](Rank rank, auto then) { job_.members.at(rank).restore(job_.views[rank], {rank}, then); });
  EXPECT_THAT(job_.finish(), all_succeed());
}

TEST_P(Anywhere, ABlocksFileMayBeTruncatedDuringASave) {
  constexpr std::size_t size = 8 * mib;
  const int file = memfd_create("block", 0);
  void* const block = mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  EXPECT_THAT(job_.restore(), all_succeed());
  for (int step = 1; step <= 100; ++step) {
    ASSERT_EQ(ftruncate(file, size), 0);
    EXPECT_THAT(
        job_.errors_of([&](Rank rank, auto done) {
          job_.members.at(rank).save(step, {{rank, 0, {block, rank == 3 ? size : 0}}}, done);
          if (rank != 3) return;
          std::this_thread::sleep_for(std::chrono::microseconds(step * 397 % 5000));
          EXPECT_EQ(ftruncate(file, 0), 0);
        }),
        testing::AnyOf(all_succeed(), all_fail_with(ErrorCode::invalid_argument, "unread")));
  }
  munmap(block, size);
  close(file);
}

TEST_P(Anywhere, AFailureWithNoCallbackReachesTheNextDrain) {
  job_.start_and_save(10);
  for (auto& [rank, member] : job_.members) member.save(20 + rank, {}, {});
  EXPECT_THAT(job_.errors_of([&](Rank rank, auto done) { job_.nodes[rank].drain(done); }),
              all_fail_with(ErrorCode::invalid_argument, "other members another"));
}

TEST_P(Anywhere, ANodeHasOnlyOne) {
  const auto another = [&] { const Checkpoints second(job_.nodes[0]); };
  const auto is_refused = testing::ThrowsMessage<Exception>(HasSubstr("only one `Checkpoints`"));
  EXPECT_THAT(another, is_refused);
  job_.start_and_save(10);
  EXPECT_THAT(job_.finish(), all_succeed());
  job_.members.erase(0);
  EXPECT_THAT(another, is_refused);
}

TEST_P(Anywhere, AClosedNodeRestoresNothing) {
  EXPECT_THAT(job_.restore(), all_succeed());
  for (const Rank rank : {0, 1, 2, 3}) job_.nodes[rank].close();
  EXPECT_THAT(job_.restore(), all_fail_with(ErrorCode::closed, ""));
}

TEST(InMemory, AMemberThatClosesWithItsCopiesEndsTheView) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  const Inbox<Completion> receives;
  job.views[0].channel().receive(2, 0, {}, receives);
  job.lose(1);
  EXPECT_THAT(receives.next(std::chrono::seconds(10)), FailedWith(ErrorCode::revoked));
  job.expect_to_resume_from(10);
  job.lose(3);
  job.expect_to_resume_from(10);
}

TEST(InMemory, AMemberThatThrowsEndsTheViewItself) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  const Inbox<Completion> receives;
  job.views[0].channel().receive(2, 0, {}, receives);
  const auto fail = [&] {
    const auto member = job.members.extract(1);
    throw std::runtime_error("a failure");
  };
  EXPECT_ANY_THROW(fail());
  EXPECT_THAT(receives.next(std::chrono::seconds(10)), FailedWith(ErrorCode::revoked));
}

TEST(InMemory, TheViewGoesOnIfBothCopiesOfAPartHaveLeft) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  const Inbox<Completion> receives;
  job.views[0].channel().receive(2, 0, {}, receives);
  const std::jthread closing([&] { job.nodes[1].close(); });
  job.nodes[3].close();
  EXPECT_TRUE(receives.stays_empty(std::chrono::seconds(3)));
}

TEST_P(Anywhere, AJobThatHasKeptItsSizeNeedNotRestoreAllThatItHasSaved) {
  job_.start_and_save(10);
  job_.replace(3);
  job_.next_view();
  job_.on_all<Restored>(
      [&](Rank rank, auto then) { job_.members.at(rank).restore(job_.views[rank], {0}, then); });
  EXPECT_THAT(job_.finish(), all_succeed());
}

// That is what `exit` does in a forked child.
TEST_F(InAFolder, AChildThatFlushesItsStreamsDamagesNoPart) {
  Job job(1, options_);
  EXPECT_THAT(job.restore(), all_succeed());
  const Bytes record = pattern(100);
  const Inbox<Completion> saves;
  job.members.at(0).save(1, std::vector<SavedBlock>(200'000, {0, 0, record}), saves);
  while (saves.size() == 0) {
    const pid_t child = fork();
    if (child == 0) {
      fcloseall();
      raise(SIGKILL);
    }
    waitpid(child, nullptr, 0);
  }
  EXPECT_THAT(saves.next(), Succeeded());
  const Inbox<Restored> restores;
  job.members.at(0).restore(job.views[0], {0}, restores);
  EXPECT_EQ(restores.next().blocks.size(), 200'000);
}

TEST_P(Anywhere, TheWorkIsNotFinishedUntilEveryMemberSaysSo) {
  job_.start_and_save(10);
  const Inbox<Completion> finishes;
  for (const Rank rank : {0, 1, 2}) job_.members.at(rank).finish(finishes);
  EXPECT_TRUE(finishes.stays_empty());
  job_.replace(3);
  job_.expect_to_resume_from(10);
}

TEST_F(InAFolder, AKeeperWithAnOldLogForgetsNoSaveAlthoughTheLeaderIsLostToo) {
  Job job(4, options_);
  job.start_and_save(10);
  EXPECT_THAT(job.save(20), all_succeed());
  job.nodes.stop_keeper();
  ASSERT_TRUE(fs::remove(job.nodes.job_dir() / "log-3"));
  job.lose(0);
  job.nodes.start_keeper();
  // Until the survivors have reported, a replacement would write on the old log.
  EXPECT_TRUE(eventually([&] { return exists(job.nodes.job_dir() / "log-3"); }));
  job.replace(0);
  job.expect_to_resume_from(20);
}

TEST_P(Anywhere, ALaterViewHearsThatTheWorkIsFinished) {
  job_.start_and_save(10);
  EXPECT_THAT(job_.finish(), all_succeed());
  job_.lose(1);
  job_.expect_to_resume_from(0);
  EXPECT_EQ(job_.state, Restored::State::finished);
  EXPECT_TRUE(!GetParam() || attempts() == 0);
}

TEST_P(Anywhere, AMemberThatHasMissedTheFinalCommitLearnsOfItFromTheLog) {
  job_.start_and_save(10);
  EXPECT_THAT(
      job_.errors_of([&](Rank rank, auto done) { job_.views[rank].commit({final_commit}, done); }),
      all_succeed());
  job_.expect_to_resume_from(0);
  EXPECT_EQ(job_.state, Restored::State::finished);
}

TEST_P(Anywhere, DestroyingOneMemberEndsAPendingSave) {
  job_.start_and_save(10);
  const Inbox<Completion> saves;
  for (const Rank rank : {0, 1}) job_.members.at(rank).save(20, job_.blocks_of(rank, 20), saves);
  job_.members.erase(0);
  EXPECT_THAT(saves.next(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(saves.next(), FailedWith(ErrorCode::revoked));
}

TEST(InMemory, TheLossOfBothCopiesIsNamedAndTheJobMayStartAgain) {
  Job job(4, CheckpointOptions());
  job.start_and_save(10);
  job.lose(1);
  job.lose(3);
  job.next_view();
  EXPECT_THAT(job.restore(), all_fail_with(ErrorCode::bad_checkpoint, "step 10 is lost"));
  EXPECT_THAT(job.save(5), all_succeed());
  job.expect_to_resume_from(5);
}

TEST(InMemory, AKeeperThatIsDownCostsCheckpointsAndNotTheView) {
  Job job(3, CheckpointOptions());
  job.start_and_save(10);
  job.nodes.stop_keeper();
  EXPECT_THAT(job.save(20), all_fail_with(ErrorCode::save_skipped, "keeper"));
  job.nodes.start_keeper();
  EXPECT_THAT(job.save(30), all_succeed());
  job.replace(0);
  job.expect_to_resume_from(30);
}

TEST(InMemory, MembersMustShareASubject) {
  Job job(3, [](Rank rank) { return CheckpointOptions{.subject = rank == 2 ? "b" : "a"}; });
  EXPECT_THAT(job.restore(), all_fail_with(ErrorCode::invalid_argument, "rank 2: its checkpoints"));
}

TEST_F(InAFolder, ANewJobResumesOnAnyNumberOfRanks) {
  Job(4, options_).start_and_save(10);
  std::uint64_t step = 10;
  for (const Rank size : {3, 6, 1}) {
    Job job(size, options_);
    job.expect_to_resume_from(step);
    EXPECT_THAT(job.save(++step), all_succeed());
    EXPECT_EQ(attempts(), 1);
  }
}

TEST_F(InAFolder, AnotherJobsCheckpointIsNeitherReadNorOverwritten) {
  Job(2, options_).start_and_save(10);
  Job other(2, CheckpointOptions{options_.folder, "another"});
  EXPECT_THAT(other.restore(), all_fail_with(ErrorCode::bad_checkpoint, "use another folder"));
  EXPECT_THAT(other.save(20), all_fail_with(ErrorCode::bad_checkpoint, "use another folder"));
  Job(2, options_).expect_to_resume_from(10);
}

TEST_F(InAFolder, OneTornOrMissingFileFailsEveryMember) {
  Job(4, options_).start_and_save(10);
  Job job(4, options_);
  fs::resize_file(file("part-2"), 5000);
  EXPECT_THAT(job.restore(), all_fail_with(ErrorCode::bad_checkpoint, "part-2 is cut short"));
  fs::remove(file("part-1"));
  EXPECT_THAT(job.restore(), all_fail_with(ErrorCode::bad_checkpoint, "part-1: No such file"));
}

TEST_F(InAFolder, NoWorkBeginsIfTheFolderIsNotShared) {
  Job job(2, [&](Rank rank) {
    return CheckpointOptions{folder_.path() / std::to_string(rank), "a test"};
  });
  EXPECT_THAT(job.restore(), all_try_again("all hosts must share"));
  EXPECT_THAT(job.save(10), all_try_again("nothing is saved"));
  fs::remove(folder_.path() / "1");
  fs::create_directory_symlink("0", folder_.path() / "1");
  job.start_and_save(10);
}

TEST_F(InAFolder, AFailedWriteCostsOnlyThatCheckpoint) {
  const fs::path link = folder_.path() / "link";
  Job job(4, [&](Rank rank) { return rank == 3 ? CheckpointOptions{link, "a test"} : options_; });
  fs::create_directories(options_.folder);
  fs::create_directory_symlink(options_.folder, link);
  job.start_and_save(10);

  fs::remove(link);
  std::ofstream(link) << "no folder";
  EXPECT_THAT(job.save(20), all_fail_with(ErrorCode::save_skipped, "rank 3: cannot make"));
  EXPECT_EQ(attempts(), 1);
  fs::remove(link);
  fs::create_directory_symlink(options_.folder, link);
  EXPECT_THAT(job.restore(), all_succeed());
  EXPECT_EQ(job.step, 10);
  EXPECT_THAT(job.save(30), all_succeed());
}

}  // namespace
}  // namespace landfall::test::saving
