#include "tests/views/views.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Rank 2's host drops large packets. Its calls get through, so it is readmitted every time.
TEST(EndlessViews, NotWhenAHostTakesCallsButNoBlocks) {
  Scenario job({.ranks = 3, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 1s;
                }});
  job.prepare([&] { job.processes().start_keeper(landfall_command()); });
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    bool is_settled = false;
    for (int tries = 0; tries < 5 && !is_settled; ++tries) {
      const NextView next = ask_for_view(node).next();
      std::vector<Rank> values(1 << 20);
      const auto add_up = [&](Callback done) {
        next.view.collectives().allreduce(values, Reduce::sum, std::move(done));
      };
      is_settled = !next.ok() || block_on(add_up).ok();
    }
    const KnownIssue issue("is_settled");
    EXPECT_TRUE(is_settled);
  });
  job.await("joined", 3);
  job.inject([&] {
    job.run_on(2, {"/usr/sbin/nft",
                   "table inet hole { chain large { type filter hook input priority 0; "
                   "meta length > 1500 drop; }; }"});
  });
}

}  // namespace
}  // namespace landfall::test
