#include "tests/known_issues/known_issue.hpp"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "launch/system.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {
namespace {

/// Names the file in which all of a test's processes note the symptoms that they saw.
constexpr const char* symptoms_variable = "TEST_KNOWN_SYMPTOMS";

/// Only the process that CTest started has one.
class Reporter : public testing::EmptyTestEventListener {
 public:
  Reporter() {
    // NOLINTBEGIN(concurrency-mt-unsafe): one thread
    setenv(symptoms_variable, file_.c_str(), 1);
    setenv("TMPDIR", folder_.path().c_str(), 1);  // Processes that crash leave their folders.
    // NOLINTEND(concurrency-mt-unsafe)
  }

  void OnTestEnd(const testing::TestInfo& test) override {
    const std::string symptoms = launch::contents_of(file_);
    std::filesystem::remove(file_);
    if (!symptoms.empty() && !test.result()->Failed()) GTEST_SKIP() << symptoms;
  }

 private:
  TemporaryFolder folder_;
  std::filesystem::path file_ = folder_.path() / "symptoms";
};

}  // namespace

KnownIssue::KnownIssue(std::string symptom) : symptom_(std::move(symptom)) {
  interceptor_.emplace(&failures_);
}

KnownIssue::~KnownIssue() {
  interceptor_.reset();
  for (int i = 0; i < failures_.size(); ++i) {
    const testing::TestPartResult& failure = failures_.GetTestPartResult(i);
    if (testing::Value(failure.message(), testing::ContainsRegex(symptom_))) {
      std::ofstream(secure_getenv(symptoms_variable), std::ios::app)
          << "known issue: " << failure.message() << '\n';
    } else {
      ADD_FAILURE_AT(failure.file_name(), failure.line_number())
          << failure.message() << "\nThat is not the known symptom, \"" << symptom_ << '"';
    }
  }
}

}  // namespace landfall::test

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  if (secure_getenv(landfall::test::symptoms_variable) == nullptr) {
    testing::UnitTest::GetInstance()->listeners().Append(new landfall::test::Reporter);
  }
  return RUN_ALL_TESTS();
}
