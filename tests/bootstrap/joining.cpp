#include "tests/bootstrap/joining.hpp"

#include <algorithm>
#include <fstream>
#include <span>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/join.hpp"
#include "os/socket.hpp"

namespace landfall::test {

using namespace std::chrono_literals;
using namespace bootstrap;

std::string JobFiles::write(const std::string& name, const std::string& contents) const {
  std::ofstream(path(name), std::ios::binary) << contents;
  using std::filesystem::perms;
  std::filesystem::permissions(path(name), perms::owner_read | perms::owner_write);
  return path(name);
}

Options JobFiles::by_folder(Rank rank, Rank size) const {
  return {
      .rank = rank, .size = size, .job_dir = path("job"), .interface = "lo", .join_timeout = 60s};
}

Options JobFiles::by_hosts(Rank rank, Rank size) const {
  return {.rank = rank,
          .size = size,
          .hosts_file = path("hosts"),
          .secret_file = path("secret"),
          .job_id = "12.0",
          .join_timeout = 60s};
}

void JobFiles::write_hosts(const std::string& hosts) const {
  write("hosts", hosts);
  // Each test has a secret of its own, so that its job's name is new on this host.
  write("secret", "the secret of " + path("") + '\n');
}

// NOLINTBEGIN(concurrency-mt-unsafe): only `join` reads it, and none is under way
FreshHost::FreshHost() { ::setenv("TMPDIR", folder_.path().c_str(), 1); }
FreshHost::~FreshHost() { ::setenv("TMPDIR", folder_.path().parent_path().c_str(), 1); }
// NOLINTEND(concurrency-mt-unsafe)

Joining start_joining(const Options& options) {
  return std::async(std::launch::async, membership::join, options);
}

std::string error_of(Joining& joining) {
  try {
    joining.get();
    return {};
  } catch (const Exception& error) {
    return error.what();
  }
}

std::vector<Membership> expect_one_job(std::vector<Joining>& joinings) {
  std::vector<Membership> members;
  members.reserve(joinings.size());
  for (Joining& joining : joinings) members.push_back(joining.get());
  const Membership& first = members.front();
  for (const Membership& member : members) {
    EXPECT_EQ(member.roster.size(), members.size());
    EXPECT_EQ(member.secret, first.secret);
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(member.roster)),
                                   std::as_bytes(std::span(first.roster))));
    const wire::Member& listed = first.roster.at(member.rank);
    EXPECT_EQ(listed.rank, member.rank);
    EXPECT_EQ(listed.endpoint.port, bootstrap::local_endpoint(member.listeners.at(0)).port);
  }
  return members;
}

wire::Endpoint await_card(const Options& options) {
  const auto directory = open_directory(options, Role::member);
  while (directory->look_up(options.rank).endpoints.empty()) std::this_thread::sleep_for(1ms);
  return directory->look_up(options.rank).endpoints.front();
}

os::Descriptor connect_to(const wire::Endpoint& endpoint) {
  const os::SocketAddress address(endpoint);
  os::Descriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(::connect(socket.get(), address.get(), address.length), 0);
  return socket;
}

Outcome ask(const wire::Endpoint& endpoint, const wire::Secret& secret, wire::Greeting greeting) {
  RpcLoop rpc(secret);
  Outcome result;
  rpc.call({endpoint}, {greeting}, 30s, [&](Outcome& outcome) { result = outcome; });
  rpc.finish_calls();
  return result;
}

std::vector<std::string> addresses_in(const Membership& membership) {
  std::vector<std::string> addresses;
  for (const wire::Member& member : membership.roster) {
    const std::string endpoint = to_string(member.endpoint);
    addresses.push_back(endpoint.substr(0, endpoint.rfind(':')));
  }
  return addresses;
}

}  // namespace landfall::test
