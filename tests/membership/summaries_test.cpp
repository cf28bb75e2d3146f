// What a launcher's log keeps of the stages that are long over.

#include <gtest/gtest.h>
#include <malloc.h>

#include "landfall/view.hpp"
#include "membership/desk.hpp"

namespace landfall::membership {
namespace {

using Kind = Entry::Kind;

constexpr Rank size = 512;

class Summaries : public testing::Test {
 protected:
  void enter(const Entry& entry) {
    writer_.refresh();
    writer_.forget_details();
    storage_->offer(writer_.length(), entry);
  }

  /// Its last rank is retired on the way, and the log has none of the closes.
  Roster run_stage(std::uint16_t port = 7000) {
    const std::uint64_t stage = ++stages_;
    const wire::Run run{1, static_cast<std::uint8_t>(stage), static_cast<std::uint8_t>(stage >> 8)};
    Roster roster;
    for (Rank rank = 0; rank < size; ++rank) {
      const wire::Endpoint endpoint{.port = static_cast<std::uint16_t>(port + rank)};
      roster.push_back(
          {.life = stage << 16 | rank, .rank = rank, .endpoint = endpoint, .run = run});
    }
    enter({Kind::found, roster, stage, "program"});
    enter({Kind::retire, {roster.back()}, Entry::witnessed});
    enter({Kind::view, {roster[0]}, 1});
    for (const std::uint64_t number : {std::uint64_t{1}, std::uint64_t{2}, final_commit})
      enter({Kind::commit, {roster[0]}, number, "note"});
    desk_.decide(Clock::now());
    return roster;
  }
  void run_stages(int count) {
    while (count-- > 0) run_stage();
  }

  /// As a new agent gets it.
  std::size_t copy_into(Storage& copy) const {
    std::size_t bytes = 0;
    for (std::uint64_t length = 0; length < desk_.log().length();) {
      for (const Entry& entry : storage_->read(length)) {
        bytes += encode(entry).size();
        copy.offer(std::exchange(length, length + entry.indices()), entry);
      }
    }
    return bytes;
  }

  static void expect_summary(const Job& job, std::uint64_t stage) {
    EXPECT_TRUE(job.is_summed_up() && job.is_done() && job.has_workers());
    EXPECT_EQ(job.stage(), stage);
    EXPECT_EQ(job.program(), "program");
    EXPECT_EQ(job.view().number, 1);
    EXPECT_EQ(job.founded_size(), size);
    EXPECT_FALSE(job.fate_of(size - 2).worker.is_vacancy);
    EXPECT_TRUE(job.fate_of(size - 1).worker.is_vacancy);
    EXPECT_EQ(job.generation_of(size - 1, stage << 16 | (size - 1)), 0);
  }

  std::shared_ptr<Storage> storage_ = storage_for_keeper({});
  Log writer_{storage_};
  Desk desk_{storage_, 1, {.is_launchers = true}};
  std::uint64_t stages_ = 0;
};

TEST_F(Summaries, TakeUnderAKilobyteForAStageOfAnySize) {
  constexpr int stages = 600;  // Their entries fill several volumes.
  run_stages(10);
  const std::size_t bytes_at_first = copy_into(*storage_for_keeper({}));
  const std::size_t heap_at_first = ::mallinfo2().uordblks;
  run_stages(stages - 10);
  EXPECT_LE(::mallinfo2().uordblks, heap_at_first + std::size_t{stages} * 8000);

  Log reader(storage_for_keeper({}));
  EXPECT_LT(copy_into(reader.storage()), bytes_at_first + std::size_t{stages} * 1000);
  reader.refresh();
  EXPECT_EQ(reader.length(), desk_.log().length());
  for (const Log* const log : {&std::as_const(reader), &desk_.log()}) {
    ASSERT_EQ(log->jobs().size(), stages);
    for (std::uint64_t stage = 1; stage <= stages - 8; ++stage) {
      expect_summary(log->jobs()[stage - 1], stage);
      EXPECT_TRUE(log->job_of(stage)->roster().empty());
    }
    EXPECT_EQ(log->jobs()[stages - 8].holders().size(), size - 1);
  }
}

TEST_F(Summaries, ReachAReaderThatHasOnlyTheStartOfTheirStage) {
  run_stage();
  Log reader(storage_);
  reader.apply(storage_->read(0).front());
  const Job& first = reader.jobs().front();
  run_stages(10);

  reader.refresh();
  EXPECT_EQ(reader.jobs().size(), stages_);
  expect_summary(first, 1);
}

TEST_F(Summaries, SpareAStageThatMayRunBesideTheLaterOnes) {
  const Roster outer = run_stage(/*port=*/9000);
  run_stages(40);

  EXPECT_TRUE(desk_.log().find(outer[0].run)->holds(outer[0]));
  EXPECT_TRUE(desk_.log().jobs()[1].is_summed_up());
}

TEST_F(Summaries, LeaveTheOtherStagesTheirPartOfAnEntry) {
  run_stages(8);
  writer_.end_ranks(Kind::retire, std::vector<Rank>{3});
  const Roster gone = {writer_.jobs().front().roster()[4]};
  run_stages(2);
  writer_.end({Kind::retire, gone});  // It is too late for that, so it must give up.

  Log reader(storage_);
  reader.refresh();
  for (int stage = 0; stage < 8; ++stage)
    EXPECT_TRUE(reader.jobs()[stage].fate_of(3).last.is_vacancy) << stage;
}

}  // namespace
}  // namespace landfall::membership
