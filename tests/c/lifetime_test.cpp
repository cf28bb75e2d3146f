#include "landfall/c_handles.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

landfall_node* join_alone(landfall_queue* queue) {
  landfall_options alone{};
  alone.struct_size = sizeof alone;
  alone.ignore_environment = true;
  landfall_node* node = nullptr;
  EXPECT_EQ(landfall_join(&alone, queue, &node), landfall_ok);
  return node;
}

/// A scheduler that only collects its jobs, in an `Inbox`.
void keep(void* inbox, landfall_job* job, std::size_t /*count*/) {
  while (job != nullptr) {
    (*static_cast<Inbox<landfall_job*>*>(inbox))(std::exchange(job, landfall_job_next(job)));
  }
}

/// A request that its callback gives up, and that is then used for something else.
struct Request {
  static constexpr landfall_operation reused = 0x5a5a'5a5a'5a5a'5a5a;

  static void give_up(void* self, const landfall_completion*) {
    auto& request = *static_cast<Request*>(self);
    request.id_in_callback = std::exchange(request.id, reused);
  }

  landfall_operation id = 0;
  landfall_operation id_in_callback = 0;
};

// A closed node completes a post before it returns, and this queue runs the callback at once.
TEST(CLifetimes, AnOperationsIdIsStoredBeforeItsCallbackRuns) {
  const auto run_at_once = [](void*, landfall_job* job, std::size_t) {
    while (job != nullptr) landfall_job_run(std::exchange(job, landfall_job_next(job)));
  };
  landfall_queue* queue = nullptr;
  ASSERT_EQ(landfall_queue_create(run_at_once, nullptr, &queue), landfall_ok);
  landfall_node* const node = join_alone(queue);
  ASSERT_EQ(landfall_close(node), landfall_ok);
  const landfall_channel* const channel = landfall_node_channel(node);

  std::array<Request, 6> requests;
  std::array<landfall_post_options, 4> options{};
  for (std::size_t i = 0; i < options.size(); ++i) {
    options[i].struct_size = sizeof options[i];
    options[i].operation = &requests[i].id;
  }
  auto& [sent, gathered, received, scattered, subscribed, offered] = requests;
  const auto& [sending, gathering, receiving, scattering] = options;
  landfall_send(channel, 0, 1, nullptr, 0, Request::give_up, &sent, &sending);
  landfall_send_gather(channel, 0, 1, nullptr, 0, Request::give_up, &gathered, &gathering);
  landfall_receive(channel, landfall_any(), 1, nullptr, 0, Request::give_up, &received, &receiving);
  landfall_receive_scatter(channel, landfall_any(), 1, nullptr, 0, Request::give_up, &scattered,
                           &scattering);
  landfall_subscribe(
      channel, 1, nullptr, [](void*, landfall_message) {}, Request::give_up, &subscribed,
      &subscribed.id);
  landfall_on_offer(
      channel, 1, 1, [](void*, landfall_offer) {}, Request::give_up, &offered, &offered.id);
  for (const Request& request : requests) {
    EXPECT_NE(request.id_in_callback, 0);
    EXPECT_EQ(request.id, Request::reused);
  }
  landfall_node_free(node);
  landfall_queue_free(queue);
}

TEST(CLifetimes, JobsThatOutliveTheirQueuesHandleCanStillPush) {
  Inbox<landfall_job*> jobs;
  landfall_queue* queue = nullptr;
  ASSERT_EQ(landfall_queue_create(keep, &jobs, &queue), landfall_ok);
  landfall_node* const node = join_alone(queue);
  landfall_channel* channel = nullptr;
  ASSERT_EQ(landfall_channel_create(landfall_node_channel(node), 1, &channel), landfall_ok);
  const std::shared_ptr<ReadyQueue> held = reinterpret_cast<ReadyQueue*>(queue)->shared_state();
  ASSERT_GT(held.use_count(), 0) << "a node would keep a pointer to the freed handle";
  landfall_node_free(node);
  landfall_queue_free(queue);

  // This stands for a step that posts just as the handles are freed.
  landfall_code code = landfall_ok;
  const auto note = [](void* place, const landfall_completion* done) {
    *static_cast<landfall_code*>(place) = done->code;
  };
  EXPECT_EQ(landfall_send(channel, 0, 1, nullptr, 0, note, &code, nullptr), landfall_ok);
  while (jobs.size() > 0) landfall_job_run(jobs.next());
  EXPECT_EQ(code, landfall_closed);
  landfall_channel_free(channel);
}

TEST(CLifetimes, ACopysJobStillReportsRoomAfterItsNodeIsFreed) {
  Inbox<landfall_job*> jobs;
  landfall_queue* queue = nullptr;
  ASSERT_EQ(landfall_queue_create(keep, &jobs, &queue), landfall_ok);
  landfall_node* const node = join_alone(queue);
  const landfall_channel* const channel = landfall_node_channel(node);
  const Bytes record(64 * kib);
  const auto ignore = [](void*, const landfall_completion*) {};
  while (landfall_send_copy(channel, 0, 1, record.data(), record.size(), ignore, nullptr,
                            nullptr) == landfall_ok) {
  }
  int rooms = 0;
  landfall_on_room(
      channel, [](void* count) { ++*static_cast<int*>(count); }, &rooms);
  landfall_node_free(node);
  EXPECT_EQ(rooms, 0);
  while (jobs.size() > 0) landfall_job_run(jobs.next());
  EXPECT_EQ(rooms, 1);
  landfall_queue_free(queue);
}

// Two workers may take the two jobs in either order.
TEST(CLifetimes, ASavesCallbackMayFreeTheContextThatItSharesWithReleased) {
  Inbox<landfall_job*> jobs;
  landfall_queue* queue = nullptr;
  ASSERT_EQ(landfall_queue_create(keep, &jobs, &queue), landfall_ok);
  landfall_node* const node = join_alone(queue);
  landfall_checkpoints* checkpoints = nullptr;
  ASSERT_EQ(landfall_checkpoints_create(landfall_node_channel(node), nullptr, &checkpoints),
            landfall_ok);
  const auto note = [](void* codes, const landfall_completion* done) {
    static_cast<std::vector<landfall_code>*>(codes)->push_back(done->code);
  };
  const landfall_save_options options{.struct_size = sizeof options, .released = note};
  for (const bool is_reversed : {false, true}) {
    std::vector<landfall_code> codes;
    ASSERT_EQ(landfall_checkpoints_save_with(checkpoints, 1, nullptr, 0, note, &codes, &options),
              landfall_ok);
    std::array both{jobs.next(), jobs.next()};
    if (is_reversed) std::ranges::reverse(both);
    for (landfall_job* const job : both) landfall_job_run(job);
    // The save is refused, since no `restore` came first.
    EXPECT_THAT(codes, testing::ElementsAre(landfall_ok, landfall_invalid_argument));
  }
  landfall_checkpoints_free(checkpoints);
  landfall_node_free(node);
  landfall_queue_free(queue);
}

}  // namespace
}  // namespace landfall::test
