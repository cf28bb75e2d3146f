#include <array>
#include <atomic>
#include <cstdlib>
#include <limits>
#include <new>

#include "landfall/c_handles.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace {
std::atomic<std::int64_t> allocations = 0;
}

// Out of line, so that the compiler does not take this `free` for a mismatch with `new`.
[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  ++allocations;
  return std::malloc(size);
}
[[gnu::noinline]] void* operator new(std::size_t size) { return operator new(size, std::nothrow); }
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

namespace landfall::test {
namespace {

constexpr int rounds = 1'000;
constexpr Tag posted_tag = 1;
constexpr Tag subscribed_tag = 2;

void count(std::atomic<int>& completions, bool ok) {
  EXPECT_TRUE(ok);
  ++completions;
  completions.notify_one();
}

void count_completion(void* completions, const landfall_completion* done) {
  count(*static_cast<std::atomic<int>*>(completions), done->code == landfall_ok);
}

class CInterface : public testing::Test {
 protected:
  /// A round is a receive, two sends and a subscribed message. The engine allocates now and then,
  /// as timing has it, so only the cheapest round shows what every message costs.
  template <typename Round>
  std::int64_t fewest_allocations(Round round) {
    auto fewest = std::numeric_limits<std::int64_t>::max();
    for (int i = 0; i < rounds; ++i) {
      const std::int64_t before = allocations;
      completions_ = 0;
      round();
      for (int seen = 0; seen < 4; seen = completions_) completions_.wait(seen);
      fewest = std::min(fewest, allocations - before);
    }
    return fewest;
  }

  std::atomic<int> completions_ = 0;
  std::array<char, 64> out_{};
  std::array<char, 64> in_{};
  Nodes nodes_{2};
};

TEST_F(CInterface, AllocatesNoMoreForAMessageThanCpp) {
  const Sources set = Sources::of({0, 1});
  const auto counted = [this](const Completion& done) { count(completions_, done.ok()); };
  nodes_[1].subscribe(subscribed_tag, {}, [this](Message) { count(completions_, true); });
  const std::int64_t in_cpp = fewest_allocations([&] {
    nodes_[1].receive(set, posted_tag, in_, counted);
    inspect(nodes_[1]);  // Keeps the message from overtaking its receive.
    nodes_[0].send_gather(1, posted_tag, std::array{ConstBuffer(out_)}, counted);
    nodes_[0].send(1, subscribed_tag, out_, counted);
  });

  const landfall_channel* sender = c_channel(nodes_[0]);
  const landfall_channel* receiver = c_channel(nodes_[1]);
  landfall_set* c_set = nullptr;
  ASSERT_EQ(landfall_set_create(set.ranks().data(), 2, &c_set), landfall_ok);
  const auto release = [](void* completions, landfall_message message) {
    landfall_message_release(&message);
    count(*static_cast<std::atomic<int>*>(completions), true);
  };
  landfall_subscribe(receiver, subscribed_tag + 1, nullptr, release, nullptr, &completions_,
                     nullptr);
  const std::int64_t in_c = fewest_allocations([&] {
    landfall_receive(receiver, landfall_among(c_set), posted_tag, in_.data(), in_.size(),
                     count_completion, &completions_, nullptr);
    inspect(nodes_[1]);
    const landfall_const_piece piece{out_.data(), out_.size()};
    landfall_send_gather(sender, 1, posted_tag, &piece, 1, count_completion, &completions_,
                         nullptr);
    landfall_send(sender, 1, subscribed_tag + 1, out_.data(), out_.size(), count_completion,
                  &completions_, nullptr);
  });
  landfall_set_free(c_set);

  EXPECT_EQ(in_c, in_cpp);
}

}  // namespace
}  // namespace landfall::test
