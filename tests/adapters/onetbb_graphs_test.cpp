// Flow graphs, and what becomes of their failures.

#include <latch>

#include "landfall/adapters/flow_graph.hpp"
#include "onetbb_fixture.hpp"

namespace landfall::test {
namespace {

ErrorCode drain(const Node& node) {
  return block_on([&](Callback done) { node.drain(std::move(done)); }).error.code;
}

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
  EXPECT_EQ(drain(*node), ErrorCode::revoked);
}

TEST_F(OneTbb, ADrainReportsAFailedSendThatNoNodeOfTheGraphTakes) {
  tbb::flow::graph graph;
  onetbb::SendNode send(graph, channel);
  channel.receive(peer, 0, {}, [](const Completion&) {});
  send.try_put({peer, 0, outbox[0]});
  graph.wait_for_all();
  EXPECT_EQ(drain(*node), ErrorCode::too_large);
}

TEST_F(OneTbb, ADrainReportsAFailedReceiveThatNoNodeOfTheGraphTakes) {
  tbb::flow::graph graph;
  onetbb::ReceiveNode receive(graph, channel);
  receive.try_put({peer, 0, inbox[0]});
  channel.revoke("no block will come");
  graph.wait_for_all();
  EXPECT_EQ(drain(*node), ErrorCode::revoked);
}

enum class Poster : std::uint8_t { transfer_node, put_into, wrapped_put_into };

/// A graph with one transfer that fails. The parameters say how it is posted, and if it is a send.
class OneTbbFailure : public OneTbb, public testing::WithParamInterface<std::tuple<Poster, bool>> {
 protected:
  using Own = tbb::flow::async_node<int, Completion>;

  void post_with(std::initializer_list<tbb::flow::receiver<Completion>*> successors) {
    for (auto* const successor : successors) {
      make_edge(sends_, *successor);
      make_edge(receives_, *successor);
      make_edge(own_, *successor);
    }
    check.try_put({});
    graph.wait_for_all();  // A graph forgets a cancel from before its first task.
    if (poster_ == Poster::transfer_node) {
      is_send_ ? sends_.try_put(send_) : receives_.try_put(receive_);
    } else {
      own_.try_put(0);
      is_posted_.wait();
    }
  }

  /// Posts the other half. Exactly one drain must report the failure, whatever the graph does.
  void expect_one_report() {
    block_on([this](Callback done) {
      is_send_ ? receive_.post(channel, std::move(done)) : send_.post(channel, std::move(done));
    });
    EXPECT_EQ(drain(*node), ErrorCode::too_large);
    graph.wait_for_all();
    EXPECT_EQ(drain(*node), ErrorCode::ok);
  }

  tbb::flow::graph graph;
  std::function<void(const Completion&)> on_check = [](const Completion&) {};
  tbb::flow::function_node<Completion> check{graph, tbb::flow::unlimited,
                                             [this](const Completion& done) { on_check(done); }};

 private:
  void post(Own::gateway_type& gateway) {
    Callback put = onetbb::put_into(gateway);
    if (poster_ == Poster::wrapped_put_into)
      put = [inner = std::move(put)](const Completion& done) mutable { inner(done); };
    is_send_ ? send_.post(channel, std::move(put)) : receive_.post(channel, std::move(put));
    is_posted_.count_down();
  }

  const Poster poster_ = std::get<Poster>(GetParam());
  const bool is_send_ = std::get<bool>(GetParam());
  const onetbb::Send send_{channel.rank(), 0, outbox[0]};
  const onetbb::Receive receive_{channel.rank(), 0};
  std::latch is_posted_{1};
  onetbb::SendNode sends_{graph, channel};
  onetbb::ReceiveNode receives_{graph, channel};
  Own own_{graph, tbb::flow::unlimited, [this](int, Own::gateway_type& gateway) { post(gateway); }};
};

TEST_P(OneTbbFailure, GoesToADrainIfNoNodeTakesIt) {
  post_with({});
  expect_one_report();
}

TEST_P(OneTbbFailure, GoesToADrainAfterACancel) {
  post_with({&check});
  graph.cancel();
  expect_one_report();
}

TEST_P(OneTbbFailure, GoesToADrainIfACancelDropsTheTaskThatHasTakenIt) {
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
  expect_one_report();
}

TEST_P(OneTbbFailure, GoesToADrainIfItStaysInABuffer) {
  tbb::flow::queue_node<Completion> buffer(graph);
  post_with({&buffer});
  expect_one_report();
}

TEST_P(OneTbbFailure, GoesToADrainAsWellAsToANodeThatChecksIt) {
  post_with({&check});
  ErrorCode seen = ErrorCode::ok;
  on_check = [&](const Completion& done) {
    if (!done.ok()) seen = done.error.code;
  };
  expect_one_report();
  EXPECT_EQ(seen, ErrorCode::too_large);
}

INSTANTIATE_TEST_SUITE_P(Any, OneTbbFailure,
                         testing::Combine(testing::Values(Poster::transfer_node, Poster::put_into,
                                                          Poster::wrapped_put_into),
                                          testing::Bool()));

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
