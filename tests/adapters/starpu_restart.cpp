// Runs as two ranks under --restart. Rank 1 submits a receive whose handle is in use until rank 0
// has died and its replacement is readmitted. That receive must not take the replacement's block.

#include <gtest/gtest.h>

#include <csignal>
#include <latch>

#include "landfall/adapters/starpu.hpp"
#include "landfall/landfall.hpp"

namespace landfall {
namespace {

TEST(StarPuRestart, AReceiveSubmittedBeforeACrashFails) {
  std::latch readmitted(1);
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  std::array<int, 1> block{};
  if (node.rank() == 0 && node.generation() == 0) {
    block_on_success([&](Callback done) { node.receive(1, 1, block, std::move(done)); });
    std::raise(SIGKILL);
  }
  if (node.rank() == 0) {
    block[0] = 222;
    block_on_success([&](Callback done) { node.send(1, 0, block, std::move(done)); });
    return;
  }

  node.on_peer_event([&](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
    if (event.kind == PeerEvent::Kind::readmitted) readmitted.count_down();
  });
  ASSERT_EQ(starpu_init(nullptr), 0);
  starpu_data_handle_t handle = nullptr;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM,
                                reinterpret_cast<std::uintptr_t>(block.data()), sizeof(block));
  ASSERT_EQ(starpu_data_acquire(handle, STARPU_R), 0);
  ErrorCode outcome = ErrorCode::ok;
  starpu::receive(
      node, 0, 0, handle, [&](const Completion& done) { outcome = done.error.code; }, 0,
      starpu::AfterFailure::run_tasks);
  EXPECT_EQ(node.send_copy(0, 1, block), ErrorCode::ok);
  readmitted.wait();
  starpu_data_release(handle);
  starpu_data_unregister(handle);
  starpu_shutdown();

  ASSERT_EQ(outcome, ErrorCode::peer_lost);
  block_on_success([&](Callback done) { node.receive(0, 0, block, std::move(done)); });
  EXPECT_EQ(block[0], 222);
  // The first process of rank 0 may have died before it confirmed the record.
  std::ignore = Error(node.close());
}

}  // namespace
}  // namespace landfall
