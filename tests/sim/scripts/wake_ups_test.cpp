// A receive wakes the engine only if that has something to do for it, whatever the job has been
// through.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

const Record& receive_on(Script& script, ChannelId channel, Sources from) {
  return script.post(0,
                     {.kind = Record::Kind::receive, .peers = std::move(from), .channel = channel});
}

/// The first of its kind may.
bool keeps_waking_the_engine(Script& script, ChannelId channel, const Sources& from) {
  receive_on(script, channel, from);
  script.run_for(1ms);
  receive_on(script, channel, from);
  return !script.process(0).process().is_asleep();
}

ErrorCode prompt_result(Script& script, ChannelId channel, Sources from) {
  const Record& receive = receive_on(script, channel, std::move(from));
  script.run_for(1ms);
  return receive.done ? receive.code() : ErrorCode::ok;
}

TEST(WakeUps, AfterARevocationAreOnlyForTheRevokedChannel) {
  Script script({.size = 3});
  for (const ChannelId revoked : {1, 2}) {
    script.process(1).revoke(revoked);
    script.run_for(1s);
    for (const Sources& from : {Sources(1), Sources::of({1, 2}), Sources::any()}) {
      EXPECT_FALSE(keeps_waking_the_engine(script, revoked + 1, from));
      EXPECT_EQ(prompt_result(script, revoked, from), ErrorCode::revoked);
    }
  }
}

TEST(WakeUps, AfterALossAreOnlyForTheLostPeer) {
  Script script({.size = 4});
  for (const Rank lost : {3, 2}) {
    script.await(0, lost);
    script.kill(lost);
    script.run_for(error_deadline);
    EXPECT_FALSE(keeps_waking_the_engine(script, 0, lost - 1));
    EXPECT_FALSE(keeps_waking_the_engine(script, 0, Sources::of({0, 1})));
    for (const Sources& from : {Sources(lost), Sources::of({1, lost}), Sources::any()})
      EXPECT_EQ(prompt_result(script, 0, from), ErrorCode::peer_lost);
  }
}

}  // namespace
}  // namespace landfall::sim
