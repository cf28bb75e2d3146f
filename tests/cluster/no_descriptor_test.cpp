// An error names the limit that caused it, whichever end gave up first.

#include <fcntl.h>

#include "os/descriptor.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(NoDescriptorLeft, AtAReceiverIsNamedInItsError) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { limit_descriptors(options, 128); }});
  job.start([&](Node& node) {
    std::vector<os::Descriptor> all;
    if (node.rank() == 1) {
      do {
        all.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC));
      } while (all.back());
    }
    job.meet("ready", 2);
    const Transfer transfer =
        node.rank() == 0 ? send(node, 1, tag, pattern(8 * mib)) : receive(node, 0, tag, 8 * mib);
    const Completion& done = transfer.wait();
    all.clear();
    if (node.rank() == 0 || done.ok()) return;
    EXPECT_THAT(done.error.message, testing::ContainsRegex("descriptor|ulimit|open files"));
  });
}

}  // namespace
}  // namespace landfall::test
