#include "landfall/adapters/openmp.hpp"

#include <thread>

#include "two_ranks.hpp"

namespace landfall::test {
namespace {

using openmp::Throttle;
using openmp::Transfer;

static_assert(!std::is_default_constructible_v<openmp::Admission>, "only a throttle admits");

class OpenMp : public TwoRanks {
 protected:
  /// Creates a detached task for the receive, and one that depends on it.
  void check_when_received(Tag tag, openmp::Admission admitted) {
    Transfer* const transfer = &receives[tag];
    omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : *transfer)
    transfer->fulfil_when_done(event, admitted);
#pragma omp task depend(in : *transfer)
    if (transfer->completion().ok() && inbox[tag] == block_for(tag)) ++intact;
  }

  void post_receives(Tag count) {
    for (Tag tag = 0; tag < count; ++tag) {
      channel.receive(peer, tag, inbox[tag], receives[tag].callback());
    }
  }

  std::vector<Transfer> receives{many};
  std::vector<Transfer> sends{many};
};

class OpenMpTeam : public OpenMp, public testing::WithParamInterface<int> {};

TEST_P(OpenMpTeam, ManyPendingReceivesReleaseTheirTasks) {
  post_receives(many);
  expect_many_pending();
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < many; ++tag) {
      const auto admitted = throttle.admit(3);
      omp_event_handle_t event{};
#pragma omp task detach(event)
      {
        channel.send(peer, tag, outbox[tag] = block_for(tag), sends[tag].callback());
        sends[tag].fulfil_when_done(event, admitted);
      }
      check_when_received(tag, admitted);
    }
  }
  EXPECT_EQ(intact, many);
  EXPECT_TRUE(std::ranges::all_of(sends, [](const Transfer& t) { return t.completion().ok(); }));
}

// Without the throttle, libgomp runs these consumers before their blocks are there.
TEST_P(OpenMpTeam, NoTaskRunsBeforeItsLateBlock) {
  constexpr Tag count = 1000;
  post_receives(count);
  const std::jthread slow_sender([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
      EXPECT_EQ(channel.send_copy(peer, tag, outbox[tag] = block_for(tag)), ErrorCode::ok);
    }
  });
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < count; ++tag) {
      check_when_received(tag, throttle.admit(2));
    }
  }
  EXPECT_EQ(intact, count);
}

// Without the throttle, libgomp's closing barrier sleeps through this event.
TEST_P(OpenMpTeam, RegionEndsWhenItsLastOperationFailsLate) {
  post_receives(1);
  const std::jthread revoker([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    channel.revoke("no block will come");
  });
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit();
    omp_event_handle_t event{};
#pragma omp task detach(event)
    receives[0].fulfil_when_done(event, admitted);
  }
  EXPECT_EQ(receives[0].completion().error.code, ErrorCode::revoked);
}

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpTeam, testing::Values(1, 2, 4));

TEST_F(OpenMp, WorkersAreLoweredOnlyWhenAsked) {
  const auto lowered_threads = [] {
    int count = 0;
#pragma omp parallel reduction(+ : count)
    count += in_background() ? 1 : 0;
    return count;
  };
  std::jthread([&] {  // A team of its own, since this cannot be undone.
    omp_set_num_threads(3);
    EXPECT_EQ(lowered_threads(), 0);
    openmp::lower_workers();
    EXPECT_EQ(lowered_threads(), 3);
  })
      .join();
}

}  // namespace
}  // namespace landfall::test

int main(int argc, char** argv) {
  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  return landfall::test::TwoRanks::run_all(argc, argv, pool);
}
