// A node borrows a worker's core while tiles flow and tasks fill the rank's cores.

#include <poll.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <latch>
#include <thread>

#include "os/affinity.hpp"
#include "os/cpu_time.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Its workers compute without end. Callbacks have a thread of their own, so that tiles go on
/// flowing whatever a test does to the workers.
class BusyQueue final : public ReadyQueue {
 public:
  explicit BusyQueue(unsigned workers) : reported_workers(workers), workers_(workers) {
    for (unsigned worker = 0; worker < workers; ++worker) compute();
  }
  ~BusyQueue() override { is_ending_ = true; }

  void push(Batch batch) noexcept override {
    while (Job* const job = batch.pop()) {
      if (!job->sleeps()) {
        callbacks_.push(Batch(job));
        continue;
      }
      ++requests;
      on_request ? on_request(job) : workers_.push(Batch(job));
    }
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return reported_workers; }

  /// Returns once every worker has been inside `task` at the same time.
  void run_on_all_workers(const std::function<void()>& task) {
    const auto all_here = std::make_shared<std::latch>(workers_.worker_count());
    const Inbox<bool> done;
    for (unsigned worker = 0; worker < workers_.worker_count(); ++worker) {
      workers_.submit([=] {
        all_here->arrive_and_wait();
        task();
        done(true);
      });
    }
    for (unsigned worker = 0; worker < workers_.worker_count(); ++worker) done.next();
  }

  unsigned reported_workers;
  std::function<void(Job*)> on_request;
  std::atomic<unsigned> requests{0};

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

  Node& node() { return node_; }
  ProgressUsage usage() { return inspect(node_).progress; }
  bool borrows() {
    return eventually([this, before = usage().borrowed] { return usage().borrowed > before; });
  }
  bool flows() {
    return eventually([this, before = tiles_.load()] { return tiles_ > before + 1; });
  }
  void stop() { sender_ = {}; }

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

/// A node borrows only from workers that have the cores to themselves, so these run alone.
class SerialBorrowing : public testing::Test {
 protected:
  void SetUp() override {
    if (all_cores_.size() < 3) GTEST_SKIP() << "so small a rank seldom spares a worker";
    cores_.resize(std::min<std::size_t>(cores_.size(), 4));
    os::confine_this_thread(cores_);
    queue_.emplace(cores_.size());
    if (!eventually([this] { return are_cores_ours(); }, 5s)) GTEST_SKIP() << "the host is busy";
  }
  void TearDown() override { os::confine_this_thread(all_cores_); }

  bool are_cores_ours() {
    const auto before = os::process_cpu_time();
    const auto began = Clock::now();
    std::this_thread::sleep_for(100ms);
    return (os::process_cpu_time() - before) * 10 > (Clock::now() - began) * cores_.size() * 9;
  }

  bool may_use_every_core(const std::string& name) {
    return std::ranges::all_of(cores_of_threads_named(name),
                               [this](const auto& allowed) { return allowed == cores_; });
  }

  const std::vector<unsigned> all_cores_ = os::allowed_cores();
  std::vector<unsigned> cores_ = all_cores_;
  std::optional<BusyQueue> queue_;
};

TEST_F(SerialBorrowing, GathersTheThreadsOnOneCoreAndGivesEverythingBackWhenTheTilesEnd) {
  TileStream stream(*queue_);
  EXPECT_TRUE(stream.borrows());
  EXPECT_TRUE(eventually([] { return cores_of_threads_named("lf-control").at(0).size() == 1; }));
  EXPECT_TRUE(may_use_every_core("lf-health"));
  stream.stop();
  queue_->run_on_all_workers([this] { EXPECT_EQ(os::allowed_cores(), cores_); });
  EXPECT_TRUE(eventually([this] { return may_use_every_core("lf-control"); }));
  EXPECT_TRUE(eventually([this] { return may_use_every_core("lf-mover"); }));
}

TEST_F(SerialBorrowing, LetsTasksThatNeedEveryWorkerFinishWhileTilesFlow) {
  TileStream stream(*queue_);
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(stream.borrows());
    queue_->run_on_all_workers([] {});
  }
  EXPECT_TRUE(stream.flows());
}

TEST_F(SerialBorrowing, ALenderThatIsStoppedHoldsUpNoTile) {
  static std::atomic<bool> is_held;
  is_held = true;
  const auto earlier_handler = std::signal(SIGUSR1, [](int) {
    while (is_held) poll(nullptr, 0, 1);
  });
  const Inbox<Job*> requests;
  queue_->on_request = requests;
  TileStream stream(*queue_);
  std::atomic<bool> has_lent = false;
  std::thread lender([&] {
    while (!has_lent) requests.next()->run();
  });
  EXPECT_TRUE(stream.borrows());
  has_lent = true;
  pthread_kill(lender.native_handle(), SIGUSR1);
  EXPECT_TRUE(stream.flows());
  is_held = false;
  requests(Job::from({}));
  lender.join();
  stream.node().close();
  while (requests.size() > 0) requests.next()->run();
  std::signal(SIGUSR1, earlier_handler);
}

TEST_F(SerialBorrowing, EndsWhenTheNodeCloses) {
  TileStream stream(*queue_);
  ASSERT_TRUE(stream.borrows());
  stream.node().close();
  queue_->run_on_all_workers([this] { EXPECT_EQ(os::allowed_cores(), cores_); });
}

TEST_F(SerialBorrowing, NeedsNoAnswerAndTheRequestMayOutliveTheNode) {
  const Inbox<Job*> requests;
  queue_->on_request = requests;
  std::optional<TileStream> stream(*queue_);
  Job* const request = requests.next();
  EXPECT_TRUE(stream->flows());
  stream.reset();
  EXPECT_EQ(queue_->requests, 1);
  request->run();
}

TEST_F(SerialBorrowing, NeverPutsAProgressThreadToSleep) {
  queue_->on_request = [](Job* request) { request->run(); };
  TileStream stream(*queue_);
  ASSERT_TRUE(eventually([this] { return queue_->requests > 3; }));
  EXPECT_EQ(stream.usage().borrowed, 0s);
}

TEST_F(SerialBorrowing, TakesOneWorkerForAllTheNodesOfAProcess) {
  const auto began = Clock::now();
  TileStream first(*queue_);
  TileStream second(*queue_);
  const auto borrowed = [&] { return first.usage().borrowed + second.usage().borrowed; };
  ASSERT_TRUE(eventually([&] { return borrowed() > 500ms; }));
  const auto in_all = borrowed();
  EXPECT_LE(in_all, Clock::now() - began);
}

TEST_F(SerialBorrowing, LeavesAloneAQueueThatReportsNoWorkerToSpare) {
  for (const unsigned reported : {0U, 1U}) {
    queue_->reported_workers = reported;
    TileStream stream(*queue_);
    EXPECT_TRUE(eventually([&] { return stream.usage().waiting > 200ms; }));
    EXPECT_GT(stream.usage().running, 0s);
    EXPECT_EQ(queue_->requests, 0);
  }
}

TEST_F(SerialBorrowing, LeavesPinnedThreadsWhereTheyAre) {
  Options options;
  options.progress_cores = {cores_.back()};
  TileStream stream(*queue_, options);
  EXPECT_TRUE(eventually([&] { return stream.usage().waiting > 200ms; }));
  EXPECT_EQ(queue_->requests, 0);
  EXPECT_THAT(cores_of_threads_named("lf-mover"), testing::Each(options.progress_cores));
}

TEST_F(SerialBorrowing, ALastingWaitForACoreIsLoggedWithItsRemedy) {
  const Inbox<std::string> log;
  Options options;
  options.progress_cores = {cores_.back()};
  options.log_sink = [log](LogLevel, std::string_view line) { log(std::string(line)); };
  os::pin_this_thread(cores_.back());
  BusyQueue crowd(3);
  const TileStream stream(crowd, options);
  EXPECT_THAT(log.next(), testing::HasSubstr("Start one worker fewer"));
}

}  // namespace
}  // namespace landfall::test
