// On a loaded rank a worker reads, and nothing depends on its doing so.

#include <cstring>
#include <latch>
#include <thread>

#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Two workers, beside threads that keep the process loaded.
class LoadedPool final : public ReadyQueue {
 public:
  LoadedPool() {
    for (std::jthread& thread : load_) {
      thread = std::jthread([](const std::stop_token& stop) {
        lower_this_thread();
        while (!stop.stop_requested()) {
        }
      });
    }
  }

  void push(Batch batch) noexcept override {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    if (std::string_view(name.data()) == "lf-worker") ++workers_pushes;
    pool.push(std::move(batch));
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return pool.worker_count(); }

  std::atomic<unsigned> workers_pushes{0};
  ThreadPool pool{2};

 private:
  std::array<std::jthread, 2> load_;
};

class SerialHandOffs : public testing::Test {
 protected:
  void SetUp() override {
    const auto is_read_by_a_worker = [this] {
      for (int round = 0; round < 20; ++round) pass(tag, 100);
      return queue_.workers_pushes > 0;
    };
    if (!eventually(is_read_by_a_worker, 5s)) GTEST_SKIP() << "this process got only one core";
  }

  void pass(Tag on, std::size_t size) {
    const Transfer received = receive(nodes_[0], 1, on, size);
    EXPECT_THAT(send(nodes_[1], 0, on, pattern(size)).wait(), Succeeded());
    EXPECT_TRUE(received.holds(size));
  }

  LoadedPool queue_;
  Nodes nodes_{2, {}, 1, {{0, &queue_}}};
};

TEST_F(SerialHandOffs, PassBlocksOfEverySize) {
  for (std::size_t size = 1; size < mib; size += size / 8 + 1) pass(tag, size);
}

TEST_F(SerialHandOffs, ConfirmWhileEveryWorkerIsInALongTask) {
  const auto released = std::make_shared<std::latch>(1);
  const Inbox<bool> started;
  for (int worker = 0; worker < 2; ++worker) {
    queue_.pool.submit([=] {
      started(true);
      released->wait();
    });
    started.next();
  }
  std::vector<Transfer> receives;
  for (int round = 0; round < 100; ++round) {
    receives.push_back(receive(nodes_[0], 1, tag, 100));
    EXPECT_THAT(send(nodes_[1], 0, tag, pattern(100)).wait(), Succeeded());
  }
  released->count_down();
  for (const Transfer& received : receives) EXPECT_TRUE(received.holds(100));
}

TEST_F(SerialHandOffs, LeaveOtherTagsToFlowBesideASlowPage) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  const std::span memory(static_cast<std::byte*>(mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE,
                                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                         page_bytes);
  const SlowPage page(memory.data());
  const Completions slow;
  nodes_[0].receive(1, tag + 1, memory, slow);
  pass(tag, 100);
  const Transfer sent = send(nodes_[1], 0, tag + 1, pattern(page_bytes));
  page.await_touch();
  for (int round = 0; round < 20; ++round) pass(tag, 100);
  EXPECT_TRUE(slow.stays_empty());
  page.page_in();
  EXPECT_THAT(slow.next(), Succeeded());
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_TRUE(std::ranges::equal(memory, pattern(page_bytes)));
  munmap(memory.data(), memory.size());
}

}  // namespace
}  // namespace landfall::test
