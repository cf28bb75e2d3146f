#include "tests/known_issues/known_issue.hpp"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <iostream>

#include "launch/process/system.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {
namespace {

/// Names the folder in which all of a test's processes note what they saw.
constexpr const char* folder_variable = "TEST_KNOWN_ISSUE_NOTES";

std::filesystem::path notes(const char* kind) {
  return std::filesystem::path(secure_getenv(folder_variable)) / kind;
}

std::string take_notes(const char* kind) {
  std::string text = launch::contents_of(notes(kind));
  std::filesystem::remove(notes(kind));
  return text;
}

/// Many ranks here are killed in the end, and so cannot report a failure by their exit code.
class FailureRelay : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (result.failed()) std::ofstream(notes("failures"), std::ios::app) << result;
  }
};

/// Only the process that CTest started has one.
class Reporter : public testing::EmptyTestEventListener {
 public:
  Reporter() {
    // NOLINTBEGIN(concurrency-mt-unsafe): one thread
    setenv(folder_variable, folder_.path().c_str(), 1);
    setenv("TMPDIR", folder_.path().c_str(), 1);  // Processes that crash leave their folders.
    // NOLINTEND(concurrency-mt-unsafe)
  }

  void OnTestEnd(const testing::TestInfo& test) override {
    const std::string failures = take_notes("failures");
    if (!failures.empty() && !test.result()->Failed()) ADD_FAILURE() << failures;
    const std::string symptoms = take_notes("symptoms");
    const std::string due = take_notes("due");
    if (symptoms.empty() && !due.empty() && test.result()->Passed())
      std::cout << "Notice: a known issue did not show. Is it fixed? Its symptom: " << due << '\n';
    if (!symptoms.empty() && !test.result()->Failed()) GTEST_SKIP() << symptoms;
  }

 private:
  TemporaryFolder folder_;
};

}  // namespace

KnownIssue::KnownIssue(std::string symptom, Shows shows) : symptom_(std::move(symptom)) {
  if (shows == Shows::always) std::ofstream(notes("due")) << symptom_;
  interceptor_.emplace(&failures_);
}

KnownIssue::~KnownIssue() {
  interceptor_.reset();
  for (int i = 0; i < failures_.size(); ++i) {
    const testing::TestPartResult& failure = failures_.GetTestPartResult(i);
    if (testing::Value(failure.message(), testing::ContainsRegex(symptom_))) {
      std::ofstream(notes("symptoms"), std::ios::app)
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
  testing::TestEventListeners& listeners = testing::UnitTest::GetInstance()->listeners();
  if (secure_getenv(landfall::test::folder_variable) == nullptr) {
    listeners.Append(new landfall::test::Reporter);
  } else {
    listeners.Append(new landfall::test::FailureRelay);
  }
  return RUN_ALL_TESTS();
}
