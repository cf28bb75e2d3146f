// Flow graphs, and what becomes of their failures.

#include <latch>

#include "landfall/adapters/flow_graph.hpp"
#include "onetbb_fixture.hpp"

namespace landfall::test {
namespace {

TEST_F(OneTbb, FlowGraphWaitsForManyPendingReceives) {
  arena->execute([&] {
    tbb::flow::graph graph;
    onetbb::ReceiveNode receive(graph, channel);
    onetbb::SendNode send(graph, channel);
    tbb::flow::function_node<Completion> check(
        graph, tbb::flow::unlimited, [&](const Completion& done) {
          if (done.ok() && inbox[done.tag] == block_for(done.tag)) ++intact;
        });
    make_edge(receive, check);

    for (Tag tag = 0; tag < many; ++tag) receive.try_put({peer, tag, inbox[tag]});
    expect_many_pending();
    for (Tag tag = many; tag-- > 0;) send.try_put({peer, tag, outbox[tag] = block_for(tag)});
    graph.wait_for_all();
  });
  EXPECT_EQ(intact, many);
}

TEST_F(OneTbb, FlowGraphKeepsTheOrderOfOneTag) {
  constexpr Tag count = 2000;
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  onetbb::SendNode send(graph, channel);
  for (Tag i = 0; i < count; ++i) {
    send.try_put({peer, 0, outbox[i] = block_for(i)});
    receive.try_put({peer, 0, inbox[i]});
  }
  graph.wait_for_all();
  EXPECT_TRUE(inbox == outbox);
}

TEST_F(OneTbb, DrainWaitsForEveryRequestThatAFlowGraphHasAccepted) {
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  // Two threads at once, so that a node which posted one request at a time would queue some.
  const auto put_every_other = [&](Tag first) {
    for (Tag tag = first; tag < many; tag += 2) receive.try_put({peer, tag, inbox[tag]});
  };
  std::jthread other(put_every_other, 0);
  put_every_other(1);
  other.join();
  // A drain covers just what is posted, which is what a snapshot counts.
  EXPECT_GE(pending_operations(), many);
  barrier();
  for (Tag tag = 0; tag < many; ++tag) channel.send(peer, tag, outbox[tag] = block_for(tag), {});
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_TRUE(inbox == outbox);
  graph.wait_for_all();
}

TEST_F(OneTbb, FlowGraphPassesOnFailures) {
  ErrorCode seen = ErrorCode::ok;
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  tbb::flow::function_node<Completion> check(
      graph, tbb::flow::serial, [&](const Completion& done) { seen = done.error.code; });
  make_edge(receive, check);
  receive.try_put({peer, 0, inbox[0]});
  channel.revoke("no block will come");
  graph.wait_for_all();
  EXPECT_EQ(seen, ErrorCode::revoked);
}

TEST_F(OneTbb, ADrainReportsAFailedSendThatNoNodeOfTheGraphTakes) {
  tbb::flow::graph graph;
  onetbb::SendNode send(graph, channel);
  channel.receive(peer, 0, {}, [](const Completion&) {});
  send.try_put({peer, 0, outbox[0]});
  graph.wait_for_all();
  EXPECT_EQ(block_on([](Callback done) { node->drain(std::move(done)); }).error.code,
            ErrorCode::too_large);
}

/// A graph with one send that fails. The parameter says whether it uses a plain `put_into`.
class OneTbbFailedSend : public OneTbb, public testing::WithParamInterface<bool> {
 protected:
  using Sender = tbb::flow::async_node<onetbb::Send, Completion>;

  void post_with(std::initializer_list<tbb::flow::receiver<Completion>*> successors) {
    Sender& sender = GetParam() ? plain_ : node_;
    for (auto* const successor : successors) make_edge(sender, *successor);
    check.try_put({});
    graph.wait_for_all();  // A graph forgets a cancel from before its first task.
    sender.try_put({channel.rank(), 0, outbox[0]});
    if (GetParam()) is_posted_.wait();
  }

  /// Returns what a drain then reports.
  ErrorCode fail_the_send() {
    channel.receive(channel.rank(), 0, {}, [](const Completion&) {});
    graph.wait_for_all();
    return block_on([](Callback done) { node->drain(std::move(done)); }).error.code;
  }

  tbb::flow::graph graph;
  std::function<void(const Completion&)> on_check = [](const Completion&) {};
  tbb::flow::function_node<Completion> check{graph, tbb::flow::unlimited,
                                             [this](const Completion& done) { on_check(done); }};

 private:
  std::latch is_posted_{1};
  onetbb::SendNode node_{graph, channel};
  Sender plain_{graph, tbb::flow::unlimited,
                [this](const onetbb::Send& send, Sender::gateway_type& gateway) {
                  send.post(channel, onetbb::put_into(gateway));
                  is_posted_.count_down();
                }};
};

TEST_P(OneTbbFailedSend, GoesToADrainAfterACancel) {
  post_with({&check});
  graph.cancel();
  EXPECT_EQ(fail_the_send(), ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, GoesToADrainIfACancelDropsTheTaskThatHasTakenIt) {
  // A sequencer's body runs inside the put, before the other successor's task can start. It keeps
  // no copy, since it has had a message of that number.
  tbb::flow::sequencer_node<Completion> cancel(graph, [&](const Completion& done) {
    if (done.error) graph.cancel();
    return std::size_t{0};
  });
  Completion first;
  ASSERT_TRUE(cancel.try_put({}) && cancel.try_get(first));
  post_with({&check, &cancel});
  on_check = [](const Completion&) { ADD_FAILURE() << "the task was not dropped"; };
  EXPECT_EQ(fail_the_send(), ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, GoesToADrainIfItStaysInABufferOfACancelledGraph) {
  auto buffer = std::make_unique<tbb::flow::queue_node<Completion>>(graph);
  post_with({buffer.get()});
  graph.cancel();
  ErrorCode reported = fail_the_send();
  if (GetParam()) {
    buffer.reset();
    reported = block_on([](Callback done) { node->drain(std::move(done)); }).error.code;
  }
  EXPECT_EQ(reported, ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, IsHeardByANodeThatChecksItAndThenCancels) {
  post_with({&check});
  on_check = [&](const Completion& done) {
    if (!done.ok()) graph.cancel();
  };
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_TRUE(graph.is_cancelled());
}

TEST_P(OneTbbFailedSend, IsHeardByAnyNodeOfAGraphThatGoesOn) {
  post_with({&check});
  ErrorCode seen = ErrorCode::ok;
  on_check = [&](const Completion& done) { seen = done.error.code; };
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_EQ(seen, ErrorCode::too_large);
}

TEST_P(OneTbbFailedSend, IsHeardBehindAnIndexer) {
  using Indexer = tbb::flow::indexer_node<Completion>;
  ErrorCode seen = ErrorCode::ok;
  Indexer indexer(graph);
  tbb::flow::function_node<Indexer::output_type> read(
      graph, tbb::flow::serial,
      [&](const Indexer::output_type& done) { seen = done.cast_to<Completion>().error.code; });
  make_edge(indexer, read);
  post_with({&tbb::flow::input_port<0>(indexer)});
  EXPECT_EQ(fail_the_send(), ErrorCode::ok);
  EXPECT_EQ(seen, ErrorCode::too_large);
}

TEST_F(OneTbb, AFailedSendThatOutlivesItsGraphGoesToADrainOnlyAfterACancel) {
  for (const bool cancels : {false, true}) {
    Completion stored;
    {
      tbb::flow::graph graph;
      onetbb::SendNode send(graph, channel);
      tbb::flow::queue_node<Completion> buffer(graph);
      make_edge(send, buffer);
      send.try_put({channel.rank(), 0, outbox[0]});
      channel.receive(channel.rank(), 0, {}, [](const Completion&) {});
      graph.wait_for_all();
      ASSERT_TRUE(buffer.try_get(stored));
      if (cancels) graph.cancel();
      graph.reset();
    }
    EXPECT_EQ(std::exchange(stored, {}).error.code, ErrorCode::too_large);
    EXPECT_EQ(block_on([](Callback done) { node->drain(std::move(done)); }).ok(), !cancels);
  }
}

INSTANTIATE_TEST_SUITE_P(PlainPutInto, OneTbbFailedSend, testing::Bool());

TEST_F(OneTbb, FlowGraphDoesNotWaitForACallbackThatWasRefused) {
  using Sender = tbb::flow::async_node<int, Completion>;
  const std::vector<std::byte> record(Options().copy_budget_bytes + 1);
  ErrorCode refusal = ErrorCode::ok;
  tbb::flow::graph graph;
  Sender send(graph, tbb::flow::serial, [&](int, Sender::gateway_type& gateway) {
    refusal = channel.send_copy(peer, 0, record, onetbb::put_into(gateway));
  });
  send.try_put(0);
  graph.wait_for_all();
  EXPECT_EQ(refusal, ErrorCode::too_large);
}

}  // namespace
}  // namespace landfall::test
