// Counters that wrap within a week of a busy job.

#include <gtest/gtest.h>

#include <array>

#include "node/call_numbers.hpp"
#include "protocol/urgent/serials.hpp"
#include "wire/frame.hpp"

namespace landfall {
namespace {

TEST(Wraps, NoCallGetsTheNumberOfOneThatIsStillPending) {
  CallNumbers<std::uint16_t, 256> numbers;
  const std::uint16_t pending = numbers.take();
  std::uint16_t last = pending;
  for (int call = 0; call < 3 << 16; ++call) {
    const std::uint16_t number = numbers.take();
    ASSERT_NE(number, pending);
    ASSERT_NE(number, std::exchange(last, number));
    numbers.give_back(number);
  }
}

TEST(Wraps, UrgentSerialsKeepTheirOrder) {
  protocol::Serials serials;
  for (std::uint32_t serial = UINT32_MAX - 1000; serial != 1000; ++serial) {
    if (serial == 0) continue;
    ASSERT_TRUE(serials.note_once(serial));
    ASSERT_FALSE(serials.note_once(serial));
    ASSERT_TRUE(serials.has_matched(serial));
    serials.note_original(serial);
    ASSERT_TRUE(serials.is_too_old(serial));
    ASSERT_TRUE(serials.has_matched(serial));
  }
}

/// Otherwise the next message of the tag could pass it. Only originals come for a whole lap if a
/// subscription takes them all.
TEST(Wraps, AnUrgentMessageHasNotMatchedBecauseOneDidALapAgo) {
  constexpr std::uint32_t serial = 7;
  protocol::Serials serials;
  serials.note_original(serial);
  serials.note_match(serial);
  // The serials in between have other places, or tell nothing more.
  for (std::uint32_t step = 1 << 20; step != 0; step += 1 << 20)
    serials.note_original(serial + step);

  EXPECT_FALSE(serials.has_matched(serial));
}

TEST(Wraps, FramesAreReadAtTheirPositions) {
  std::array<wire::Frame, 4> frames{};
  for (wire::Frame& frame : frames) frame.type = wire::FrameType::ping;
  wire::Position position = UINT32_MAX - 1;
  EXPECT_EQ(wire::seal_all(std::as_writable_bytes(std::span(frames)), position), 2);
  for (const wire::Frame& frame : frames) {
    EXPECT_FALSE(wire::is_intact(frame, position - 1));
    EXPECT_TRUE(wire::is_intact(frame, position++));
  }
}

}  // namespace
}  // namespace landfall
