// Beside busy workers, a node takes none of them and leaves every thread's cores as they are set.

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "landfall/on_cores.hpp"
#include "landfall/ordered_queue.hpp"
#include "os/affinity.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Its workers compute without end. Callbacks have a thread of their own.
class BusyQueue final : public ReadyQueue {
 public:
  explicit BusyQueue(unsigned workers) : workers_(workers) {
    for (unsigned worker = 0; worker < workers; ++worker) compute();
  }
  ~BusyQueue() override { is_ending_ = true; }

  void push(Batch batch) noexcept override {
    if (os::allowed_cores() != os::allowed_cores(getpid())) ++confined_pushes;
    callbacks_.push(std::move(batch));
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_.worker_count(); }

  /// A thread that the queue started in one of these would inherit too few cores.
  std::atomic<unsigned> confined_pushes{0};

 private:
  void compute() {
    workers_.submit([this] {
      for (const auto end = Clock::now() + 500us; Clock::now() < end;) {
      }
      if (!is_ending_) compute();
    });
  }

  std::atomic<bool> is_ending_{false};
  ThreadPool callbacks_;
  ThreadPool workers_;
};

/// A job of one rank, which sends itself tiles.
class TileStream {
 public:
  explicit TileStream(ReadyQueue& queue, const Options& options = {})
      : node_(Node::join(options, queue)), sender_([this](const std::stop_token& stop) {
          const Bytes tile = pattern(16 * mib);
          Bytes buffer(tile.size());
          for (const Completions done; !stop.stop_requested(); ++tiles_) {
            node_.receive(0, tag, buffer, done);
            node_.send(0, tag, tile, done);
            const std::array ends{done.next(), done.next()};
            if (ends[0].error.code == ErrorCode::closed) return;
            if (ends[1].error.code == ErrorCode::closed) return;
            EXPECT_THAT(ends, testing::Each(Succeeded()));
          }
        }) {}

  void end() { sender_ = {}; }
  ProgressUsage usage() { return inspect(node_).progress; }
  bool flows() {
    return eventually([this, before = tiles_.load()] { return tiles_ > before + 1; });
  }

 private:
  Node node_;
  std::atomic<unsigned> tiles_{0};
  std::jthread sender_;
};

std::vector<std::vector<unsigned>> cores_of_threads_named(const std::string& wanted) {
  std::vector<std::vector<unsigned>> found;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == wanted) found.push_back(os::allowed_cores(std::stoi(task.path().filename())));
  }
  return found;
}

/// Those that any mover may use.
std::vector<unsigned> movers_cores() {
  std::set<unsigned> all;
  for (const auto& own : cores_of_threads_named("lf-mover")) all.insert(own.begin(), own.end());
  return {all.begin(), all.end()};
}

void set_cores_of_every_thread(std::span<const unsigned> cores) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
    os::confine_thread(std::stoi(task.path().filename()), cores);
}

/// These fill their cores, so they run alone.
class SerialBusyWorkers : public testing::Test {
 protected:
  void SetUp() override {
    if (all_cores_.size() < 2) GTEST_SKIP() << "there is only one core";
    cores_.resize(std::min<std::size_t>(cores_.size(), 4));
    os::confine_this_thread(cores_);
  }
  void TearDown() override { os::confine_this_thread(all_cores_); }

  const std::vector<unsigned> all_cores_ = os::allowed_cores();
  std::vector<unsigned> cores_ = all_cores_;
};

TEST_F(SerialBusyWorkers, GetNoPushFromAConfinedThread) {
  for (const std::size_t workers : {cores_.size(), cores_.size() - 1}) {
    BusyQueue queue(workers);
    TileStream stream(queue);
    EXPECT_TRUE(eventually([&] { return stream.usage().running > 1s; }));
    EXPECT_EQ(queue.confined_pushes, 0U);
  }
}

TEST_F(SerialBusyWorkers, KeepTheProgressThreadsOnTheCoresThatTheProcessIsGiven) {
  BusyQueue queue(cores_.size() - 1);
  TileStream stream(queue);
  ASSERT_TRUE(stream.flows());
  cores_.pop_back();
  set_cores_of_every_thread(cores_);
  const auto movers_due = Clock::now() + 100ms;
  for (const auto end = Clock::now() + 1s; Clock::now() < end; std::this_thread::sleep_for(10ms)) {
    for (const char* const name : {"lf-control", "lf-health", "lf-spare"})
      ASSERT_THAT(cores_of_threads_named(name), testing::Each(cores_)) << name;
    if (Clock::now() < movers_due) continue;
    ASSERT_THAT(movers_cores(), testing::IsSubsetOf(cores_));
  }
  EXPECT_THAT(movers_cores(), testing::IsSubsetOf(cores_));
}

TEST_F(SerialBusyWorkers, HaveTheMoversKeepApartOnlyWhileTilesFlow) {
  const BusyQueue crowd(2 * cores_.size());
  ThreadPool pool(1);
  TileStream stream(pool);
  const auto count_confined = [&] {
    return std::ranges::count_if(cores_of_threads_named("lf-mover"),
                                 [&](const auto& own) { return own != cores_; });
  };
  EXPECT_TRUE(eventually([&] { return count_confined() > 0; }));
  stream.end();
  EXPECT_TRUE(eventually([&] { return count_confined() == 0; }));
}

TEST_F(SerialBusyWorkers, LeavePinnedThreadsWhereTheyAre) {
  Options options;
  options.progress_cores = {cores_.back()};
  BusyQueue queue(cores_.size());
  TileStream stream(queue, options);
  EXPECT_TRUE(eventually([&] { return stream.usage().waiting > 200ms; }));
  EXPECT_THAT(cores_of_threads_named("lf-mover"), testing::Each(options.progress_cores));
}

using ReservedCores = SerialBusyWorkers;

TEST_F(ReservedCores, OneIsTheControlThreadsAlone) {
  const Options options{.reserved_cores = 1};
  const std::vector<unsigned> others(cores_.begin(), cores_.end() - 1);
  EXPECT_EQ(options.worker_cores(), others);
  ThreadPool pool(2);
  OrderedQueue ordered(pool);
  TileStream stream(ordered, options);
  ASSERT_TRUE(stream.flows());
  EXPECT_THAT(cores_of_threads_named("lf-control"), ElementsAre(ElementsAre(cores_.back())));
  EXPECT_THAT(cores_of_threads_named("lf-mover"), testing::Each(others));
  EXPECT_THAT(cores_of_threads_named("lf-worker"), testing::Each(others));
  EXPECT_EQ(os::allowed_cores(), cores_);
}

TEST_F(ReservedCores, TheSecondIsTheMovers) {
  if (cores_.size() < 3) GTEST_SKIP() << "there are only two cores";
  ThreadPool pool(2);
  TileStream stream(pool, {.reserved_cores = 2});
  ASSERT_TRUE(stream.flows());
  EXPECT_THAT(cores_of_threads_named("lf-control"), ElementsAre(ElementsAre(cores_.back())));
  EXPECT_THAT(cores_of_threads_named("lf-mover"), testing::Each(ElementsAre(cores_.end()[-2])));
  EXPECT_THAT(cores_of_threads_named("lf-worker"),
              testing::Each(std::vector(cores_.begin(), cores_.end() - 2)));
}

TEST_F(ReservedCores, AreRefusedIfTheyLeaveNoneOrMeetPinning) {
  ThreadPool pool;
  const auto refusal = [&](const Options& options) -> std::string {
    try {
      Node::join(options, pool);
      return "";
    } catch (const Exception& error) {
      return error.what();
    }
  };
  EXPECT_THAT(refusal({.reserved_cores = static_cast<std::uint32_t>(cores_.size())}),
              testing::HasSubstr("leaves the workers none"));
  EXPECT_THAT(refusal({.progress_cores = {cores_.back()}, .reserved_cores = 1}),
              testing::HasSubstr("set only one"));
}

TEST_F(ReservedCores, AThreadGetsItsCoresBackUnlessTheyWereChanged) {
  const std::vector first{cores_.front()};
  {
    const OnCores confined(first);
    EXPECT_EQ(os::allowed_cores(), first);
  }
  EXPECT_EQ(os::allowed_cores(), cores_);
  {
    const OnCores confined(first);
    os::pin_this_thread(cores_.back());
  }
  EXPECT_THAT(os::allowed_cores(), ElementsAre(cores_.back()));
  const OnCores moved(first);
  EXPECT_EQ(os::allowed_cores(), first);
}

/// The flush holds the C library's list of files until the pipe is read.
TEST_F(SerialBusyWorkers, AndAFlushThatWaitsHoldUpNoTile) {
  BusyQueue queue(cores_.size() - 1);
  TileStream stream(queue);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  FILE* const log = fdopen(ends[1], "w");
  std::vector<char> space(4 * mib);
  std::vector<char> text(mib);
  setvbuf(log, space.data(), _IOFBF, space.size());
  std::fputc('x', log);
  std::fwrite(text.data(), 1, text.size() - 1, log);
  std::jthread flusher([] { std::fflush(nullptr); });
  std::size_t taken = read(ends[0], text.data(), 1);
  for (const auto end = Clock::now() + 1s; Clock::now() < end;) EXPECT_TRUE(stream.flows());
  while (taken < text.size()) taken += read(ends[0], text.data(), text.size());
  flusher.join();
  std::fclose(log);
  close(ends[0]);
}

TEST_F(SerialBusyWorkers, ALastingWaitForACoreIsLoggedWithItsRemedy) {
  const Inbox<std::string> log;
  Options options;
  options.progress_cores = {cores_.back()};
  options.log_sink = [log](LogLevel, std::string_view line) { log(std::string(line)); };
  os::pin_this_thread(cores_.back());
  BusyQueue crowd(3);
  const TileStream stream(crowd, options);
  EXPECT_THAT(log.next(), testing::HasSubstr("start no more workers than it has"));
}

}  // namespace
}  // namespace landfall::test
