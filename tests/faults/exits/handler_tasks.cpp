// A model-made test: a handler makes an OpenMP task for each message, which uses what the handler
// has captured. The program cancels the handler after the last message.
#include <landfall/adapters/openmp.hpp>

#include "common.hpp"

namespace {

constexpr int messages = 2;
std::atomic<int> handled = 0;
std::atomic<long> sum = 0;
std::atomic<bool> has_ended = false;
std::atomic<OperationId> standing = OperationId::none;
std::function<void()> after_the_last;

void count_a_message() {
  if (++handled == messages) after_the_last();
}

void compute() {
  await(3, [] { return has_ended.load(); });
}

void take_messages(const Node& node, std::string_view kind, const auto& ended) {
  const long weight = node.size();
  const long first = node.rank();
  const long last = first + 3;
  after_the_last = [&node] {
    await(20, [] { return standing != OperationId::none; });
    node.cancel(standing);
  };
  const auto on_message = [weight, first, last](const Message&) {
    count_a_message();
#pragma omp task
    {
      compute();
      sum += weight * (last - first);
    }
  };
  const auto on_offer = [weight, first, last](Offer offer) {
    offer.accept({}, {});
    count_a_message();
#pragma omp task
    {
      compute();
      sum += weight * (last - first);
    }
  };
  if (is_control()) after_the_last = [ended] { ended({}); };
  standing = kind == "offers" ? node.on_offer({7, 7}, on_offer, ended)
                              : node.subscribe(7, {}, on_message, ended);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  openmp::TeamQueue queue;
  const Node node = Node::join(Options::from_environment(), queue);
  const auto start = [&](const openmp::Finish& finish) {
    if (node.rank() == 0) {
      for (int n = 0; n < messages; ++n) node.send(1, 7, {}, {});
      return node.drain(finish);
    }
    take_messages(node, arguments[1], [finish](const Completion&) {
      has_ended = true;
      finish({});
    });
  };
  const Completion outcome = queue.run(start, 6);
  if (node.rank() == 1) say("run=%s sum=%ld", code_of(outcome), sum.load());
  meet(node);
}
