#include "landfall/c_handles.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

TEST(CHandles, LendANodeAndAQueueToC) {
  Inbox<landfall_code> codes;
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join({}, pool);
  EXPECT_EQ(landfall_node_channel(c_node(node)), c_channel(node));

  landfall_options alone{};
  alone.struct_size = sizeof alone;
  alone.ignore_environment = true;
  landfall_node* joined = nullptr;
  ASSERT_EQ(landfall_join(&alone, c_queue(pool), &joined), landfall_ok);
  const auto keep = [](void* inbox, const landfall_completion* done) {
    (*static_cast<Inbox<landfall_code>*>(inbox))(done->code);
  };
  EXPECT_EQ(landfall_drain(joined, keep, &codes), landfall_ok);
  EXPECT_EQ(codes.next(), landfall_ok);
  landfall_node_free(joined);
}

}  // namespace
}  // namespace landfall::test
