#include "tests/bootstrap/host.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <cstdlib>
#include <system_error>

#include "launch/process/command.hpp"

namespace landfall::test {
namespace {

void check(int result) {
  if (result != 0) throw std::system_error(errno, std::generic_category());
}

}  // namespace

bool isolate() {
  if (secure_getenv("TEST_IS_ISOLATED") != nullptr) {
    launch::run_command({"ip", "link", "set", "lo", "up"});
    return true;
  }
  const auto& test = *testing::UnitTest::GetInstance()->current_test_info();
  launch::run_command({"unshare", "--map-root-user", "--net", "--mount", "env",
                       "TEST_IS_ISOLATED=1", launch::this_program(),
                       fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())});
  return false;
}

Host::Host() {
  network_ = std::async(std::launch::async, [] {
               check(unshare(CLONE_NEWNET));
               return os::Descriptor(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
             }).get();
  ip("link set lo up");
}

void Host::ip(const std::string& commands) const {
  start([&] { launch::run_command({"ip", "-batch", "-"}, commands + '\n'); }).get();
}

void Host::connect(const Host& other, const std::string& interface) const {
  ip(fmt::format("link add {0} type veth peer name {0} netns /proc/{1}/fd/{2}\nlink set {0} up",
                 interface, getpid(), other.network_.get()));
  other.ip(fmt::format("link set {} up", interface));
}

void Host::set_names(std::string host_name, std::string hosts_file) {
  host_name_ = std::move(host_name);
  hosts_file_ = std::move(hosts_file);
}

void Host::enter() const {
  check(setns(network_.get(), CLONE_NEWNET));
  if (host_name_.empty()) return;
  check(unshare(CLONE_NEWUTS | CLONE_NEWNS));
  check(sethostname(host_name_.data(), host_name_.size()));
  check(mount(hosts_file_.c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr));
}

}  // namespace landfall::test
