// The marker itself must hide nothing but its symptom.

#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

TEST(Marker, PassesOnAFailureWithAnotherSymptom) {
  EXPECT_NONFATAL_FAILURE(
      {
        const KnownIssue issue("too late", KnownIssue::Shows::rarely);
        ADD_FAILURE() << "wrong bytes";
      },
      "wrong bytes");
}

TEST(Marker, EndsWithItsScope) {
  EXPECT_NONFATAL_FAILURE(
      {
        { const KnownIssue issue("too late", KnownIssue::Shows::rarely); }
        ADD_FAILURE() << "too late";
      },
      "too late");
}

}  // namespace
}  // namespace landfall::test
