// A model-made test of what drains and the close say of a flow graph's sends.
#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>
#include <landfall/collectives.hpp>
#include <latch>

#include "../exits/common.hpp"

namespace {

namespace flow = tbb::flow;

void ignore(const Completion& /*done*/) {}

void drain_in_a_callback(const Node& node, ReadyQueue& queue) {
  flow::graph graph;
  onetbb::SendNode sends(graph, node);
  std::latch has_drained(1);
  node.receive(0, 1, {}, ignore);
  queue.push(Batch(Job::from([&] {
    is_control() ? void(node.send(0, 1, {}, ignore)) : void(sends.try_put({0, 1}));
    say("drain=%s", code_of(block_on([&](Callback then) { node.drain(std::move(then)); })));
    has_drained.count_down();
  })));
  has_drained.wait();
  graph.wait_for_all();
}

/// The send is delivered while the only worker is busy, and the node is then closed.
void close_beside_work(const Node& node, ReadyQueue& queue) {
  flow::graph graph;
  onetbb::SendNode sends(graph, node);
  std::latch is_busy(1);
  std::latch is_delivered(1);
  std::promise<Completion> drained;
  queue.push(Batch(Job::from([&] {
    is_busy.count_down();
    sleep_for(3s);
  })));
  is_busy.wait();
  is_control() ? void(node.send(0, 1, {}, ignore)) : void(sends.try_put({0, 1}));
  node.drain([&](const Completion& done) { drained.set_value(done); });
  node.send(0, 1, {}, [&](const Completion&) { is_delivered.count_down(); }, {.at_once = true});
  for (int block = 0; block < 2; ++block) node.receive(0, 1, {}, ignore);
  is_delivered.wait();
  say("close=%s", code_of({node.close()}));
  say("drain=%s", code_of(drained.get_future().get()));
  graph.wait_for_all();
}

/// One node handles the completions of sends and receives. It sends a failed block again.
void retry_behind_an_indexer(const Node& node) {
  using Either = flow::indexer_node<Completion, Completion>;
  const std::vector<char> block(100);
  flow::graph graph;
  onetbb::SendNode sends(graph, node);
  const auto retry = [&](const Completion& done) {
    say("send=%s", code_of(done));
    if (done.error.code == ErrorCode::too_large) sends.try_put({0, 1});
  };
  Either either(graph);
  flow::function_node<Completion> direct(graph, flow::serial, retry);
  flow::function_node<Either::output_type> merged(
      graph, flow::serial,
      [&](const Either::output_type& done) { retry(flow::cast_to<Completion>(done)); });
  make_edge(either, merged);
  is_control() ? make_edge(sends, direct) : make_edge(sends, flow::input_port<0>(either));
  for (int attempt = 0; attempt < 2; ++attempt) node.receive(0, 1, {}, ignore);
  sends.try_put({0, 1, block});
  graph.wait_for_all();
  const auto drain = [&] { return block_on([&](Callback then) { node.drain(std::move(then)); }); };
  const Completion first = drain();
  say("drain=%s then=%s", code_of(first), code_of(drain()));
}

using Sender = flow::async_node<Tag, Completion>;

/// A drain waits for an operation whose failure no successor takes.
void drain_before_a_failure(const Node& node, std::string_view call) {
  const std::vector<char> block(100);
  const Channel channel = node.channel(1);
  Collectives ranks(channel);
  if (node.rank() == 1)
    return void(block_on([&](Callback then) { channel.receive(0, 2, {}, std::move(then)); }));
  flow::graph graph;
  onetbb::SendNode sends(graph, channel);
  Sender plain(graph, flow::unlimited, [&](Tag tag, Sender::gateway_type& gateway) noexcept {
    if (call == "send") channel.send(0, tag, block, onetbb::put_into(gateway));
    if (call == "copy") std::ignore = channel.send_copy(0, tag, block, onetbb::put_into(gateway));
    if (call == "barrier") ranks.barrier(onetbb::put_into(gateway));
    if (call == "wrapped") {
      channel.send(0, tag, block, [put = onetbb::put_into(gateway)](Completion done) mutable {
        put(std::move(done));
      });
    }
  });
  is_control() ? sends.try_put({0, 1, block}) : plain.try_put(1);
  const Completion drained = block_on([&](Callback then) {
    node.drain(std::move(then));
    call == "barrier" ? channel.revoke("it is over") : void(channel.receive(0, 1, {}, ignore));
  });
  say("drain=%s", code_of(drained));
  graph.wait_for_all();
}

/// The only thread waits for the drain, so the failure cannot be put into the graph before that.
void drain_a_failure_in_a_callback(const Node& node, ReadyQueue& queue) {
  const std::vector<char> block(100);
  flow::graph graph;
  onetbb::SendNode sends(graph, node);
  Sender plain(graph, flow::unlimited, [&](Tag tag, Sender::gateway_type& gateway) noexcept {
    node.send(0, tag, block, onetbb::put_into(gateway));
  });
  flow::function_node<Completion> check(graph, flow::serial, [](const Completion& done) {
    if (!done.ok()) say("heard=%s", code_of(done));
  });
  make_edge(sends, check);
  make_edge(plain, check);
  for (const bool is_plain : {false, true}) {
    std::latch has_drained(1);
    node.receive(0, 1, {}, ignore);
    queue.push(Batch(Job::from([&] {
      is_plain ? plain.try_put(1) : sends.try_put({0, 1, block});
      if (!is_control())
        say("drain=%s", code_of(block_on([&](Callback then) { node.drain(std::move(then)); })));
      has_drained.count_down();
    })));
    has_drained.wait();
    graph.wait_for_all();
  }
  if (is_control()) say("close=%s", code_of({node.close()}));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  tbb::task_arena arena(1, 0);
  onetbb::ArenaQueue queue(arena);
  const Node node = Node::join(Options::from_environment(), queue);
  if (name == "waiting") drain_before_a_failure(node, arguments[2]);
  if (name == "full") drain_a_failure_in_a_callback(node, queue);
  if (name == "close") close_beside_work(node, queue);
  if (name == "indexer") retry_behind_an_indexer(node);
  if (name == "callback") drain_in_a_callback(node, queue);
}
