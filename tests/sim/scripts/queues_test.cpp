// A link that has become slow, and whose queue holds up heartbeats, calls and the peer's answers.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

constexpr std::uint64_t bytes_per_second = 20'000;
constexpr std::uint64_t block_bytes = 256 << 10;

/// A sender's socket fills the queue so far.
Job with_a_queue_of(Duration queue) {
  return {.physics = {.socket_bytes = bytes_per_second * queue / 1s}};
}

Transfer send_into_the_queue(Script& script) {
  script.run_until_done(script.transfer(0, 1).send);
  script.network().path(0, 1).queue_bytes_per_second = bytes_per_second;
  return script.transfer(0, 1, block_bytes);
}

TEST(Queue, ThatHoldsUpTheReceiversAnswersLosesNobody) {
  sweep(500ms, 5s, 250ms, [](Duration queue) {
    Script script(with_a_queue_of(queue));
    const Transfer transfer = send_into_the_queue(script);
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
    EXPECT_THAT(script.losses(), IsEmpty());
    script.network().path(0, 1).queue_bytes_per_second = 0;
  });
}

TEST(Queue, DoesNotHideAStoppedReceiver) {
  sweep(500ms, 2s, 250ms, [](Duration queue) {
    sweep(500ms, 6s, 500ms, [=](Duration stopped_after) {
      Script script(with_a_queue_of(queue));
      const Transfer transfer = send_into_the_queue(script);
      script.run_for(stopped_after);
      script.pause(1, 20s);
      script.run_for(9800ms);
      EXPECT_THAT(transfer.send, LostItsPeer());
      script.network().path(0, 1).queue_bytes_per_second = 0;
    });
  });
}

}  // namespace
}  // namespace landfall::sim
