#include <gmock/gmock.h>

#include <fstream>

#include "checkpoint/folder.hpp"
#include "tests/support/payload.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;
using test::Bytes;
using testing::HasSubstr;

constexpr Label label{.sequence = 3, .nonce = 0xabc, .step = 40, .parts = 2};
constexpr Label later{.sequence = 4, .nonce = 0xdef, .step = 60, .parts = 2};

auto is_refused_with(const std::string& words) {
  return testing::Throws<Exception>(
      testing::AllOf(testing::Property(&Exception::code, ErrorCode::bad_checkpoint),
                     testing::Property(&Exception::what, HasSubstr(words))));
}

Pinned pinned(const Bytes& bytes) {
  return fill_memory(bytes.size(), [&](auto into) { std::ranges::copy(bytes, into.begin()); });
}

class Format : public testing::Test {
 protected:
  void expect_contents(const std::vector<RestoredBlock>& restored) const {
    ASSERT_EQ(restored.size(), blocks_.size());
    for (std::size_t i = 0; i < blocks_.size(); ++i) {
      EXPECT_EQ(restored[i].key, blocks_[i].key);
      EXPECT_TRUE(std::ranges::equal(restored[i].bytes, blocks_[i].bytes.bytes()));
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(restored[i].bytes.data()) % 64, 0);
    }
  }
  [[nodiscard]] Bytes image() const {
    ImageSource source(label, 1, blocks_);
    Bytes made(source.left());
    source.take(made);
    return made;
  }
  void write_draft(const Label& name) {
    folder_.make_draft(name);
    for (const PartId part : {0, 1}) folder_.write(name, part, blocks_, errand_);
    folder_.write_seal(name, {7, 1}, {}, errand_);
  }
  void write_whole(const Label& name) {
    write_draft(name);
    folder_.publish(name, errand_);
  }
  Label newest_in(const Folder& folder) {
    const Survey survey = folder.survey(errand_);
    if (survey.fault == Survey::Fault::none) return survey.label;
    throw Exception(ErrorCode::bad_checkpoint, survey.explanation);
  }
  [[nodiscard]] fs::path file(const std::string& name) const {
    return path_.path() / "checkpoint-3-0000000000000abc" / name;
  }

  const std::string odd_ = std::string(66, 'a') + 'b';
  const std::string even_ = std::string(127, 'c') + 'd';
  const std::vector<SavedBlock> blocks_{{1, 9, odd_}, {1, UINT64_MAX, {}}, {1, 2, even_}};
  const test::TemporaryFolder path_;
  const Folder folder_{path_.path(), {"survey 7"}};
  Errand errand_;
};

TEST_F(Format, AnImageGivesItsBlocksBack) {
  expect_contents(read_part(pinned(image()), label, 1, "it"));
}

TEST_F(Format, AnImageIsTheSameInPiecesOfAnySize) {
  const Bytes whole = image();
  for (std::size_t piece = 1; piece < whole.size(); ++piece) {
    Bytes joined(whole.size());
    for (ImageSource source(label, 1, blocks_); source.left() > 0;)
      source.take(std::span(joined).last(source.left()).first(std::min(piece, source.left())));
    ASSERT_EQ(joined, whole) << piece;
  }
}

TEST_F(Format, EveryFlippedBitAndEveryOtherLengthIsRefused) {
  const Bytes sound = image();
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes damaged = sound;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_THAT([&] { read_image(pinned(damaged), "the file"); }, is_refused_with("the file "));
  }
  for (std::size_t size = 0; size < sound.size() + 70; ++size) {
    if (size == sound.size()) continue;
    Bytes torn = sound;
    torn.resize(size);
    ASSERT_THAT([&] { read_image(pinned(torn), "it"); }, is_refused_with("cut short or damaged"));
  }
}

TEST_F(Format, ALaterVersionIsNamed) {
  Bytes bytes = image();
  bytes[8] = std::byte{3};
  EXPECT_THAT([&] { read_image(pinned(bytes), "it"); }, is_refused_with("has checkpoint format 3"));
}

TEST_F(Format, AFolderOfVersionOneStillOpens) {
  const Folder released(RELEASED_FILES "/format-1", {"survey 7"});
  ASSERT_EQ(newest_in(released), label);
  expect_contents(released.read(label, 1, errand_));
}

TEST_F(Format, OnlyASealedCheckpointIsFound) {
  EXPECT_EQ(newest_in({path_.path() / "absent", {}}), Label());
  write_whole(label);
  write_draft(later);
  EXPECT_EQ(newest_in(folder_), label);
  folder_.publish(later, errand_);
  EXPECT_EQ(newest_in(folder_), later);
  expect_contents(folder_.read(later, 0, errand_));
}

TEST_F(Format, AFileFromElsewhereIsRefused) {
  write_whole(label);
  write_whole(later);
  const fs::path newer = path_.path() / "checkpoint-4-0000000000000def";
  fs::copy(file("part-0"), file("part-1"), fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { return folder_.read(label, 1, errand_); },
              is_refused_with("holds part 0, not part 1"));
  fs::copy(file("part-0"), newer, fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { return folder_.read(later, 0, errand_); },
              is_refused_with("belongs to another checkpoint, of step 40"));
  fs::copy(file("sealed"), newer, fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { return newest_in(folder_); }, is_refused_with("is not the seal of"));
}

TEST_F(Format, AnotherSubjectIsRefused) {
  write_whole(label);
  EXPECT_THAT(
      [&] {
        return newest_in({path_.path(), {"survey\n8"}});
      },
      is_refused_with(R"(of "survey 7", and this job is "survey\n8")"));
}

TEST_F(Format, RemovingSparesNewerCheckpointsAndTheUsersFiles) {
  write_whole(label);
  write_whole(later);
  std::ofstream(path_.path() / "checkpoint-1-notes") << "mine";
  for (const Entry& entry : folder_.survey(errand_).outdated)
    folder_.erase(folder_.withdraw(entry, /*as_superseded=*/true));
  EXPECT_FALSE(exists(file("")));
  EXPECT_TRUE(exists(path_.path() / "checkpoint-1-notes"));
  EXPECT_EQ(newest_in(folder_), later);
}

}  // namespace
}  // namespace landfall::checkpoint
