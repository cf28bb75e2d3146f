// Posts that take their place on a tag before they have a buffer.

#include <sys/mman.h>

#include <random>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 3;
constexpr PostOptions late{.buffer_follows = true};

void supply_send(const Channel& channel, const Transfer& send) {
  const ConstBuffer buffer(send.buffer());
  channel.supply_buffer(send.id(), {&buffer, 1});
}

void supply_receive(const Channel& channel, const Transfer& receive) {
  const MutableBuffer buffer(receive.buffer());
  channel.supply_buffer(receive.id(), {&buffer, 1});
}

void use_a_small_budget(Options& options) { options.early_budget_bytes = 1 << 20; }

TEST(LateBuffer, HoldsUpLaterSendsOnItsTagAndNoOthers) {
  Nodes nodes(2);
  for (const std::size_t size : {0, 100, 200'000, 3'000'000}) {
    const auto first = receive(nodes[1], 0, tag, size);
    const auto second = receive(nodes[1], 0, tag, size);
    const auto other = receive(nodes[1], 0, tag + 1, size);
    const auto held = send(nodes[0], 1, tag, pattern(size, 1), late);
    EXPECT_THAT(send(nodes[0], 1, tag + 1, pattern(size)).wait(), Succeeded());
    const auto behind = send(nodes[0], 1, tag, pattern(size, 2));
    EXPECT_TRUE(first.stays_pending());
    supply_send(nodes[0], held);
    EXPECT_TRUE(first.holds(size, 1));
    EXPECT_TRUE(second.holds(size, 2));
    EXPECT_THAT(behind.wait(), Succeeded());
  }
}

TEST(LateBuffer, KeepsItsMessageFromLaterReceivesAndSubscriptions) {
  Nodes nodes(2);
  nodes[1].subscribe(tag, {}, [](Message) { ADD_FAILURE() << "the subscription took it"; });
  for (const std::size_t size : {0, 100, 200'000, 3'000'000}) {
    const auto held = receive(nodes[1], Sources::any(), tag, size, late);
    const auto behind = receive(nodes[1], 0, tag, size);
    const auto first = send(nodes[0], 1, tag, pattern(size, 1));
    const auto second = send(nodes[0], 1, tag, pattern(size, 2));
    EXPECT_TRUE(first.stays_pending());
    supply_receive(nodes[1], held);
    EXPECT_TRUE(held.holds(size, 1));
    EXPECT_TRUE(behind.holds(size, 2));
  }
  EXPECT_EQ(inspect(nodes[1]).early_bytes, 0U);
}

TEST(LateBuffer, IsNotReadIfItsSendHasFailed) {
  Nodes nodes(2);
  const auto held = send(nodes[0], 1, tag, {}, late);
  nodes[0].cancel(held.id());
  ASSERT_THAT(held.wait(), FailedWith(ErrorCode::cancelled));

  // A page that nobody has read is not resident.
  constexpr std::size_t size = 4096;
  void* const page = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(page, MAP_FAILED);
  std::vector<ConstBuffer> short_pieces;
  for (std::size_t offset = 0; offset < size; offset += 32)
    short_pieces.emplace_back(static_cast<const std::byte*>(page) + offset, 16);
  nodes[0].supply_buffer(held.id(), short_pieces);
  inspect(nodes[0]);
  unsigned char residence = 1;
  EXPECT_EQ(mincore(page, size, &residence), 0);
  EXPECT_EQ(residence & 1, 0);
  munmap(page, size);
}

TEST(LateBuffer, FailsWithoutWaitingForItsBufferAndSoDoThoseBehindIt) {
  Nodes nodes(2);
  const auto arrived = send(nodes[1], 0, tag, pattern(100));
  const std::array posts{receive(nodes[0], 1, tag, 100, late), receive(nodes[0], 1, tag, 100, late),
                         receive(nodes[0], 1, tag, 100), send(nodes[0], 1, tag, pattern(100), late),
                         send(nodes[0], 1, tag, pattern(100))};
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).early_bytes > 0; }));
  nodes.destroy(1);
  for (const Transfer& post : posts)
    EXPECT_THAT(post.wait(), UndeliveredWith(ErrorCode::peer_left));
  supply_receive(nodes[0], posts[0]);
  EXPECT_EQ(inspect(nodes[0]).early_bytes, 0U);
  EXPECT_EQ(posts[0].buffer(), Bytes(100));
}

TEST(LateBuffer, BelongsToTheSessionInWhichItWasPosted) {
  Nodes nodes(2);
  const Inbox<PeerEvent> events;
  nodes[0].on_peer_event(events);
  const Completions stale;
  const OperationId old_receive =
      nodes[0].receive(Sources::any(), 0, {}, stale, {.buffer_follows = true});
  const OperationId old_send = nodes[0].send(1, 0, {}, stale, {.buffer_follows = true});
  const auto replaced = nodes.replace(1);
  await_event(events, PeerEvent::Kind::ready, 1);
  block_on_success([&](Callback done) { nodes[0].readmit(1, std::move(done)); });

  const Completions at_replacement;
  nodes[1].send(0, 0, {}, at_replacement);
  nodes[1].receive(0, 0, {}, at_replacement);
  nodes[0].supply_buffer(old_receive, std::span<const MutableBuffer>());
  nodes[0].supply_buffer(old_send, std::span<const ConstBuffer>());
  for (int i = 0; i < 2; ++i) {
    const Completion done = stale.next();
    EXPECT_THAT(done, UndeliveredWith(ErrorCode::peer_lost));
    EXPECT_EQ(done.peer, 1U);
  }
  EXPECT_TRUE(at_replacement.stays_empty());
  EXPECT_THAT(receive(nodes[0], 1, 0, 0).wait(), Succeeded());
  EXPECT_THAT(send(nodes[0], 1, 0, {}).wait(), Succeeded());
}

TEST(LateBuffer, IsTakenAlongByACancelOnItsTag) {
  Nodes nodes(2);
  for (const bool is_send : {false, true}) {
    const auto post = [&](const Completions& callback, PostOptions options) {
      return is_send ? nodes[0].send(1, 0, {}, callback, options)
                     : nodes[0].receive(1, 0, {}, callback, options);
    };
    const Completions taken;
    const Completions spared;
    const OperationId first = post(taken, {});
    EXPECT_TRUE(taken.stays_empty());  // A send is written, and its receiver decides the cancel.
    post(taken, {.buffer_follows = true});
    nodes[0].cancel(first);
    post(spared, {});
    for (int i = 0; i < 2; ++i) EXPECT_THAT(taken.next(), UndeliveredWith(ErrorCode::cancelled));
    const Transfer other = is_send ? receive(nodes[1], 0, 0, 0) : send(nodes[1], 0, 0, {});
    EXPECT_THAT(other.wait(), Succeeded());
    EXPECT_THAT(spared.next(), Succeeded());
  }
}

TEST(LateBuffer, ThatIsNotValidLetsNoLaterPostTakeItsPlace) {
  Nodes nodes(2);
  const auto held = send(nodes[0], 1, tag, pattern(100), late);
  const auto behind = send(nodes[0], 1, tag, pattern(100));
  const ConstBuffer null(nullptr, 100);
  nodes[0].supply_buffer(held.id(), {&null, 1});
  EXPECT_THAT(held.wait(), UndeliveredWith(ErrorCode::invalid_argument));
  EXPECT_THAT(receive(nodes[1], 0, tag, 100).wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_TRUE(receive(nodes[1], 0, tag, 100).holds(100));
  EXPECT_THAT(behind.wait(), Succeeded());

  const auto matched = receive(nodes[1], 0, tag, 100, late);
  const auto sent = send(nodes[0], 1, tag, pattern(100));
  ASSERT_TRUE(eventually([&] { return inspect(nodes[1]).early_bytes > 0; }));
  supply_send(nodes[1], matched);
  EXPECT_THAT(matched.wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::invalid_argument));
}

// Other messages keep the budget full, so that only a request brings a refused one.
TEST(LateBuffer, RefusedMessagesComeOnceTheirReceivesHaveBuffers) {
  constexpr std::size_t size = 30'000;
  constexpr unsigned count = 200;
  Nodes nodes(3, use_a_small_budget);
  std::vector<Transfer> sends;
  for (unsigned i = 0; i < count; ++i) {
    for (const Rank rank : {1, 2}) sends.push_back(send(nodes[rank], 0, tag + 1, pattern(size)));
  }
  std::mt19937 random(1);
  std::vector<Transfer> receives;
  std::vector<Transfer> without_buffer;
  for (unsigned i = 0; i < count; ++i) {
    // However the wildcards match, each sender has a message left for a receive that names it.
    const Sources sources = i % 2 == 0 ? Sources::any() : Sources(1 + random() % 2);
    const bool is_late = random() % 4 != 0;
    receives.push_back(receive(nodes[0], sources, tag, size, {.buffer_follows = is_late}));
    if (is_late) without_buffer.push_back(receives.back());
    for (const Rank rank : {1, 2}) sends.push_back(send(nodes[rank], 0, tag, pattern(size, i)));
  }
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).peers[1].counters.refusals > 0; }));
  EXPECT_TRUE(without_buffer.front().stays_pending());
  EXPECT_LT(inspect(nodes[0]).peers[1].counters.refusals, count) << "it asks and refuses in a loop";

  std::ranges::shuffle(without_buffer, random);
  for (const Transfer& each : without_buffer) {
    supply_receive(nodes[0], each);
    inspect(nodes[0]);
  }
  std::array<std::uint64_t, 3> taken_from{};
  for (const Transfer& each : receives)
    ASSERT_TRUE(each.holds(size, taken_from[each.wait().peer]++));
  EXPECT_LE(inspect(nodes[0]).early_bytes_peak, 1U << 20);
}

TEST(LateBuffer, LeavesARefusedMessageToTheSubscriptionWhenItIsCancelled) {
  constexpr std::size_t size = 100;
  Nodes nodes(2, use_a_small_budget);
  const Inbox<std::size_t> sizes;
  nodes[0].subscribe(tag, {}, [sizes](Message message) { sizes(message.bytes().size()); });
  const auto held = receive(nodes[0], 1, tag, size, late);
  for (int i = 0; i < 2000; ++i) send(nodes[1], 0, tag + 1, pattern(size));
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).peers[1].counters.refusals > 0; }));
  const auto sent = send(nodes[1], 0, tag, pattern(size));
  EXPECT_TRUE(sent.stays_pending());
  nodes[0].cancel(held.id());
  EXPECT_EQ(sizes.next(), size);
}

}  // namespace
}  // namespace landfall::test
