// Joins that let the wrong process in, keep the right one out, or listen too widely.

#include <sys/resource.h>
#include <sys/socket.h>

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

TEST(Comeback, OfARankThatClosedFindsASurvivorThatHasMoved) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options moved = job.files.by_hosts(1, 2);
  moved.hosts_file = job.files.write("moved", "localhost:24600\nlocalhost:25000\n");
  const Node survivor = job.start(moved).get();
  const Completions readmitted;
  job.nodes[0]->readmit(1, readmitted);
  ASSERT_THAT(readmitted.next(), Succeeded());
  job.nodes[0].reset();
  Options options = job.files.by_hosts(0, 2);
  options.join_timeout = 8s;
  const KnownIssue issue("missing: rank 1");
  EXPECT_NO_THROW(job.start(options).get());
}

TEST(NamedInterface, LimitsListeningAlthoughTheHostsNameGivesAnotherNetwork) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  hosts.a.set_names("anna", hosts.files.write("names", "192.168.7.1 anna\n"));
  hosts.files.write_hosts("anna\n");
  Options options = hosts.files.by_hosts(0, 1);
  options.interface = "cable";
  const Membership member = hosts.a.start([&] { return bootstrap::join(options); }).get();
  const std::string listening = to_string(bootstrap::local_endpoint(member.listener));
  const KnownIssue issue(R"(Actual: "(\[::\]|0\.0\.0\.0):)");
  EXPECT_THAT(listening, testing::AnyOf("10.9.0.1:24600", "192.168.7.1:24600"));
}

TEST(Callers, ThatKnockAndThenSayNothingDoNotLockARankOut) {
  if (!isolate()) return;
  const JobFiles files;
  const auto options_of = [&](Rank rank) {
    Options options = files.by_folder(rank, 2);
    options.join_timeout = 10s;
    return options;
  };
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{24, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  Joining root = start_joining(options_of(0));
  const wire::Endpoint endpoint = await_card(options_of(0));
  ask(endpoint, {}, {});  // By now it has sized its RPC loop.
  setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<os::Descriptor> callers(700);
  for (os::Descriptor& caller : callers) {
    caller = connect_to(endpoint);
    const std::byte knock = wire::knock_for(wire::Purpose::control);
    ASSERT_EQ(::send(caller.get(), &knock, 1, MSG_NOSIGNAL), 1);
  }
  Joining child = start_joining(options_of(1));
  const KnownIssue issue("waited 10 s to join|cannot reach rank");
  EXPECT_EQ(error_of(child), "");
  EXPECT_EQ(error_of(root), "");
}

}  // namespace
}  // namespace landfall::test
