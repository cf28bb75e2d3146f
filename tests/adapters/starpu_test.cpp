extern "C" {  // StarPU 1.3 leaves this out of one header.
#include <starpu_disk.h>
}

#include "landfall/adapters/starpu.hpp"

#include <filesystem>
#include <fstream>
#include <future>

#include "two_ranks.hpp"

void send_from_library(const landfall::Channel& channel, landfall::Rank destination,
                       starpu_data_handle_t handle);

namespace landfall::test {
namespace {

std::string disk_folder() {
  return testing::TempDir() + "landfall-starpu-" + std::to_string(getpid());
}

class StarPu : public TwoRanks {
 protected:
  starpu_data_handle_t vector_of(std::span<std::uint64_t> values) {
    starpu_vector_data_register(&handles_.emplace_back(), STARPU_MAIN_RAM, address_of(values),
                                values.size(), sizeof(values[0]));
    return handles_.back();
  }

  starpu_data_handle_t matrix_in(Block& block, unsigned stride, unsigned width, unsigned height) {
    starpu_matrix_data_register(&handles_.emplace_back(), STARPU_MAIN_RAM, address_of(block),
                                stride, width, height, sizeof(block[0]));
    return handles_.back();
  }

  /// A vector whose home is a file.
  starpu_data_handle_t on_disk(const char* name, const Block& contents) {
    static const int disk =
        starpu_disk_register(&starpu_disk_unistd_ops, disk_folder().data(), STARPU_DISK_SIZE_MIN);
    std::ofstream(disk_folder() + "/" + name, std::ios::binary)
        .write(reinterpret_cast<const char*>(contents.data()), sizeof(contents));
    void* const file = starpu_disk_open(disk, std::string(name).data(), sizeof(contents));
    starpu_vector_data_register(&handles_.emplace_back(), disk,
                                reinterpret_cast<std::uintptr_t>(file), contents.size(),
                                sizeof(contents[0]));
    return handles_.back();
  }

  /// Only inside a task that uses the handle.
  static Block& contents_of(starpu_data_handle_t handle) {
    return *static_cast<Block*>(starpu_data_handle_to_pointer(handle, STARPU_MAIN_RAM));
  }

  /// A task uses the handle until the promise is kept.
  static std::promise<void> occupy(starpu_data_handle_t handle) {
    std::promise<void> release;
    submit(handle, STARPU_RW, [released = release.get_future()] { released.wait(); });
    return release;
  }

  /// Waits for every task and transfer.
  void unregister_all() {
    for (starpu_data_handle_t handle : std::exchange(handles_, {})) starpu_data_unregister(handle);
  }

  static void submit(starpu_data_handle_t handle, starpu_data_access_mode mode,
                     Function<void()> body) {
    static starpu_codelet codelet = [] {
      starpu_codelet runs_job{};
      runs_job.cpu_funcs[0] = [](void**, void* job) { static_cast<Job*>(job)->run(); };
      runs_job.nbuffers = STARPU_VARIABLE_NBUFFERS;
      return runs_job;
    }();
    starpu_task* const task = starpu_task_create();
    task->cl = &codelet;
    task->cl_arg = Job::from(std::move(body));
    task->nbuffers = 1;
    task->handles[0] = handle;
    task->modes[0] = mode;
    ASSERT_EQ(starpu_task_submit(task), 0);
  }

  static std::uintptr_t address_of(std::span<std::uint64_t> values) {
    return reinterpret_cast<std::uintptr_t>(values.data());
  }

 private:
  std::vector<starpu_data_handle_t> handles_;
};

TEST_F(StarPu, BlockOnReturnsAfterEarlierCallbacks) {
  channel.receive(peer, 0, inbox[0], [&](const Completion&) {
    block_on_success([](Callback done) { node->drain(std::move(done)); });
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    ++intact;
  });
  channel.send(peer, 0, outbox[0], {});
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_EQ(intact, 1);
}

TEST_F(StarPu, ManyPendingReceivesReleaseTheirTasks) {
  for (Tag tag = 0; tag < many; ++tag) {
    starpu_data_handle_t in = vector_of(inbox[tag]);
    starpu::receive(channel, peer, tag, in);
    submit(in, STARPU_R, [&, tag] { intact += inbox[tag] == block_for(tag) ? 1 : 0; });
  }
  EXPECT_EQ(starpu_task_nsubmitted(), many);
  expect_many_pending();
  for (Tag tag = many; tag-- > 0;) {
    starpu_data_handle_t out = vector_of(outbox[tag]);
    submit(out, STARPU_W, [&, tag] { outbox[tag] = block_for(tag); });
    starpu::send(channel, peer, tag, out);
  }
  unregister_all();
  EXPECT_EQ(intact, many);
}

TEST_F(StarPu, TheQueueHasTheBacklogOfTheWorkers) {
  const std::shared_ptr<ReadyQueue> queue = node->ready_queue().shared_state();
  std::vector<std::promise<void>> releases;
  for (Tag tag = 2; tag < 10; ++tag) releases.push_back(occupy(vector_of(inbox[tag])));
  starpu_data_handle_t in = vector_of(inbox[0]);
  EXPECT_TRUE(comes_true([&] {
    channel.send(node->rank(), 0, outbox[0], {});
    block_on(
        [&](Callback then) { starpu::receive(channel, node->rank(), 0, in, std::move(then)); });
    return queue->backlog() == 3;
  }));
  EXPECT_EQ(queue->worker_count(), 2U);
  for (std::promise<void>& release : releases) release.set_value();
  unregister_all();
  EXPECT_TRUE(comes_true([&] { return queue->backlog() == 0; }));
}

TEST_F(StarPu, ReusedHandlesCarryEachVersionInTurn) {
  constexpr Tag versions = 100;
  starpu_data_handle_t in = vector_of(inbox[0]);
  starpu_data_handle_t out = vector_of(outbox[0]);
  for (Tag version = 0; version < versions; ++version) {
    submit(out, STARPU_W, [&, version] { outbox[0] = block_for(version); });
    starpu::send(channel, peer, 0, out);
    starpu::receive(channel, peer, 0, in);
    submit(in, STARPU_R, [&, version] { intact += inbox[0] == block_for(version) ? 1 : 0; });
  }
  unregister_all();
  EXPECT_EQ(intact, versions);
}

TEST_F(StarPu, HandlesThatShareATagTravelInTheOrderOfSubmission) {
  constexpr Tag count = 4;
  for (Tag number = 0; number < count; ++number) {
    outbox[number] = block_for(number);
    starpu_data_handle_t out = vector_of(outbox[number]);
    starpu_data_handle_t in = vector_of(inbox[number]);
    // Left to themselves, these two would start last.
    const auto dawdle = [] { std::this_thread::sleep_for(std::chrono::milliseconds(50)); };
    if (number == 0) submit(out, STARPU_RW, dawdle);
    if (number == 1) submit(in, STARPU_RW, dawdle);
    starpu::send(channel, peer, 0, out);
    starpu::receive(channel, peer, 0, in);
  }
  unregister_all();
  for (Tag number = 0; number < count; ++number) EXPECT_EQ(inbox[number], block_for(number));
}

TEST_F(StarPu, PlainPostsStayBehindTransfersWhoseHandlesAreBusy) {
  for (const bool is_send_busy : {true, false}) {
    inbox[0] = inbox[1] = {};
    starpu_data_handle_t out = vector_of(outbox[0] = block_for(0));
    starpu_data_handle_t in = vector_of(inbox[0]);
    std::promise<void> release = occupy(is_send_busy ? out : in);
    starpu::send(channel, peer, 0, out);
    channel.send(peer, 0, outbox[1] = block_for(1), {});
    starpu::receive(channel, peer, 0, in);
    channel.receive(peer, 0, inbox[1], {});
    barrier();
    release.set_value();
    block_on_success([](Callback done) { node->drain(std::move(done)); });
    unregister_all();
    EXPECT_EQ(inbox[0], block_for(0));
    EXPECT_EQ(inbox[1], block_for(1));
  }
}

TEST_F(StarPu, ReceivesWithASourceInCommonKeepTheirOrder) {
  const std::array<Sources, 3> kinds{peer, Sources::any(), Sources::of({0, 1})};
  Tag tag = 0;
  for (const Sources& first : kinds) {
    for (const Sources& second : kinds) {
      SCOPED_TRACE(++tag);
      inbox[0] = inbox[1] = {};
      starpu_data_handle_t busy = vector_of(inbox[0]);
      std::promise<void> release = occupy(busy);
      starpu::receive(channel, first, tag, busy);
      starpu::receive(channel, second, tag, vector_of(inbox[1]));
      starpu::send(channel, peer, tag, vector_of(outbox[0] = block_for(0)));
      starpu::send(channel, peer, tag, vector_of(outbox[1] = block_for(1)));
      barrier();
      release.set_value();
      unregister_all();
      EXPECT_EQ(inbox[0], block_for(0));
      EXPECT_EQ(inbox[1], block_for(1));
    }
  }
}

TEST_F(StarPu, ABusyHandleHoldsUpNoReceiveFromAnotherSource) {
  const Rank self = node->rank();
  starpu_data_handle_t busy = vector_of(inbox[0]);
  std::promise<void> release = occupy(busy);
  starpu::receive(channel, peer, 0, busy);
  starpu::receive(channel, self, 0, vector_of(inbox[1]), [&](const Completion& done) {
    EXPECT_TRUE(done.ok());
    release.set_value();
  });
  starpu::send(channel, peer, 0, vector_of(outbox[0] = block_for(0)));
  starpu::send(channel, self, 0, vector_of(outbox[1] = block_for(1)));
  unregister_all();
  EXPECT_EQ(inbox[0], block_for(0));
  EXPECT_EQ(inbox[1], block_for(1));
}

TEST_F(StarPu, ASendFromASharedLibraryKeepsItsPlace) {
  starpu_data_handle_t busy = vector_of(outbox[0] = block_for(0));
  std::promise<void> release = occupy(busy);
  starpu::send(channel, peer, 0, busy);
  send_from_library(channel, peer, vector_of(outbox[1] = block_for(1)));
  for (const Tag number : {0, 1}) starpu::receive(channel, peer, 0, vector_of(inbox[number]));
  barrier();
  release.set_value();
  unregister_all();
  EXPECT_EQ(inbox[0], block_for(0));
  EXPECT_EQ(inbox[1], block_for(1));
}

TEST_F(StarPu, ABusyHandleHoldsUpNoSendOfAnotherNode) {
  ThreadPool pool(1, WorkerClass::normal);
  const Node first = Node::join({}, pool);
  const Node second = Node::join({}, pool);
  starpu_data_handle_t busy = vector_of(outbox[0] = block_for(0));
  std::promise<void> release = occupy(busy);
  starpu::send(first, 0, 0, busy);
  starpu::send(second, 0, 0, vector_of(outbox[1] = block_for(1)));
  block_on_success([&](Callback done) { second.receive(0, 0, inbox[1], std::move(done)); });
  release.set_value();
  block_on_success([&](Callback done) { first.receive(0, 0, inbox[0], std::move(done)); });
  unregister_all();
  EXPECT_EQ(inbox[0], block_for(0));
  EXPECT_EQ(inbox[1], block_for(1));
}

TEST_F(StarPu, TwoThreadsMaySendOneHandleOnOneTag) {
  constexpr Tag count = 4000;
  starpu_data_handle_t counter = vector_of(outbox[0]);
  for (Tag number = 0; number < count; ++number) channel.receive(peer, 0, inbox[number], {});
  const auto count_and_send = [&] {
    for (Tag step = 0; step < count / 2; ++step) {
      submit(counter, STARPU_RW, [&] { ++outbox[0][0]; });
      starpu::send(channel, peer, 0, counter);
    }
  };
  std::jthread other(count_and_send);
  count_and_send();
  other.join();
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  unregister_all();
  EXPECT_TRUE(std::is_sorted(inbox.begin(), inbox.begin() + count));
  EXPECT_EQ(inbox[count - 1][0], count);
}

TEST_F(StarPu, DataWhoseHomeIsADiskTravels) {
  std::filesystem::create_directory(disk_folder());
  starpu_data_handle_t used = on_disk("used", block_for(1));
  starpu_data_handle_t untouched = on_disk("untouched", block_for(1));
  starpu_data_handle_t out = on_disk("out", block_for(2));
  submit(used, STARPU_R, [&] { EXPECT_EQ(contents_of(used), block_for(1)); });
  for (starpu_data_handle_t in : {used, untouched}) {
    const auto expect_ok = [](const Completion& done) { EXPECT_EQ(done.error.message, ""); };
    starpu::send(channel, peer, 0, out, expect_ok);
    starpu::receive(channel, peer, 0, in, expect_ok);
    submit(in, STARPU_R, [&, in] { intact += contents_of(in) == block_for(2) ? 1 : 0; });
  }
  unregister_all();
  EXPECT_EQ(intact, 2);
}

TEST_F(StarPu, MatricesTravelWithoutTheirPadding) {
  outbox[0] = block_for(0);
  starpu::send(channel, peer, 0, matrix_in(outbox[0], 8, 2, 3));
  starpu::receive(channel, peer, 0, matrix_in(inbox[0], 3, 2, 3));
  unregister_all();
  EXPECT_EQ(inbox[0], (Block{0, 1, 0, 8, 9, 0, 16, 17}));
}

TEST_F(StarPu, AShortMessageFailsBeforeTheWaitingTaskRuns) {
  Error error;
  Error seen_by_task;
  starpu_data_handle_t in = vector_of(inbox[0]);
  Error senders;
  starpu::send(channel, peer, 0, vector_of(std::span(outbox[0] = block_for(1)).first(2)),
               [&](const Completion& done) { senders = done.error; });
  starpu::receive(
      channel, peer, 0, in, [&](const Completion& done) { error = done.error; }, 0,
      starpu::AfterFailure::run_tasks);
  submit(in, STARPU_R, [&] { seen_by_task = error; });
  unregister_all();
  for (const Error& seen : {seen_by_task, senders}) {
    EXPECT_EQ(seen.code, ErrorCode::invalid_argument);
    EXPECT_THAT(seen.message, testing::HasSubstr("tag 0"));
    EXPECT_THAT(seen.message, testing::HasSubstr("16 bytes, and its receive needs exactly 256"));
  }
  EXPECT_EQ(inbox[0], Block{});
}

TEST_F(StarPu, DrainWaitsForTransfersWhoseHandlesAreNotReadyYet) {
  std::atomic<int> tasks_run = 0;
  const auto slow_task = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    outbox[0] = block_for(1);
    ++tasks_run;
  };
  const bool sends = node->rank() == 0;
  starpu_data_handle_t handle = vector_of(sends ? outbox[0] : inbox[0]);
  submit(handle, STARPU_RW, slow_task);
  if (sends) starpu::send(channel, peer, 0, handle);
  if (!sends) starpu::receive(channel, peer, 0, handle);

  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_EQ(tasks_run, 1);
  EXPECT_EQ(sends ? outbox[0] : inbox[0], block_for(1));
  unregister_all();
}

TEST_F(StarPu, ATransferIsTakenAlongByACancelOnItsTag) {
  ErrorCode code = ErrorCode::ok;
  const OperationId first = channel.receive(peer, 0, {}, [](const Completion&) {});
  starpu::receive(
      channel, peer, 0, vector_of(inbox[0]),
      [&](const Completion& done) { code = done.error.code; }, 0, starpu::AfterFailure::run_tasks);
  channel.cancel(first);
  barrier();
  starpu::receive(channel, peer, 0, vector_of(inbox[1]));
  starpu::send(channel, peer, 0, vector_of(outbox[0] = block_for(1)));
  starpu::send(channel, peer, 0, vector_of(outbox[1] = block_for(2)));
  starpu::receive(channel, peer, 0, vector_of(inbox[2]));
  unregister_all();
  EXPECT_EQ(code, ErrorCode::cancelled);
  EXPECT_EQ(inbox[1], block_for(1));
  EXPECT_EQ(inbox[2], block_for(2));
}

TEST_F(StarPu, AnEmptyStdFunctionIsNoCallback) {
  const std::function<void(Completion)> none;
  starpu::send(channel, peer, 0, vector_of(outbox[0] = block_for(1)), none);
  starpu::receive(channel, peer, 0, vector_of(inbox[0]), none);
  unregister_all();
  EXPECT_EQ(inbox[0], block_for(1));
}

TEST_F(StarPu, ABlockTravelsWithoutItsPadding) {
  // Two planes of three lines of two values, in lines of four and planes of sixteen.
  outbox[0] = block_for(1);
  std::array<starpu_data_handle_t, 2> blocks{};
  starpu_block_data_register(blocks.data(), STARPU_MAIN_RAM, address_of(outbox[0]), 4, 16, 2, 3, 2,
                             8);
  starpu_block_data_register(&blocks[1], STARPU_MAIN_RAM, address_of(inbox[0]), 4, 16, 2, 3, 2, 8);
  starpu::send(channel, peer, 0, blocks[0]);
  starpu::receive(channel, peer, 0, blocks[1]);
  std::ranges::for_each(blocks, starpu_data_unregister);
  for (std::size_t i = 0; i < inbox[0].size(); ++i)
    EXPECT_EQ(inbox[0][i], i % 4 < 2 && i % 16 < 12 ? outbox[0][i] : 0) << i;
}

TEST_F(StarPu, OtherLayoutsAreRefused) {
  starpu_data_handle_t sparse = nullptr;
  starpu_csr_data_register(&sparse, -1, 3, 2, 0, nullptr, nullptr, 0, sizeof(double));
  EXPECT_THROW(starpu::send(channel, peer, 0, sparse), Exception);
  starpu_data_unregister(sparse);
}

// Last, since it cannot be undone.
TEST_F(StarPu, WorkersAreLoweredOnlyWhenAsked) {
  const auto lowered_workers = [] {
    std::atomic<unsigned> count = 0;
    starpu_execute_on_each_worker(
        [](void* total) { *static_cast<std::atomic<unsigned>*>(total) += in_background() ? 1 : 0; },
        &count, STARPU_CPU);
    return count.load();
  };
  EXPECT_EQ(lowered_workers(), 0);
  starpu::lower_workers();
  EXPECT_EQ(lowered_workers(), starpu_cpu_worker_get_count());
  EXPECT_FALSE(in_background());
}

}  // namespace
}  // namespace landfall::test

int main(int argc, char** argv) {
  // Ranks that StarPU takes for one host would write and read one calibration file at once.
  const std::string host = "rank" + std::to_string(landfall::Options::from_environment().rank);
  setenv("STARPU_HOSTNAME", host.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  starpu_conf configuration;
  starpu_conf_init(&configuration);
  configuration.ncpus = 2;
  if (starpu_init(&configuration) != 0) return 1;
  const int result = [&] {
    landfall::starpu::Queue queue;
    return landfall::test::TwoRanks::run_all(argc, argv, queue);
  }();
  starpu_shutdown();
  std::filesystem::remove_all(landfall::test::disk_folder());
  return result;
}
