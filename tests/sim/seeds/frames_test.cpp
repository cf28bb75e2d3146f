#include <gtest/gtest.h>

#include "tests/bootstrap/property.hpp"
#include "tests/sim/rogue.hpp"
#include "wire/frame.hpp"

namespace landfall::sim {
namespace {

using Status = wire::Parsed::Status;

constexpr wire::Position position = 7;

/// Any header at all, sealed, with a payload if its type has one.
std::vector<std::byte> any_frame() {
  auto frame = std::bit_cast<wire::Frame>(*rc::gen::arbitrary<std::array<std::uint64_t, 6>>());
  std::vector<std::byte> payload;
  using enum wire::FrameType;
  frame.type = *rc::gen::element(eager, heartbeat, revoke, frame.type);
  if (frame.type == eager || (frame.type >= heartbeat && frame.type <= loss) ||
      frame.type == revoke || frame.type == push) {
    for (const auto byte : *rc::gen::arbitrary<std::vector<std::uint8_t>>()) {
      payload.push_back(std::byte{byte});
    }
    frame.size = payload.size();
  }
  std::vector<std::byte> bytes(sizeof frame + payload.size());
  wire::FrameWriter(bytes).add(frame, payload);
  wire::seal_all(bytes, position);
  return bytes;
}

TEST(Frames, ParseAsWrittenWhateverFollows) {
  test::expect_property([](std::uint8_t extra_bytes) {
    const std::vector<std::byte> written = any_frame();
    std::vector<std::byte> stream = written;
    stream.resize(written.size() + extra_bytes, std::byte{extra_bytes});
    const wire::Parsed parsed = wire::parse(stream, position);
    RC_ASSERT(parsed.status == Status::whole);
    RC_ASSERT(parsed.length() == written.size());
    RC_ASSERT(std::ranges::equal(wire::bytes_of(parsed.frame),
                                 std::span(written).first(sizeof(wire::Frame))));
    RC_ASSERT(std::ranges::equal(parsed.payload, std::span(written).subspan(sizeof(wire::Frame))));
  });
}

TEST(Frames, CutShortAreIncomplete) {
  test::expect_property([] {
    const std::vector<std::byte> bytes = any_frame();
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      RC_ASSERT(wire::parse(std::span(bytes).first(size), position).status == Status::incomplete);
    }
  });
}

TEST(Frames, WithAnyBitFlippedAreCorrupt) {
  test::expect_property([] {
    std::vector<std::byte> bytes = any_frame();
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
      RC_ASSERT(wire::parse(bytes, position).status == Status::corrupt);
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
    }
  });
}

TEST(Frames, InAnyOtherPositionAreCorrupt) {
  test::expect_property([](wire::Position other) {
    RC_PRE(other != position);
    RC_ASSERT(wire::parse(any_frame(), other).status == Status::corrupt);
  });
}

TEST(Frames, ThatClaimTooLargeAPayloadAreCorruptAtOnce) {
  for (const std::uint64_t size : {wire::max_eager_bytes + 1, ~std::uint64_t{0}}) {
    wire::Frame frame{.type = wire::FrameType::eager, .size = size};
    wire::seal(frame, position);
    EXPECT_EQ(wire::parse(wire::bytes_of(frame), position).status, Status::corrupt);
  }
}

TEST(Frames, OfWellSealedNonsenseLeaveAnEngineSound) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    Random random(seed);
    std::vector<std::byte> script(random.between(1, 1000));
    for (std::byte& byte : script) byte = static_cast<std::byte>(random.next());
    for (const Violation& violation : play_rogue(script)) {
      FAIL() << "seed " << seed << ": " << violation.rule << ": " << violation.text;
    }
  }
}

}  // namespace
}  // namespace landfall::sim
