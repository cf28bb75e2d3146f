#include <gmock/gmock.h>

#include "tests/bootstrap/handshake_pair.hpp"
#include "tests/bootstrap/property.hpp"
#include "wire/checksum.hpp"

namespace landfall::test {
namespace {

TEST(Handshake, CarriesBothLettersHoweverTheBytesAreSplit) {
  expect_property([](const std::string& question, const std::string& answer) {
    HandshakePair pair(question, answer);
    pair.run(*rc::gen::inRange(1, 300));
    RC_ASSERT(pair.dialler.finished() && pair.acceptor.finished());
    RC_ASSERT(pair.acceptor.received().report == question);
    RC_ASSERT(pair.dialler.received().report == answer);
  });
}

TEST(Handshake, NoticesEveryFlippedBit) {
  HandshakePair clean("question", "answer");
  clean.run(64);
  for (std::size_t bit = 0; bit < clean.carried_bytes * 8; ++bit) {
    HandshakePair pair("question", "answer");
    pair.run(64, [bit](std::size_t place, std::byte byte) {
      return place == bit / 8 ? byte ^ std::byte(1U << bit % 8) : byte;
    });
    EXPECT_FALSE(pair.dialler.finished() && pair.acceptor.finished()) << bit;
  }
}

TEST(Handshake, TellsAStrangerNothingButTheChallenge) {
  HandshakePair pair("question", "answer", wire::Verdict::accepted, wire::Secret{9});
  pair.run(64);
  EXPECT_FALSE(pair.was_asked);
  EXPECT_EQ(pair.carried_bytes,
            sizeof(wire::knock_for({})) + sizeof(wire::Challenge) + sizeof(wire::Greeting));
}

/// Gives `side` the bytes as if they had come from the other end.
void play(std::span<const std::byte> bytes, wire::Handshake& side) {
  for (; !bytes.empty() && !side.input().empty(); bytes = bytes.subspan(1)) {
    side.input().front() = bytes.front();
    side.read(1);
  }
}

TEST(Handshake, ThatWasRecordedFoolsNeitherSideOfALaterOne) {
  HandshakePair recorded("", "");
  play(recorded.acceptor.output(), recorded.dialler);
  play(recorded.dialler.output(), recorded.acceptor);
  // With the very nonces of the recording it does, which shows that the recording is whole.
  for (const bool is_fresh : {false, true}) {
    const auto nonce = [&](const wire::Handshake& old) {
      return is_fresh ? wire::random_nonce() : old.nonce();
    };
    wire::Handshake dialler(wire::Secret{1}, nonce(recorded.dialler), recorded.dialler.sent());
    wire::Handshake acceptor(wire::Secret{1}, nonce(recorded.acceptor),
                             [](const wire::Greeting&) { return wire::Letter{}; });
    play(recorded.acceptor.output(), dialler);
    play(recorded.dialler.output(), acceptor);
    const auto expected = is_fresh ? wire::Handshake::Stage::failed : wire::Handshake::Stage::done;
    EXPECT_EQ(dialler.stage(), expected);
    EXPECT_EQ(acceptor.stage(), expected);
  }
}

TEST(Handshake, HoldsBackTheReportUnlessAccepted) {
  HandshakePair pair("question", "roster", wire::Verdict::running);
  pair.run(64);
  EXPECT_TRUE(pair.dialler.finished() && pair.acceptor.finished());
  EXPECT_EQ(pair.acceptor.received().report, "");
  EXPECT_EQ(pair.dialler.received().report, "roster");
}

TEST(Handshake, ExplainsAnotherWireVersion) {
  wire::Challenge challenge = wire::make_challenge({});
  challenge.version = 99;
  challenge.checksum =
      wire::checksum(wire::bytes_of(challenge).first(offsetof(wire::Challenge, checksum)));
  wire::Handshake dialler({}, {}, wire::Letter{});
  std::ranges::copy(wire::bytes_of(challenge), dialler.input().begin());
  dialler.read(sizeof challenge);
  EXPECT_THAT(dialler.problem(), testing::HasSubstr("wire version 99"));
}

}  // namespace
}  // namespace landfall::test
