// Joins that let the wrong process in, keep the right one out, or listen too widely.

#include "bootstrap/listener.hpp"
#include "tests/bootstrap/hosts_job.hpp"
#include "tests/bootstrap/two_hosts.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// One program is run twice by hand, and the second run starts while the first is ending.
TEST(NextRun, ByHandWithTheSameIdDoesNotJoinTheOneBefore) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options options = job.files.by_hosts(1, 2);
  options.join_timeout = 5s;
  options.job_id = "12.0";
  const auto next = try_join(options, job.pool);
  const KnownIssue issue("joined the first");
  EXPECT_FALSE(next) << "the second run's rank joined the first run";
}

TEST(NamedInterface, LimitsListeningAlthoughTheHostsNameGivesLoopback) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.set_names("anna", hosts.files.write("names", "127.0.1.1 anna\n"));
  hosts.files.write_hosts("anna\n");
  Options options = hosts.files.by_hosts(0, 1);
  options.interface = "cable";
  const Membership member = hosts.a.start([&] { return bootstrap::join(options); }).get();
  const std::string listening = to_string(bootstrap::local_endpoint(member.listeners.at(0)));
  const KnownIssue issue(R"(Actual: "(\[::\]|0\.0\.0\.0):)");
  EXPECT_THAT(listening, testing::AnyOf("10.9.0.1:24600", "127.0.1.1:24600"));
}

}  // namespace
}  // namespace landfall::test
