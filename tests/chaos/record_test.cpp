#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "chaos/record/fault.hpp"
#include "chaos/record/history.hpp"
#include "chaos/record/log.hpp"
#include "chaos/workload/block.hpp"
#include "chaos/workload/payload.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::chaos {
namespace {

class Record : public testing::Test {
 protected:
  ~Record() override { std::filesystem::remove(path); }

  std::string complaint_about(const std::string& text) const {
    std::ofstream(path) << text;
    try {
      read_faults(path);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "none";
  }

  std::filesystem::path path = testing::TempDir() + "chaos-record-" + std::to_string(::getpid());
};

TEST_F(Record, SurvivesTheDeathOfItsWriter) {
  const auto write_and_die = [&] {
    Log<Operation> log(path);
    for (Tag tag = 0; tag < 5000; ++tag)
      log.append({.tag = tag, .kind = Call::send}).completions = 1;
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  const auto operations = read_log<Operation>(path);
  ASSERT_EQ(operations.size(), 5000);
  EXPECT_EQ(operations.back().tag, 4999);
  EXPECT_TRUE(operations.back().done());
}

TEST_F(Record, AFolderThatLacksAFileOrAnyOperationIsRefused) {
  const test::TemporaryFolder temporary;
  const std::filesystem::path& folder = temporary.path();
  const auto expect_refusal = [&](const std::string& words) {
    EXPECT_THAT([&] { History::read(folder); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(words)));
  };
  write_faults(faults_file(folder), {});
  for (const Rank rank : {0, 1}) {
    const IncarnationFiles files(folder, rank, 0);
    Log<Note>(files.notes).append({.kind = Happening::started});
    const Log<Sample> samples(files.samples);
    Log<Operation> operations(files.operations);
    if (rank == 0) expect_refusal("no operation");
    operations.append({.kind = Call::send});
  }
  EXPECT_EQ(History::read(folder).lives.size(), 2);
  for (const std::string name : {"1.0.operations", "1.0.notes", "1.0.samples"}) {
    rename(folder / name, folder / "aside");
    expect_refusal(name);
    rename(folder / "aside", folder / name);
  }
}

TEST_F(Record, FaultsAreReadAsWritten) {
  const Fault cut{Fault::Kind::mute, only(1) | only(63), only(2), 1'800'000'000'000'001,
                  1'800'000'002'500'000};
  write_faults(path, {cut});
  const Fault read = read_faults(path).at(0);
  EXPECT_EQ(std::tie(read.kind, read.ranks, read.others, read.start_us, read.end_us),
            std::tie(cut.kind, cut.ranks, cut.others, cut.start_us, cut.end_us));
}

TEST_F(Record, BadFaultsAreRefusedWithTheCause) {
  using testing::HasSubstr;
  EXPECT_EQ(complaint_about("\xef\xbb\xbf[\r\n{\"kind\":\"kill\",\"ranks\":[1],\"start\":5}\r\n]"),
            "none");
  EXPECT_THAT(complaint_about(R"([{"kind":"nap","ranks":[1],"start":5}])"),
              HasSubstr("'nap' is none of"));
  EXPECT_THAT(complaint_about(R"([{"kind":"cut","ranks":[64],"start":5}])"), HasSubstr("rank 64"));
  EXPECT_THAT(complaint_about(R"([{"kind":"cut","ranks":[1],"start":5,"end":4}])"),
              HasSubstr("ends before"));
  EXPECT_THAT(complaint_about(R"([{"kind":"cut","ranks":[1]}])"), HasSubstr("'start'"));
}

TEST(Payload, AnyFlippedByteOrOtherMessageShows) {
  std::vector<std::byte> bytes(43);
  fill(bytes, 77);
  EXPECT_TRUE(holds(bytes, 77));
  EXPECT_EQ(id_in(bytes), 77);
  EXPECT_FALSE(holds(bytes, 78));
  for (std::byte& byte : bytes) {
    byte ^= std::byte{4};
    EXPECT_FALSE(holds(bytes, 77));
    byte ^= std::byte{4};
  }
}

TEST(Quarantine, LateWriteShows) {
  Quarantine quarantine(second, 1 << 20);
  Operation touched;
  Operation spared;
  Block block(100);
  const auto bytes = block.bytes();
  quarantine.admit(std::move(block), touched);
  quarantine.admit(Block(100), spared);
  bytes[99] = std::byte{0};
  quarantine.release(never);
  EXPECT_EQ(touched.flaws, touched_afterwards);
  EXPECT_EQ(spared.flaws, 0);
}

}  // namespace
}  // namespace landfall::chaos
