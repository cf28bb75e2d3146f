// A deferred post that Landfall cannot tell from a plain one.

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(DeferredPost, WhoseCallbackIsWrappedBelongsToTheSessionInWhichItWasAccepted) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) {
      if (node.generation() == 0) job.linger("ready");
      const Transfer fresh = receive(node, 0, tag, 0);
      return job.await("checked");
    }
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const Completions stale;
    Callback deferred = node.defer_post(stale);
    job.mark("ready");
    await_event(events, PeerEvent::Kind::ready, 1);
    block_on_success([&](Callback done) { node.readmit(1, std::move(done)); });
    const Completions wrapper;
    node.send(1, tag, {}, [wrapper, inner = std::move(deferred)](const Completion& done) mutable {
      wrapper(done);
      inner(done);
    });
    EXPECT_FALSE(stale.next().ok());
    {
      const KnownIssue issue("it reached the replacement");
      EXPECT_FALSE(wrapper.next().ok()) << "it reached the replacement";
    }
    job.mark("checked");
  });
  job.await("ready", 2);
  job.kill(1);
  job.restart(1);
}

}  // namespace
}  // namespace landfall::test
