// An empty std::function or a null function pointer means the same as no callback.

#include <functional>

#include "landfall/collectives.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 1;

template <typename Empty>
class EmptyCallback : public testing::Test {
 protected:
  const Empty none_{};
  Bytes bytes_ = pattern(8);
  Nodes nodes_{1};
  Node& node_ = nodes_[0];
};
using Empties = testing::Types<std::function<void(Completion)>, void (*)(const Completion&)>;
TYPED_TEST_SUITE(EmptyCallback, Empties);

TYPED_TEST(EmptyCallback, IsAcceptedByEveryPost) {
  const Node& node = this->node_;
  node.send(0, tag, {}, this->none_);
  node.receive(0, tag, this->bytes_, this->none_);
  node.on_offer(
      {}, [this](Offer offer) { offer.accept(this->bytes_, this->none_); }, this->none_);
  EXPECT_THAT(send(node, 0, tag, pattern(8)).wait(), Succeeded());
  node.subscribe(
      tag + 1, {}, [](Message) {}, this->none_);
  EXPECT_EQ(node.send_copy(0, tag + 1, this->bytes_, this->none_), ErrorCode::ok);
  node.drain(this->none_);
  EXPECT_THAT(drain(node), Succeeded());
  node.barrier(this->none_);
  node.readmit(0, this->none_);
  EXPECT_THAT(barrier(node), Succeeded());
}

TYPED_TEST(EmptyCallback, LeavesItsErrorToTheNextDrain) {
  this->node_.send(9, tag, this->bytes_, this->none_);
  EXPECT_THAT(drain(this->node_), FailedWith(ErrorCode::invalid_argument));
}

TEST(EmptyFunction, IsIgnoredWhereNothingCompletes) {
  Nodes nodes(1);
  nodes[0].on_room(std::function<void()>());
  nodes[0].inspect(std::function<void(Snapshot)>());
  nodes[0].on_peer_event(nullptr);
  nodes.pool(0).submit({});
  nodes.pool(0).submit(std::function<void()>());
  EXPECT_THAT(drain(nodes[0]), Succeeded());
}

TEST(EmptyFunction, IsRefusedWhereOneIsNeeded) {
  Nodes nodes(1);
  const Completions ended;
  nodes[0].subscribe(tag, {}, nullptr, ended);
  nodes[0].on_offer({}, nullptr, ended);
  nodes[0].collectives().allreduce_bytes(
      {}, {.combine = std::function<void(void*, const void*, std::size_t)>()}, ended);
  for (int i = 0; i < 3; ++i) EXPECT_THAT(ended.next(), FailedWith(ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace landfall::test
