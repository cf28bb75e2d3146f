// No call waits for a disk, a worker or a keeper for longer than it should.
#include <future>
#include <thread>

#include "tests/checkpoint/file_hook.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

using namespace std::chrono_literals;

/// Rank 1's disk stops answering in the middle of a tile.
class WithAHungDisk : public InAFolder {
 protected:
  WithAHungDisk() {
    job_.start_and_save(10);
    EXPECT_THAT(warnings_.next(), HasSubstr(options_.folder + " holds no checkpoint"));
  }
  ~WithAHungDisk() override { release_.set_value(); }

  void hang_at(const std::string& verb) {
    hook_.emplace(options_.folder, [verb, hangs = hangs_, release = release_.get_future().share()](
                                       const std::string& operation) {
      if (!operation.starts_with(verb) || !operation.ends_with("part-1")) return 0;
      hangs(true);
      release.wait();
      return 0;
    });
  }
  void start_save() {
    hang_at("write");
    for (const Rank rank : {0, 1})
      job_.members.at(rank).save(20, job_.blocks_of(rank, 20), saves_.at(rank));
    hangs_.next();
  }

  Inbox<std::string> warnings_;
  Inbox<bool> hangs_;
  std::array<Inbox<Completion>, 2> saves_;
  std::promise<void> release_;
  std::optional<FileHook> hook_;
  Job job_{2, options_, [warnings = warnings_](Options& options) {
             options.warn_after = 1s;
             options.log_sink = [warnings](LogLevel, std::string_view text) {
               if (text.find("/saves") != std::string::npos) warnings(std::string(text));
             };
           }};
};

TEST_F(WithAHungDisk, ASaveNamesTheFileAndWaitsUntilTheViewEnds) {
  start_save();
  std::string warning;
  while (warning.find("part-1 ") == std::string::npos) warning = warnings_.next();
  EXPECT_THAT(warning, HasSubstr("the disk of rank 1"));
  EXPECT_TRUE(saves_[0].stays_empty() && saves_[1].stays_empty());
  job_.views[0].channel().revoke("a fault");
  for (const auto& save : saves_) EXPECT_THAT(save.next(10s), FailedWith(ErrorCode::revoked));
  hook_.reset();
  job_.expect_to_resume_from(10);
  EXPECT_THAT(job_.save(30), all_succeed());
}

TEST_F(WithAHungDisk, ASaveFailsWhenItsNodeCloses) {
  start_save();
  job_.nodes[1].close();
  for (const auto& save : saves_) EXPECT_FALSE(save.next(10s).ok());
}

TEST_F(WithAHungDisk, ASaveFailsWhenAnotherMemberCloses) {
  start_save();
  job_.nodes[0].close();
  EXPECT_TRUE(calls_for_next_view(saves_[1].next(10s).error.code));
}

TEST_F(WithAHungDisk, ARestoreEndsWithItsCheckpoints) {
  hang_at("read");
  const Inbox<Restored> restores;
  for (const Rank rank : {0, 1}) job_.members.at(rank).restore(job_.views[rank], {rank}, restores);
  hangs_.next();
  job_.members.erase(1);
  for (int each = 0; each < 2; ++each) EXPECT_EQ(restores.next(10s).error.code, ErrorCode::revoked);
}

TEST(InMemory, TheOnlyWorkerCanDestroyCheckpointsWithASavePending) {
  Job job(2, CheckpointOptions());
  job.start_and_save(10);
  const Inbox<Completion> saves;
  const Inbox<bool> destructions;
  job.members.at(0).save(20, job.blocks_of(0, 20), saves);
  job.nodes.pool(0).submit([&job, destructions] { destructions(job.members.erase(0) == 1); });
  EXPECT_TRUE(destructions.next(10s));
  EXPECT_THAT(saves.next(), FailedWith(ErrorCode::revoked));
}

TEST_F(InAFolder, FinishOutwaitsAKeeperThatIsBrieflyDown) {
  Job job(2, options_, [](Options& options) { options.peer_timeout = 3s; });
  job.start_and_save(10);
  job.nodes.stop_keeper();
  const Inbox<Completion> finishes;
  for (const Rank rank : {0, 1}) job.members.at(rank).finish(finishes);
  EXPECT_TRUE(finishes.stays_empty(7s));
  job.nodes.start_keeper();
  for (int each = 0; each < 2; ++each) EXPECT_THAT(finishes.next(), Succeeded());
  EXPECT_EQ(attempts(), 0);
}

}  // namespace
}  // namespace landfall::test::saving
