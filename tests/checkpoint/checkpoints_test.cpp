#include "landfall/checkpoints.hpp"

#include <sys/mman.h>

#include <deque>
#include <fstream>
#include <numeric>
#include <set>
#include <thread>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::HasSubstr;

constexpr PartId part_count = 4;

/// A part has an empty block, a record and a tile, which differ with the part and the step.
Bytes block_of(std::uint64_t step, PartId part, BlockKey key) {
  return pattern(std::array{0UL, 100UL, mib + 1}.at(key), step * 1000 + part * 10UL + key);
}

auto all_succeed() { return Each(Field(&Error::code, ErrorCode::ok)); }
auto all_fail_with(ErrorCode code, const std::string& words) {
  return Each(AllOf(Field(&Error::code, code), Field(&Error::message, HasSubstr(words))));
}

/// A job in this process, whose members make each call together.
class Job {
 public:
  Job(Rank size, const CheckpointOptions& options) : Job(size, [=](Rank) { return options; }) {}
  Job(Rank size, std::function<CheckpointOptions(Rank)> options)
      : nodes(size), options_(std::move(options)) {
    nodes.start_keeper();
    for (Rank rank = 0; rank < size; ++rank) members.try_emplace(rank, nodes[rank], options_(rank));
    next_view();
  }

  void next_view() {
    for (auto& [rank, next] :
         on_all<NextView>([&](Rank rank, auto then) { nodes[rank].next_view(then); })) {
      if (!next.ok()) throw std::runtime_error(next.error.message);
      views[rank] = next.view;
    }
  }
  /// The rank goes with all that it holds.
  void lose(Rank rank) {
    members.erase(rank);
    nodes.destroy(rank);
  }
  void replace(Rank rank) {
    members.erase(rank);
    nodes.replace(rank);
    members.try_emplace(rank, nodes[rank], options_(rank));
  }

  [[nodiscard]] std::vector<PartId> parts_of(Rank rank) const {
    std::vector<PartId> parts;
    const std::vector<Rank> owners = deal_parts(views.at(rank), part_count);
    for (PartId part = 0; part < part_count; ++part) {
      if (owners[part] == rank) parts.push_back(part);
    }
    return parts;
  }
  std::vector<SavedBlock> blocks_of(Rank rank, std::uint64_t step) {
    std::vector<SavedBlock> blocks;
    for (const BlockKey key : {0, 1, 2}) {
      for (const PartId part : parts_of(rank))
        blocks.push_back({part, key, memory_.emplace_back(block_of(step, part, key))});
    }
    return blocks;
  }

  template <typename Result = Completion>
  std::map<Rank, Result> on_all(const auto& post) {
    std::map<Rank, Inbox<Result>> inboxes;
    for (const auto& [rank, member] : members) post(rank, inboxes[rank]);
    std::map<Rank, Result> results;
    for (const auto& [rank, inbox] : inboxes) results[rank] = inbox.next();
    return results;
  }
  std::vector<Error> errors_of(const auto& post) {
    std::vector<Error> errors;
    for (const auto& [rank, done] : on_all(post)) errors.push_back(done.error);
    return errors;
  }

  std::vector<Error> save(std::uint64_t step) {
    auto errors = errors_of(
        [&](Rank rank, auto done) { members.at(rank).save(step, blocks_of(rank, step), done); });
    for (Bytes& block : memory_) std::ranges::fill(block, std::byte{});
    return errors;
  }

  /// Checks that all members get the same step, and the bytes of that step.
  std::vector<Error> restore() {
    std::vector<Error> errors;
    std::set<std::pair<Restored::State, std::uint64_t>> found;
    for (const auto& [rank, restored] : on_all<Restored>([&](Rank rank, auto then) {
           members.at(rank).restore(views[rank], parts_of(rank), then);
         })) {
      errors.push_back(restored.error);
      found.emplace(state = restored.state, step = restored.step);
      const bool has_blocks = restored.ok() && state == Restored::State::saved;
      EXPECT_EQ(restored.blocks.size(), has_blocks ? 3 * parts_of(rank).size() : 0);
      for (std::size_t i = 0; i < restored.blocks.size(); ++i) {
        const auto& [part, key, bytes] = restored.blocks[i];
        EXPECT_EQ(part, parts_of(rank).at(i / 3));
        EXPECT_TRUE(key == i % 3 && std::ranges::equal(bytes, block_of(step, part, key)));
      }
    }
    EXPECT_EQ(found.size(), 1);
    return errors;
  }
  void expect_to_resume_from(std::uint64_t expected) {
    next_view();
    EXPECT_THAT(restore(), all_succeed());
    EXPECT_EQ(step, expected);
  }
  void start_and_save(std::uint64_t first_step) {
    EXPECT_THAT(restore(), all_succeed());
    EXPECT_EQ(state, Restored::State::fresh);
    EXPECT_THAT(save(first_step), all_succeed());
  }

  Nodes nodes;
  std::map<Rank, View> views;
  // From the last restore.
  Restored::State state{};
  std::uint64_t step = 0;

 private:
  std::function<CheckpointOptions(Rank)> options_;
  std::deque<Bytes> memory_;

 public:
  std::map<Rank, Checkpoints> members;
};

class InAFolder : public testing::Test {
 protected:
  [[nodiscard]] std::size_t attempts() const {
    return std::distance(fs::directory_iterator(options_.folder), {});
  }
  [[nodiscard]] fs::path file(const std::string& name) const {
    return fs::directory_iterator(options_.folder)->path() / name;
  }

  TemporaryFolder folder_;
  CheckpointOptions options_{folder_.path() / "new/folder", "a test"};
};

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
  EXPECT_THAT(save_with(20, {}), refused("0 members save part 2"));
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
  EXPECT_THAT(job_.errors_of([&](Rank rank, auto done) { job_.members.at(rank).finish(done); }),
              all_succeed());
  job_.lose(1);
  // A member whose `finish` has failed in the last barrier knows as little as this one.
  job_.members.erase(2);
  job_.members.try_emplace(2, job_.nodes[2], GetParam() ? options_ : CheckpointOptions());
  job_.expect_to_resume_from(0);
  EXPECT_EQ(job_.state, Restored::State::finished);
  EXPECT_TRUE(!GetParam() || attempts() == 0);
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
  EXPECT_THAT(job.save(20), all_fail_with(ErrorCode::bad_checkpoint, "keeper"));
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
  EXPECT_THAT(other.save(20), all_fail_with(ErrorCode::invalid_argument, "after `restore`"));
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

TEST_F(InAFolder, ASaveFailsIfTheFolderIsNotShared) {
  Job job(2, [&](Rank rank) { return CheckpointOptions{folder_.path() / std::to_string(rank)}; });
  EXPECT_THAT(job.restore(), all_succeed());
  EXPECT_THAT(job.save(10), all_fail_with(ErrorCode::bad_checkpoint, "all hosts must share"));
  job.expect_to_resume_from(0);
}

TEST_F(InAFolder, AFailedWriteCostsOnlyThatCheckpoint) {
  const fs::path link = folder_.path() / "link";
  Job job(4, [&](Rank rank) { return rank == 3 ? CheckpointOptions{link, "a test"} : options_; });
  fs::create_directories(options_.folder);
  fs::create_directory_symlink(options_.folder, link);
  job.start_and_save(10);

  fs::remove(link);
  std::ofstream(link) << "no folder";
  EXPECT_THAT(job.save(20), all_fail_with(ErrorCode::bad_checkpoint, "rank 3: cannot make"));
  EXPECT_EQ(attempts(), 1);
  fs::remove(link);
  fs::create_directory_symlink(options_.folder, link);
  EXPECT_THAT(job.restore(), all_succeed());
  EXPECT_EQ(job.step, 10);
  EXPECT_THAT(job.save(30), all_succeed());
}

}  // namespace
}  // namespace landfall::test
