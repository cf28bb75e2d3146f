#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "bootstrap/join/join.hpp"
#include "bootstrap/rpc/connection.hpp"
#include "landfall/error.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {

using bootstrap::Membership;
using Joining = std::future<Membership>;

template <typename... Parts>
auto Says(const Parts&... parts) {
  return testing::AllOf(testing::HasSubstr(parts)...);
}

/// Matches a function that throws `Exception` with each of `parts` in its message.
template <typename... Parts>
auto FailsSaying(const Parts&... parts) {
  return testing::ThrowsMessage<Exception>(Says(parts...));
}

/// The files of one job, and the options that name them.
class JobFiles {
 public:
  [[nodiscard]] std::string path(const std::string& name) const { return folder_.path() / name; }
  /// Writes a file that only its owner can read, and returns its path.
  std::string write(const std::string& name, const std::string& contents) const;

  /// Over loopback.
  [[nodiscard]] Options by_folder(Rank rank, Rank size) const;
  /// Needs the files "hosts" and "secret".
  [[nodiscard]] Options by_hosts(Rank rank, Rank size) const;
  void write_hosts(const std::string& hosts) const;

 private:
  TemporaryFolder folder_;
};

/// While it exists, this process sees none of the marks that earlier jobs have left on this host.
class FreshHost {
 public:
  FreshHost();
  ~FreshHost();

 private:
  TemporaryFolder folder_;
};

inline Options replacing(Options options) {
  options.restarted = true;
  return options;
}

Joining start_joining(const Options& options);
/// Waits for the join to end. Empty if it succeeded.
std::string error_of(Joining& joining);

/// Expects all ranks to have the same roster, with each rank's listener in its entry.
std::vector<Membership> expect_one_job(std::vector<Joining>& joinings);

/// Waits until the rank has published where it listens.
wire::Endpoint await_card(const Options& options);
os::Descriptor connect_to(const wire::Endpoint& endpoint);
/// Makes one call, as a rank or an observer would.
bootstrap::Outcome ask(const wire::Endpoint& endpoint, const wire::Secret& secret,
                       wire::Greeting greeting);

/// The addresses in a roster, without their ports.
std::vector<std::string> addresses_in(const Membership& membership);

}  // namespace landfall::test
