// A transfer that fails without a callback is reported by a drain, by close, or by the exit status.

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>
#include <thread>

#include "landfall/coroutine.hpp"
#include "landfall/forwarding.hpp"
#include "landfall/landfall.h"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Tag tag = 7;

void send_records(const Channel& channel, Rank to, int count = 3) {
  const Bytes record = pattern(4 * kib);
  for (int i = 0; i < count; ++i) ASSERT_EQ(channel.send_copy(to, tag, record), ErrorCode::ok);
}

TEST(UnheardFailure, IsReturnedByCloseOnce) {
  Nodes nodes(2);
  send_records(nodes[0], 1);
  const Error error = nodes[0].close();
  EXPECT_TRUE(error);
  EXPECT_THAT(error.message, AllOf(HasSubstr("send to rank 1"), HasSubstr("first of 3 sends")));
  EXPECT_FALSE(nodes[0].close());
  send_records(nodes[0], 1);
  EXPECT_EQ(nodes[0].close().code, ErrorCode::closed);
}

TEST(UnheardFailure, KeepsItsCauseUntilClose) {
  Nodes nodes(2);
  send_records(nodes[0], 1, 1);
  EXPECT_THAT(receive(nodes[1], 0, tag, 1).wait(), FailedWith(ErrorCode::too_large));
  EXPECT_EQ(nodes[0].close().code, ErrorCode::too_large);
}

TEST(UnheardFailure, IsNoneThatACallbackOrADrainHas) {
  Nodes nodes(2);
  nodes[0].send(99, tag, {}, {});
  EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::invalid_argument));
  send_records(nodes[0], 1);
  const Completions drained;
  nodes[0].drain(drained);
  const Transfer sent = send(nodes[0], 1, tag, {});
  EXPECT_FALSE(nodes[0].close());
  EXPECT_FALSE(drained.next().ok() || sent.wait().ok());
}

TEST(UnheardFailure, IsNotTakenByADrainThatWasPostedBeforeItsSend) {
  Nodes nodes(1);
  const Transfer received = receive(nodes[0], 0, tag, 0);
  const Completions drained;
  nodes[0].drain(drained);
  nodes[0].send(99, tag, {}, {});
  nodes[0].cancel(received.id());
  EXPECT_THAT(drained.next(), Succeeded());
  EXPECT_EQ(nodes[0].close().code, ErrorCode::invalid_argument);
}

TEST(UnheardFailure, StaysUnheardUntilTheProgramLooksAtTheResultOfClose) {
  using Look = std::function<bool(const Node&)>;
  const auto is_failure = [](const Error& error) { return error.code == ErrorCode::closed; };
  const auto names_the_tag = [](const std::string& text) {
    return text.find("tag 7") < text.size();
  };
  const std::vector<Look> looks{
      [](const Node& node) { return static_cast<bool>(node.close()); },
      [](const Node& node) { return node.close().code == ErrorCode::closed; },
      [](const Node& node) { return static_cast<int>(node.close().code) != 0; },
      [](const Node& node) { return name_of(node.close().code) == "closed"; },
      [](const Node& node) { return !node.close().message.empty(); },
      [](const Node& node) { return node.close().message != ""; },
      [](const Node& node) { return !Completion{node.close()}.ok(); },
      [&](const Node& node) { return is_failure(node.close()); },
      [&](const Node& node) { return is_failure(node.size() == 1 ? node.close() : Error()); },
      [&](const Node& node) { return names_the_tag(node.close().message); },
      [&](const Node& node) { return names_the_tag("(" + node.close().message + ")"); },
      [&](const Node& node) { return names_the_tag(node.close().message + "."); },
      [&](const Node& node) { return names_the_tag(fmt::format("{}", node.close().message)); },
      [&](const Node& node) {
        return names_the_tag((std::ostringstream() << node.close().message).str());
      },
      [](const Node& node) {
        const auto [code, message] = node.close();
        return code == ErrorCode::closed;
      },
      [](const Node& node) {
        auto result = node.close();
        const bool has_failed = !!result;
        result = Error();
        return has_failed && !result;
      }};
  Nodes nodes(1);
  for (const Look& look : looks) {
    SCOPED_TRACE(&look - looks.data());
    send_records(nodes[0], 0);
    nodes[0].close();
    std::ignore = nodes[0].close();
    { [[maybe_unused]] const auto unread = nodes[0].close(); }
    EXPECT_TRUE(look(nodes[0]));
    EXPECT_FALSE(nodes[0].close());
  }
}

TEST(UnheardFailure, OfAReceiveIsReturnedByClose) {
  Nodes nodes(2);
  nodes[0].receive(1, tag, {}, {});
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(12)).wait(), FailedWith(ErrorCode::too_large));
  nodes[0].channel(1).receive(1, tag, {}, {});
  nodes[0].channel(1).revoke("no block will come");
  std::ignore = async_receive(nodes[0], 1, tag + 1, {});
  nodes[0].receive(1, tag + 2, {}, {});
  const Error error = nodes[0].close();
  EXPECT_EQ(error.code, ErrorCode::too_large);
  EXPECT_THAT(error.message, HasSubstr("first of 4 receives"));
}

TEST(UnheardFailure, IsNoneOfAReceiveThatADrainHasReported) {
  Nodes nodes(2);
  nodes[0].receive(1, tag, {}, {});
  nodes[0].receive(99, tag, {}, {});
  nodes[1].close();
  EXPECT_FALSE(drain(nodes[0]).ok());
  EXPECT_THAT(drain(nodes[0]), Succeeded());
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, IsNoneOfAReceiveThatTheProgramHasCancelledEvenTooLate) {
  Nodes nodes(2);
  const OperationId first = nodes[0].receive(0, tag, {}, {});
  const OperationId second = nodes[0].receive(0, tag, {}, {});
  const OperationId spare = nodes[0].receive(1, tag + 1, {}, {});
  const Transfer behind = receive(nodes[0], 1, tag + 1, 0);
  nodes[1].close();
  EXPECT_THAT(behind.wait(), FailedWith(ErrorCode::peer_left));
  for (const OperationId id : {first, second, spare}) nodes[0].cancel(id);
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, OfAReceiveIsNotTakenByAnEarlierDrain) {
  Nodes nodes(1);
  const Transfer received = receive(nodes[0], 0, tag, 0);
  const Completions drained;
  nodes[0].drain(drained);
  nodes[0].channel(1).receive(0, tag, {}, {});
  nodes[0].channel(1).revoke("no block will come");
  nodes[0].cancel(received.id());
  EXPECT_THAT(drained.next(), Succeeded());
  EXPECT_EQ(nodes[0].close().code, ErrorCode::revoked);
}

TEST(UnheardFailure, ThatIsForwardedGoesToOneDrainWithoutWaitingForTheCallback) {
  using Post = std::function<void(const Node&, Callback)>;
  const std::vector<Post> posts{
      [](const Node& node, Callback then) { node.send(99, tag, {}, std::move(then)); },
      [](const Node& node, Callback then) { node.receive(99, tag, {}, std::move(then)); },
      [](const Node& node, Callback then) {
        EXPECT_EQ(node.send_copy(99, tag, {}, std::move(then)), ErrorCode::ok);
      },
      [](const Node& node, Callback then) {
        node.collectives().multicast(0, max_multicast_tag + 1, {}, std::move(then));
      }};
  Nodes nodes(1, {}, /*workers=*/2);
  for (const Post& post : posts) {
    for (const bool is_wrapped : {false, true}) {
      SCOPED_TRACE(fmt::format("post {}, wrapped: {}", &post - posts.data(), is_wrapped));
      const Inbox<bool> may_go_on;
      const Completions forwarded;
      Callback callback = forwarding([=](const Completion& done) {
        may_go_on.next();
        forwarded(done);
      });
      if (is_wrapped)
        callback = [inner = std::move(callback)](const Completion& done) mutable { inner(done); };
      post(nodes[0], std::move(callback));
      EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::invalid_argument));
      may_go_on(true);
      EXPECT_THAT(forwarded.next(), FailedWith(ErrorCode::invalid_argument));
      EXPECT_THAT(drain(nodes[0]), Succeeded());
    }
  }
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, ThatIsForwardedAtOnceGoesToTheDrainThatWaitsForIt) {
  Nodes nodes(1);
  nodes[0].channel(1).receive(0, tag, {}, AtOnce(forwarding([](const Completion&) {})));
  const Completions first;
  const Completions second;
  nodes[0].drain(first);
  nodes[0].drain(second);
  nodes[0].channel(1).revoke("no block will come");
  EXPECT_THAT(first.next(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(second.next(), Succeeded());
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, OfAGetThatIsForwardedGoesToOneDrainUnlessItWasCancelled) {
  Nodes nodes(1);
  const Store store(nodes[0].channel(1));
  const Completions forwarded;
  const auto get = [&] {
    return store.get(0, 1, [then = forwarding(forwarded)](Completion done, const Pinned&) mutable {
      then(std::move(done));
    });
  };
  store.cancel(get());
  EXPECT_THAT(forwarded.next(), FailedWith(ErrorCode::cancelled));
  EXPECT_THAT(drain(nodes[0]), Succeeded());
  get();
  nodes[0].channel(1).revoke("no block will come");
  EXPECT_THAT(forwarded.next(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(drain(nodes[0]), Succeeded());
}

TEST(UnheardFailure, IsNoneOfACallbackThatCannotContainAForwardingOne) {
  Nodes nodes(1);
  const auto ignore = [](const Completion&) {};
  const OperationId direct = nodes[0].receive(0, tag, {}, forwarding(ignore));
  const Transfer earlier = send(nodes[0].channel(1), 0, tag, {});
  const Callback later = forwarding(ignore);
  nodes[0].channel(1).revoke("it is over");
  EXPECT_THAT(earlier.wait(), FailedWith(ErrorCode::revoked));
  nodes[0].cancel(direct);
  EXPECT_THAT(drain(nodes[0]), Succeeded());
}

TEST(UnheardFailure, IsReturnedInC) {
  landfall_queue* pool = nullptr;
  landfall_node* node = nullptr;
  ASSERT_EQ(landfall_pool_create(1, landfall_normal, &pool), landfall_ok);
  landfall_options alone{};
  alone.struct_size = sizeof alone;
  alone.size = 1;
  ASSERT_EQ(landfall_join(&alone, pool, &node), landfall_ok);
  EXPECT_EQ(
      landfall_send_copy(landfall_node_channel(node), 0, tag, "x", 1, nullptr, nullptr, nullptr),
      landfall_ok);
  landfall_close(node);
  (void)landfall_close(node);
  EXPECT_EQ(landfall_close(node), landfall_closed);
  EXPECT_THAT(landfall_last_error(), HasSubstr("tag 7"));
  EXPECT_EQ(landfall_close(node), landfall_ok);
  landfall_node_free(node);
  landfall_queue_free(pool);
}

/// Returns once the callbacks that were queued before it have run.
void pass_through(ThreadPool& only_worker) {
  block_on<bool>(
      [&](auto then) { only_worker.submit([then = std::move(then)]() mutable { then(true); }); });
}

TEST(UnheardFailure, OfADroppedPendingGoesToTheDrainOrToClose) {
  Nodes nodes(2);
  const Bytes record = pattern(100);
  std::ignore = async_send(nodes[0], 1, tag, record);
  const Completions drained;
  nodes[0].drain(drained);
  EXPECT_THAT(receive(nodes[1], 0, tag, 1).wait(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::too_large));
  std::ignore = async_send(nodes[0], 1, tag, record);
  EXPECT_TRUE(nodes[0].close());
}

TEST(UnheardFailure, ThatAPendingHoldsGoesToTheNextDrainOnceItIsDropped) {
  Nodes nodes(1);
  const auto refused_collective = [&] {
    return Pending([&](Callback done) {
      Collectives(nodes[0].channel(1)).multicast(0, max_multicast_tag + 1, {}, std::move(done));
    });
  };
  for (const bool is_send : {true, false}) {
    std::optional held(is_send ? async_send(nodes[0], 99, tag, {}) : refused_collective());
    EXPECT_THAT(drain(nodes[0]), Succeeded());
    pass_through(nodes.pool(0));
    held.reset();
    EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::invalid_argument));
  }
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, ThatIsQueuedWhenItsPendingIsDroppedGoesToTheNextDrainOnly) {
  Nodes nodes(1);
  for (const bool is_send : {true, false}) {
    nodes.pool(0).submit([] { std::this_thread::sleep_for(a_while); });
    std::ignore =
        is_send ? async_send(nodes[0], 99, tag, {}) : async_receive(nodes[0], 99, tag, {});
    EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::invalid_argument));
    EXPECT_THAT(drain(nodes[0]), Succeeded());
  }
  EXPECT_FALSE(nodes[0].close());
}

Detached await_into(Pending pending, Completions done) { done(co_await pending); }

TEST(UnheardFailure, IsNoneThatWasAwaitedOrCancelled) {
  Nodes nodes(1);
  const Completions awaited;
  await_into(async_send(nodes[0], 99, tag, {}), awaited);
  EXPECT_FALSE(awaited.next().ok());
  nodes[0].cancel(async_send(nodes[0], 0, tag, {}).id());
  nodes[0].cancel(async_receive(nodes[0], 0, tag + 1, {}).id());
  EXPECT_THAT(drain(nodes[0]), Succeeded());
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, IsThatOfADroppedPendingThatIsCancelledWithAnEarlierOne) {
  Nodes nodes(1);
  for (const bool is_send : {true, false}) {
    const auto post = [&] {
      return is_send ? async_send(nodes[0], 0, tag, {}) : async_receive(nodes[0], 0, tag, {});
    };
    const OperationId first = post().id();
    std::ignore = post();
    nodes[0].cancel(first);
    EXPECT_THAT(drain(nodes[0]), FailedWith(ErrorCode::cancelled));

    // The second cancel comes after its operation has ended, with the `Pending` held or dropped.
    for (const bool is_held : {true, false}) {
      const OperationId earlier = post().id();
      std::optional later(post());
      const OperationId id = later->id();
      if (!is_held) later.reset();
      nodes[0].cancel(earlier);
      if (is_held) std::ignore = drain(nodes[0]);
      nodes[0].cancel(id);
      later.reset();
      EXPECT_THAT(drain(nodes[0]), Succeeded());
    }
  }
  EXPECT_FALSE(nodes[0].close());
}

TEST(UnheardFailure, OfADroppedCopyOrDrainIsReportedWithoutAWorker) {
  Nodes nodes(1);
  const Inbox<bool> may_go_on;
  nodes.pool(0).submit([may_go_on] { may_go_on.next(); });
  const auto drop_a_copy = [&] {
    std::ignore =
        Pending([&](Callback done) { return nodes[0].send_copy(99, tag, {}, std::move(done)); });
  };
  drop_a_copy();
  const Transfer received = receive(nodes[0], 0, tag, 0);
  std::ignore = Pending([&](Callback done) { nodes[0].drain(std::move(done)); });
  const Completions drained;
  nodes[0].drain(drained);
  nodes[0].cancel(received.id());
  may_go_on(true);
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::invalid_argument));
  nodes.pool(0).submit([may_go_on] { may_go_on.next(); });
  drop_a_copy();
  EXPECT_EQ(nodes[0].close().code, ErrorCode::invalid_argument);
  may_go_on(true);
}

TEST(UnheardFailure, OfADroppedCollectiveIsReturnedByClose) {
  Nodes nodes(2);
  const Inbox<bool> may_go_on;
  nodes.pool(0).submit([may_go_on] { may_go_on.next(); });
  std::ignore = async_barrier(nodes[0].collectives());
  EXPECT_TRUE(nodes[0].close());
  may_go_on(true);
}

// NOLINTNEXTLINE(concurrency-mt-unsafe): it is what is tested
[[noreturn]] void call_exit(int status) { std::exit(status); }

class UnheardFailureDeathTest : public testing::Test {
 protected:
  UnheardFailureDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  /// As a `main` that joins, runs `body` and returns 0.
  static void run(const std::function<void(Node&)>& body) {
    try {
      ThreadPool pool(1, WorkerClass::normal);
      Node node = Node::join({}, pool);
      body(node);
    } catch (const std::runtime_error& error) {
      std::fputs(error.what(), stderr);
    }
    call_exit(0);
  }

  static void expect_end(int status, const char* message, const std::function<void(Node&)>& body) {
    EXPECT_EXIT(run(body), testing::ExitedWithCode(status), message);
  }

  static constexpr int failed = LANDFALL_EXIT_UNHEARD_FAILURE;
};

TEST_F(UnheardFailureDeathTest, EndsTheProcessWhenTheNodeIsDestroyed) {
  expect_end(failed, "3 of its sends.*tag 7", [](Node& node) {
    send_records(Node(std::move(node)), 0);
    std::_Exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, IsThatOfACloseWhoseResultNobodyLooksAt) {
  expect_end(failed, "3 of its sends.*tag 7", [](Node& node) {
    send_records(node, 0);
    node.close();
  });
  for (const int status : {0, 3}) {
    expect_end(status == 0 ? failed : status, "", [status](Node& node) {
      send_records(node, 0);
      node.close();
      call_exit(status);
    });
  }
  expect_end(failed, "tag 7", [](Node& node) {
    send_records(node, 0);
    [[maybe_unused]] const auto unread = node.close();
    call_exit(0);
  });
  expect_end(failed, "tag 7", [](Node& node) {
    send_records(node, 0);
    [[maybe_unused]] const auto outlives_its_node = Node(std::move(node)).close();
  });
}

TEST_F(UnheardFailureDeathTest, IsNoneOnceTheProgramHasCheckedTheResultOfClose) {
  expect_end(0, "^$", [](Node& node) {
    send_records(node, 0);
    if (const auto result = node.close()) call_exit(0);
    call_exit(1);
  });
}

TEST_F(UnheardFailureDeathTest, IsThatOfAReceiveWithNoCallback) {
  for (const bool exits : {false, true}) {
    expect_end(failed, "1 of its receives.*tag 7", [exits](Node& node) {
      node.receive(0, tag, {}, {});
      if (exits) call_exit(0);
    });
  }
}

TEST_F(UnheardFailureDeathTest, IsNoneOfAReceiveThatIsStillAwaitedAtExit) {
  expect_end(0, "^$", [](Node& node) {
    const Pending held = async_receive(node, 0, tag, {});
    node.receive(0, tag, {}, [](const Completion&) {});
    call_exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, EndsTheProcessWhenAChannelThatOutlivedItsNodeIsDestroyed) {
  expect_end(failed, "closed", [](Node& node) {
    const Channel channel = Node(std::move(node)).channel(1);
    send_records(channel, 0);
  });
}

TEST_F(UnheardFailureDeathTest, LetsAnExceptionBeReportedFirst) {
  expect_end(failed, "tag 7.*the program's own error", [](Node& node) {
    send_records(node, 0);
    throw std::runtime_error("the program's own error");
  });
}

TEST_F(UnheardFailureDeathTest, FailsAnExitWithZero) {
  expect_end(failed, "3 of its sends", [](Node& node) {
    send_records(node, 0);
    call_exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, FailsAnExitThatACallbackOrADrainWouldComeTooLateFor) {
  expect_end(failed, "exited while it was pending", [](Node& node) {
    const Transfer sent = send(node, 0, tag, pattern(mib));
    call_exit(0);
  });
  expect_end(failed, "no rank 99", [](Node& node) {
    node.receive(0, tag, {}, [](const Completion&) {});
    node.send(99, tag, {}, {});
    node.drain([](const Completion&) {});
    call_exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, FailsAnExitFromInsideATurn) {
  expect_end(failed, "3 of its sends", [](Node&) {
    struct : ReadyQueue {
      void push(Batch batch) noexcept override { batch.run_all(); }
    } run_at_once;
    const Node node = Node::join({}, run_at_once);
    node.drain([&](const Completion&) {
      send_records(node, 0);
      call_exit(0);
    });
    std::this_thread::sleep_for(patience);
  });
}

TEST_F(UnheardFailureDeathTest, LeavesAnExitWithAnErrorItsOwnStatus) {
  expect_end(7, "", [](Node& node) {
    send_records(node, 0);
    call_exit(7);
  });
}

void occupy_the_worker(const Node& node) {
  node.ready_queue().push(Batch(Job::from([] { std::this_thread::sleep_for(patience); })));
}

TEST_F(UnheardFailureDeathTest, IsThatOfASendWhoseCallbackIsStillQueued) {
  expect_end(failed, "before a callback", [](Node& node) {
    occupy_the_worker(node);
    Node(std::move(node)).send(0, tag, {}, [](const Completion&) {});
    call_exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, IsThatOfADrainWhoseCallbackIsStillQueued) {
  expect_end(failed, "before a callback.*tag 7", [](Node& node) {
    occupy_the_worker(node);
    send_records(node, 0);
    node.drain([](const Completion&) {});
    node.close();
    call_exit(0);
  });
}

TEST_F(UnheardFailureDeathTest, IsThatOfAQueuedReceiveUnlessItOnlyStoppedWaiting) {
  for (const Rank source : {0, 99}) {
    expect_end(source == 0 ? 0 : failed, "", [source](Node& node) {
      occupy_the_worker(node);
      node.receive(source, tag, {}, [](const Completion&) {});
      node.close();
      call_exit(0);
    });
  }
}

TEST_F(UnheardFailureDeathTest, IsThatOfAQueuedGetOrPublishUnlessItOnlyStoppedWaiting) {
  for (const int mistake : {0, 1, 2}) {
    expect_end(mistake == 0 ? 0 : failed, "", [mistake](Node& node) {
      occupy_the_worker(node);
      const Store store(node.channel(1));
      store.get(mistake == 1 ? 99 : 0, 1, [](const Completion&, const Pinned&) {});
      store.publish(2, {mistake == 2 ? nullptr : "x", 1}, [](const Completion&) {});
      node.close();
      call_exit(0);
    });
  }
}

TEST_F(UnheardFailureDeathTest, IsNoneIfThePoolRunsItsCallbackAfterTheNodeIsGone) {
  expect_end(0, "^heard$", [](Node& node) {
    node.ready_queue().push(Batch(Job::from([] { std::this_thread::sleep_for(a_while); })));
    node.send(0, tag, {}, [](const Completion&) { std::fputs("heard", stderr); });
  });
}

TEST_F(UnheardFailureDeathTest, IsThatOfACollectiveWithNoCallback) {
  expect_end(failed, "largest tag",
             [](Node& node) { node.collectives().multicast(0, max_multicast_tag + 1, {}, {}); });
}

TEST_F(UnheardFailureDeathTest, FailsAQuickExitWithZeroOnly) {
  for (const int status : {0, 3}) {
    expect_end(status == 0 ? failed : status, "", [status](Node& node) {
      send_records(node, 0);
      std::quick_exit(status);
    });
  }
}

TEST_F(UnheardFailureDeathTest, InANodeThatExitDestroysLeavesAnErrorItsOwnStatus) {
  for (const int status : {0, 3}) {
    expect_end(status == 0 ? failed : status, "3 of its sends", [status](Node& node) {
      static const Node lasting = std::move(node);
      send_records(lasting, 0);
      call_exit(status);
    });
    expect_end(status == 0 ? failed : status, "3 of its sends", [status](Node& node) {
      static const Node* const freed_by_a_handler = new Node(std::move(node));
      std::atexit([] { delete freed_by_a_handler; });
      send_records(*freed_by_a_handler, 0);
      call_exit(status);
    });
  }
}

TEST_F(UnheardFailureDeathTest, IsNoneIfOnlyTheConfirmationsWereMissingAtExit) {
  expect_end(0, "^$", [](Node&) {
    Nodes nodes(2);
    std::vector<Bytes> buffers(100, Bytes(4 * kib));
    for (Bytes& buffer : buffers) nodes[1].receive(0, tag, buffer, {});
    const Transfer last = receive(nodes[1], 0, tag, 4 * kib);
    send_records(nodes[0], 1, 101);
    call_exit(last.wait().ok() ? 0 : 1);
  });
}

TEST_F(UnheardFailureDeathTest, MayStillBeTakenByAnExitHandlerFromBeforeTheJoin) {
  const auto program = [] {
    static const Node* joined = nullptr;
    std::atexit([] { std::fputs(joined->close() ? "taken" : "none", stderr); });
    run([](Node& node) {
      joined = &node;
      send_records(node, 0);
      call_exit(0);
    });
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(0), "taken");
}

TEST_F(UnheardFailureDeathTest, IsNotThatOfAForkedChild) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "a child inherits the sanitizer's locks from other threads, and hangs in exit";
#endif
  expect_end(5, "", [](Node& node) {
    send_records(node, 0);
    inspect(node);
    const pid_t child = fork();
    if (child == 0) call_exit(0);
    int status = 0;
    waitpid(child, &status, 0);
    std::_Exit(WEXITSTATUS(status) == failed ? 1 : 5);
  });
}

}  // namespace
}  // namespace landfall::test
