// A job has one program, unless all of its processes give one name.

#include "landfall/status.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

enum class Meeting : std::uint8_t { folder, hosts_file, host_list };

class OneProgram : public testing::TestWithParam<Meeting> {
 protected:
  Options options(Rank rank, Rank size, const std::string& program) {
    const std::string hosts = fmt::format("localhost slots={}\n", size);
    if (!std::filesystem::exists(files_.path("hosts"))) files_.write_hosts(hosts);
    const bool has_folder = GetParam() == Meeting::folder;
    Options options = has_folder ? files_.by_folder(rank, size) : files_.by_hosts(rank, size);
    if (!has_folder && !log_) log_.emplace(options);
    if (!has_folder) options.keeper = log_->address();
    if (GetParam() == Meeting::host_list) {
      options.hosts_file.clear();
      options.host_list = hosts;
    }
    options.program = program;
    options.join_timeout = 60s;
    return options;
  }

  std::future<Node> start(const Options& options) {
    return std::async(std::launch::async, [this, options] { return Node::join(options, pool_); });
  }

  std::vector<Node> found(Rank size, const std::string& program) {
    std::vector<std::future<Node>> joinings(size);
    for (Rank rank = 0; rank < size; ++rank) joinings[rank] = start(options(rank, size, program));
    std::vector<Node> nodes;
    nodes.reserve(size);
    for (auto& joining : joinings) nodes.push_back(joining.get());
    return nodes;
  }

  JobFiles files_;
  std::optional<launch::LaunchLog> log_;
  ThreadPool pool_{1, WorkerClass::normal};
};

TEST_P(OneProgram, BothFoundersAreRefusedAndTheNameStaysFree) {
  if (!isolate()) return;
  auto mesher = start(options(0, 2, "mesher"));
  auto solver = start(options(1, 2, "solver"));
  EXPECT_THAT([&] { mesher.get(); }, FailsSaying("rank 0 runs", "=mesher", "rank 1", "=solver"));
  EXPECT_THAT([&] { solver.get(); }, FailsSaying("rank 1 runs", "=solver", "rank 0", "=mesher"));
  EXPECT_EQ(found(2, "both").size(), 2);
}

/// Rank 17 is a child of rank 1, so most ranks never talk to it.
TEST_P(OneProgram, AStrangerDeepInTheTreeEndsEveryJoin) {
  if (!isolate()) return;
  constexpr Rank size = 19;
  constexpr Rank stranger = 17;
  std::vector<std::future<Node>> joinings(size);
  for (Rank rank = 0; rank < size; ++rank) {
    if (rank != stranger) joinings[rank] = start(options(rank, size, "solver"));
  }
  if (GetParam() == Meeting::folder) await_card(options(0, size, ""));
  ASSERT_TRUE(eventually([&] {
    const std::vector<RankStatus> ranks = ask_status(options(0, size, ""), 1s);
    return std::ranges::count(ranks, RankStatus::State::joining, &RankStatus::state) == size - 1;
  }));
  joinings[stranger] = start(options(stranger, size, "mesher"));
  for (auto& joining : joinings)
    EXPECT_THAT([&] { joining.get(); }, FailsSaying("=solver", "=mesher", "rank 17"));
}

TEST_P(OneProgram, AReplacementOfAnotherProgramEvictsNobody) {
  if (!isolate()) return;
  const std::vector<Node> nodes = found(3, "");
  EXPECT_THAT([&] { start(replacing(options(1, 3, "mesher"))).get(); },
              FailsSaying("replacement for rank 1", "=mesher", "bootstrap_tests"));
  EXPECT_TRUE(learns(nodes[0], {0, 0, 0}));
  EXPECT_EQ(start(replacing(options(1, 3, ""))).get().generation(), 1);
}

TEST_P(OneProgram, ASpareOfAnotherProgramIsRefusedBeforeAnyRankIsVacant) {
  if (!isolate()) return;
  if (GetParam() == Meeting::folder) log_.emplace(options(0, 2, ""));
  const std::vector<Node> nodes = found(2, "solver");
  Options spare = options(0, 2, "mesher");
  spare.spare = true;
  EXPECT_THAT([&] { start(spare).get(); }, FailsSaying("this spare", "=mesher", "=solver"));
}

TEST_P(OneProgram, LongNamesThatDifferOnlyAtTheirEndsDiffer) {
  if (!isolate()) return;
  const std::string start_of_name(300, '\n');
  auto one = start(options(0, 2, start_of_name + "a"));
  auto other = start(options(1, 2, start_of_name + "b"));
  EXPECT_THAT([&] { one.get(); }, FailsSaying("runs the program", R"(=\n\n)"));
  EXPECT_THAT([&] { other.get(); }, FailsSaying("runs the program"));
}

TEST_P(OneProgram, EachStageHasItsOwn) {
  if (!isolate()) return;
  for (const char* program : {"mesher", "solver"}) {
    std::vector<std::future<Node>> joinings;
    for (const Rank rank : {0, 1}) {
      Options own = options(rank, 2, program);
      own.stage = program;
      joinings.push_back(start(own));
    }
    const Node first = joinings[0].get();
    EXPECT_EQ(joinings[1].get().size(), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Meetings, OneProgram,
                         testing::Values(Meeting::folder, Meeting::hosts_file, Meeting::host_list));

class OneProgramByAnExchange : public testing::Test {
 protected:
  std::vector<Joining> start(const std::array<std::string, 2>& programs) {
    std::vector<Joining> joinings;
    for (const Rank rank : {0, 1}) {
      Options options{.rank = rank, .size = 2, .interface = "lo", .program = programs[rank]};
      options.exchange = [this, rank](const std::string& mine) {
        given_[rank].set_value(mine);
        return std::vector{taken_[0].get(), taken_[1].get()};
      };
      joinings.push_back(start_joining(options));
    }
    return joinings;
  }

 private:
  std::array<std::promise<std::string>, 2> given_;
  std::array<std::shared_future<std::string>, 2> taken_{given_[0].get_future(),
                                                        given_[1].get_future()};
};

TEST_F(OneProgramByAnExchange, FormsAJob) {
  std::vector<Joining> joinings = start({"coupled", "coupled"});
  expect_one_job(joinings);
}

TEST_F(OneProgramByAnExchange, RefusesAnother) {
  for (Joining& joining : start({"", "mesher"}))
    EXPECT_THAT([&] { joining.get(); }, FailsSaying("bootstrap_tests", "=mesher"));
}

}  // namespace
}  // namespace landfall::test
