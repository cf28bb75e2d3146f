// Saves in memory that give their blocks back early, and pass on only what has changed.
#include <fstream>
#include <random>

#include "checkpoint/image.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

using Version = std::shared_ptr<Bytes>;

/// Rank R saves part R, and its partner is two ranks on.
class Changes : public testing::Test {
 protected:
  Changes() {
    EXPECT_THAT(job_.restore(), all_succeed());
    for (PartId part = 0; part < part_count; ++part) {
      for (const BlockKey key : {0, 1, 2}) renew(part, key, mib);
    }
  }

  void renew(PartId part, BlockKey key, std::size_t size) {
    state_[part][key] = std::make_shared<Bytes>(pattern(size, ++versions_));
  }

  std::vector<SavedBlock> blocks_of(Rank rank, bool are_pinned) {
    std::vector<SavedBlock> blocks;
    for (const PartId part : job_.parts_of(rank)) {
      for (const auto& [key, bytes] : state_[part]) {
        blocks.push_back(are_pinned ? SavedBlock{part, key, {}, {*bytes, bytes}}
                                    : SavedBlock{part, key, *bytes});
      }
    }
    return blocks;
  }
  std::vector<Error> save(bool are_pinned = false) {
    ++step_;
    return job_.errors_of([&](Rank rank, auto done) {
      job_.members.at(rank).save(step_, blocks_of(rank, are_pinned), done);
    });
  }

  /// Every member restores every part, and checks it. Returns what each has got of part 0.
  std::map<Rank, std::vector<RestoredBlock>> expect_the_state(std::set<Rank> ranks = {0, 1, 2, 3}) {
    std::map<Rank, std::vector<RestoredBlock>> of_part_0;
    for (const auto& [rank, restored] : job_.on_all<Restored>([&](Rank own, auto then) {
           const auto parts =
               ranks.contains(own) ? std::vector<PartId>{0, 1, 2, 3} : std::vector<PartId>();
           job_.members.at(own).restore(job_.views[own], parts, then);
         })) {
      EXPECT_TRUE(restored.ok()) << restored.error.message;
      std::size_t count = 0;
      for (const auto& [part, blocks] : state_) count += ranks.contains(rank) ? blocks.size() : 0;
      EXPECT_EQ(restored.blocks.size(), count);
      for (const RestoredBlock& block : restored.blocks) {
        EXPECT_TRUE(std::ranges::equal(block.bytes, *state_.at(block.part).at(block.key)));
        EXPECT_EQ(reinterpret_cast<std::uintptr_t>(block.bytes.data()) % 64, 0);
        if (block.part == 0) of_part_0[rank].push_back(block);
      }
    }
    return of_part_0;
  }

  std::map<PartId, std::map<BlockKey, Version>> state_;
  std::uint64_t versions_ = 0;
  std::uint64_t step_ = 0;
  Job job_{4, CheckpointOptions()};
};

TEST_F(Changes, BlocksAreReleasedBeforeAnyOtherMemberHasCalled) {
  const Completions released;
  const Completions saved;
  job_.members.at(0).save(1, blocks_of(0, false), saved, {.released = released});
  EXPECT_THAT(released.next(), Succeeded());
  const Bytes before = *state_[0][1];
  std::ranges::fill(*state_[0][1], std::byte{});
  for (const Rank rank : {1, 2, 3}) job_.members.at(rank).save(1, blocks_of(rank, false), saved);
  for (int each = 0; each < 4; ++each) EXPECT_THAT(saved.next(), Succeeded());
  *state_[0][1] = before;
  expect_the_state();
  EXPECT_EQ(released.size(), 0);
}

TEST_F(Changes, ARefusedSaveReleasesItsBlocksToo) {
  EXPECT_THAT(job_.finish(), all_succeed());
  const Completions released;
  const Completions saved;
  job_.members.at(0).save(1, blocks_of(0, false), saved, {.released = released});
  EXPECT_THAT(saved.next(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(released.next(), Succeeded());
}

TEST_F(Changes, BothHoldersKeepTheVeryMemoryOfABlockThatHasNotChanged) {
  for (const bool are_pinned : {false, true}) {
    ASSERT_THAT(save(are_pinned), all_succeed());
    auto before = expect_the_state({0, 2});
    renew(0, 1, mib);
    ASSERT_THAT(save(are_pinned), all_succeed());
    auto after = expect_the_state({0, 2});
    // A pin that is not aligned is restored as a copy.
    for (const Rank holder : are_pinned ? std::vector<Rank>{2} : std::vector<Rank>{0, 2}) {
      for (const BlockKey key : {0, 1, 2})
        EXPECT_EQ(before[holder][key].bytes.data() == after[holder][key].bytes.data(), key != 1);
    }
  }
}

TEST_F(Changes, ALastingBlockDoesNotKeepItsWholeSaveMapped) {
  // Each thread that first calls `malloc` may reserve 64 MiB that cannot be read, at any time.
  const auto mapped_bytes = [] {
    std::size_t bytes = 0;
    std::ifstream maps("/proc/self/maps");
    for (std::string range, rest; maps >> range && std::getline(maps, rest);) {
      if (!rest.starts_with(" r")) continue;
      bytes += std::stoull(range.substr(range.find('-') + 1), nullptr, 16) -
               std::stoull(range, nullptr, 16);
    }
    return bytes;
  };
  constexpr BlockKey saves = 30;
  renew(0, 0, 16 * mib);
  std::size_t before = 0;
  for (BlockKey key = 0; key < 5 + saves; ++key) {
    if (key == 5) before = mapped_bytes();
    state_[0][0]->front() ^= std::byte{1};
    renew(0, 100 + key, 8 * kib);
    ASSERT_THAT(save(), all_succeed());
  }
  // Each of the two holders would add 16 MiB with every save.
  EXPECT_LT(mapped_bytes(), before + saves * 16 * mib / 2);
  expect_the_state();
}

TEST_F(Changes, AChangeThatKeepsTheChecksumIsSavedToo) {
  ASSERT_THAT(save(), all_succeed());
  // Adding the generator polynomial leaves a CRC as it was.
  Bytes& block = *state_[0][0];
  const std::uint64_t crc = checkpoint::crc64(block);
  const std::array<std::uint64_t, 2> polynomial{0x92d8af2baf0e1e85, 1};
  const std::span change = std::as_bytes(std::span(polynomial));
  for (std::size_t index = 0; index < change.size(); ++index) block[1000 + index] ^= change[index];
  ASSERT_EQ(checkpoint::crc64(block), crc);
  ASSERT_THAT(save(), all_succeed());
  expect_the_state();
}

TEST_F(Changes, APinIsKeptUntilALaterCheckpointIsCommitted) {
  ASSERT_THAT(save(true), all_succeed());
  const std::weak_ptr old = state_[0][1];
  renew(0, 1, mib);
  const auto refusals = job_.errors_of([&](Rank rank, auto done) {
    job_.members.at(rank).save(10 + rank, blocks_of(rank, true), done);
  });
  EXPECT_THAT(refusals, all_fail_with(ErrorCode::invalid_argument, "other members another"));
  EXPECT_FALSE(old.expired());
  ASSERT_THAT(save(true), all_succeed());
  EXPECT_TRUE(old.expired());
  EXPECT_GT(state_[0][1].use_count(), 1);
  EXPECT_THAT(job_.finish(), all_succeed());
  EXPECT_EQ(state_[0][1].use_count(), 1);
}

TEST_F(Changes, ABlockThatChangesUnderItsPinIsRefusedAndTheOtherCopyCounts) {
  ASSERT_THAT(save(true), all_succeed());
  const Version changed = state_[0][1];
  const Bytes before = *changed;
  changed->back() ^= std::byte{1};
  for (const bool are_pinned : {true, false})
    EXPECT_THAT(save(are_pinned),
                all_fail_with(ErrorCode::invalid_argument, "since it was pinned"));
  state_[0][1] = std::make_shared<Bytes>(before);
  expect_the_state();
}

TEST_F(Changes, TheSameBytesAsInAChangedPinAreNotTakenForSaved) {
  ASSERT_THAT(save(true), all_succeed());
  state_[0][1]->front() ^= std::byte{1};
  state_[0][1] = std::make_shared<Bytes>(*state_[0][1]);
  ASSERT_THAT(save(true), all_succeed());
  expect_the_state();
}

TEST_F(Changes, MisuseFailsAllMembersAlike) {
  const Version one = state_[0][0];
  const auto save_with = [&](const SavedBlock& block, bool to_folder) {
    return job_.errors_of([&](Rank rank, auto done) {
      job_.members.at(rank).save(1, std::vector(rank == 3 ? 1 : 0, block), done,
                                 {.to_folder = to_folder && rank == 3});
    });
  };
  EXPECT_THAT(save_with({0, 0, *state_[0][1], {*one, one}}, false),
              all_fail_with(ErrorCode::invalid_argument, "both `bytes` and other `pinned`"));
  EXPECT_THAT(save_with({0, 0, *one}, true),
              all_fail_with(ErrorCode::invalid_argument, "needs the option `folder`"));
  EXPECT_THAT(save(), all_succeed());
}

TEST(InMemory, ACheckpointOutlivesAWholeRack) {
  // Without racks, ranks 1 and 3 would keep each other's parts.
  Job job(4, CheckpointOptions(),
          [](Options& options) { options.rack = options.rank % 2 == 0 ? "even" : "odd"; });
  job.start_and_save(10);
  for (const Rank rank : {1, 3}) job.close_abruptly(rank);
  for (const Rank rank : {1, 3}) job.replace(rank);
  job.expect_to_resume_from(10);
}

class RandomChanges : public Changes, public testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(, RandomChanges, testing::Range(0U, 4U));

TEST_P(RandomChanges, EveryHolderHasEveryBlockAsRanksComeAndGo) {
  std::mt19937 dice(GetParam());
  const std::array sizes{0UL, 1UL, 4095UL, 4096UL, 5000UL, 256 * kib, 256 * kib + 1, 3 * mib};
  for (int round = 0; round < 16 && !HasFailure(); ++round) {
    for (unsigned changes = dice() % 12; changes > 0; --changes) {
      auto& part = state_[dice() % part_count];
      const BlockKey key = dice() % 6;
      if (dice() % 4 == 0) {
        part.erase(key);
      } else if (part.contains(key) && !part[key]->empty() && dice() % 2 == 0) {
        Bytes& bytes = *(part[key] = std::make_shared<Bytes>(*part[key]));
        bytes[dice() % bytes.size()] ^= std::byte{1};
      } else {
        part[key] = std::make_shared<Bytes>(pattern(sizes[dice() % sizes.size()], ++versions_));
      }
    }
    ASSERT_THAT(save(dice() % 2 == 0), all_succeed());
    if (dice() % 3 != 0) continue;
    job_.replace(dice() % 4);
    job_.next_view();
    expect_the_state({static_cast<Rank>(dice() % 4), static_cast<Rank>(dice() % 4)});
  }
  expect_the_state();
}

}  // namespace
}  // namespace landfall::test::saving
