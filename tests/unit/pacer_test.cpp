#include "protocol/session/pacer.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

/// A sender with an endless backlog. Its path takes `usual` when empty, and no less than
/// `per_record` for each record in the window.
struct Stream {
  void answer() {
    const Duration round_trip = std::max<Duration>(usual, limit * per_record);
    pacer.note_ping(1, least, round_trip - least, now);
    now += round_trip;
    limit = std::min(pacer.handle_answer(limit, Pacer::Path::full, now), 4096U);
  }
  void settle() {
    for (int i = 0; i < 50; ++i) answer();
  }

  Duration least;
  Duration usual;
  Duration per_record;
  Pacer pacer{};
  Time now = Time{} + 1s;
  std::uint32_t limit = 128;
};

TEST(Pacer, FillsAPathWhoseUsualRoundTripIsSeveralTimesItsLeast) {
  Stream stream{.least = 1ms, .usual = 6ms, .per_record = 10us};
  stream.settle();
  EXPECT_GE(stream.limit * stream.per_record, stream.usual);
}

TEST(Pacer, DoesNotTakeItsOwnQueueForAnEverLongerPath) {
  for (const auto& [least, longest] : {std::pair<Duration, Duration>{20us, 2ms}, {1ms, 20ms}}) {
    Stream stream{.least = least, .usual = least, .per_record = 20us};
    stream.settle();
    EXPECT_LE(stream.limit * stream.per_record, longest);
  }
}

TEST(Pacer, TakesAWindowThatStillOpensForNoFullConnection) {
  Stream stream{.least = 20ms, .usual = 20ms, .per_record = 10us};
  while (stream.limit < 4096) {
    stream.answer();
    EXPECT_FALSE(stream.pacer.stays_full(stream.now)) << stream.limit;
  }
  stream.settle();
  EXPECT_TRUE(stream.pacer.stays_full(stream.now));
}

}  // namespace
}  // namespace landfall::protocol
