#pragma once

#include <gtest/gtest-spi.h>

#include <optional>
#include <string>

namespace landfall::test {

/// Marks the expectations from here to the end of the scope, on this thread, as expected to fail.
/// It works in a test's own process and in those that the test starts, such as a scenario's ranks.
///
///     const KnownIssue issue("peer_lost.*no progress");
///     EXPECT_THAT(sent.wait(), Succeeded());
///
/// A failure whose text has a match for the regular expression `symptom` makes the test end as
/// skipped, with "known issue:" and that text. Any other failure is a real one. A test in which the
/// bug never shows passes, with a notice unless the bug is rare. After a fix, remove the marker and
/// move the test.
class KnownIssue {
 public:
  enum class Shows { always, rarely };

  explicit KnownIssue(std::string symptom, Shows shows = Shows::always);
  ~KnownIssue();

 private:
  std::string symptom_;
  testing::TestPartResultArray failures_;
  std::optional<testing::ScopedFakeTestPartResultReporter> interceptor_;
};

}  // namespace landfall::test
