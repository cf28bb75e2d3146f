// The keeper tells a crash from a cut by how a connection ends. So each way of ending one runs here
// twice, on the simulated host and on the real one, and must look the same.

#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <filesystem>

#include "bootstrap/rpc/listener.hpp"
#include "os/socket.hpp"
#include "tests/sim/plane/host/network.hpp"

namespace landfall::sim::plane {
namespace {

constexpr int patience_ms = 60'000;

/// A connection on loopback, and all that its caller has seen.
class Ends {
 public:
  void dial() { caller = os::start_connecting(address_); }

  void connect() {
    dial();
    await(caller, POLLOUT);
    write();
    await(listener, POLLIN);
    callee = os::Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    await(callee, POLLIN);
  }

  void answer() const {
    std::array<char, 8> bytes{};
    recv(callee.get(), bytes.data(), bytes.size(), 0);
    send(callee.get(), "yes", 3, 0);
  }

  void write() { note("write", send(caller.get(), "hi", 2, MSG_NOSIGNAL)); }

  void read() {
    std::array<char, 8> bytes{};
    note("read", recv(caller.get(), bytes.data(), bytes.size(), 0));
  }

  /// With no events, it waits for a hang-up.
  void await_end(short events = 0) {
    await(caller, events);
    pollfd all{caller.get(), POLLIN | POLLOUT | POLLRDHUP, 0};
    poll(&all, 1, 0);
    story += fmt::format("events {:#x}, connected {}; ", all.revents, os::is_connected(caller));
  }

  static void await(const os::Descriptor& socket, short events) {
    pollfd interest{socket.get(), events, 0};
    poll(&interest, 1, patience_ms);
  }

  os::Descriptor listener = bootstrap::try_listen({bootstrap::loopback_address, 0});
  os::Descriptor caller;
  os::Descriptor callee;
  std::string story;

 private:
  void note(std::string_view call, ssize_t result) {
    story += fmt::format("{} {}; ", call, result < 0 ? -errno : result);
  }

  wire::Endpoint address_ = bootstrap::local_endpoint(listener);
};

std::string story_of(void (*end)(Ends&)) {
  Ends ends;
  end(ends);
  for (int i = 0; i < 3; ++i) ends.read();
  ends.write();
  return ends.story;
}

void expect_alike(void (*end)(Ends&)) {
  std::string simulated;
  {
    Scheduler world(1, /*is_traced=*/false);
    Network network;
    Process process{network.add_host(std::filesystem::temp_directory_path()), "process"};
    const pthread_t thread = world.start_thread(process, [&] { simulated = story_of(end); });
    world.sleep_for(1h);
    world.join_thread(thread);
  }
  EXPECT_EQ(simulated, story_of(end));
}

TEST(SimulatedSockets, EndInOrderAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    ends.connect();
    ends.answer();
    ends.callee = {};
    ends.await_end(POLLRDHUP);
  });
}

TEST(SimulatedSockets, KeepWhatCameBeforeAResetAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    ends.connect();
    ends.answer();
    os::reset_on_close(ends.callee);
    ends.callee = {};
    ends.await_end();
  });
}

TEST(SimulatedSockets, ResetWhatIsClosedUnreadAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    ends.connect();
    ends.callee = {};
    ends.await_end();
  });
}

TEST(SimulatedSockets, AnswerAWriteAfterTheEndAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    ends.connect();
    ends.answer();
    ends.callee = {};
    ends.await_end(POLLRDHUP);
    ends.write();
    ends.await_end();
  });
}

TEST(SimulatedSockets, ResetTheBacklogOfAClosedListenerAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    ends.dial();
    Ends::await(ends.caller, POLLOUT);
    ends.write();
    Ends::await(ends.listener, POLLIN);
    ends.listener = {};
    ends.await_end();
  });
}

TEST(SimulatedSockets, RefuseACallAsRealOnesDo) {
  expect_alike([](Ends& ends) {
    // The port stays taken, so the real host cannot give it to another test or to the caller.
    ends.connect();
    const os::Descriptor earlier = std::move(ends.caller);
    ends.listener = {};
    ends.dial();
    ends.await_end();
  });
}

}  // namespace
}  // namespace landfall::sim::plane
