#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <string>

#include "launch/process/command.hpp"

namespace landfall::test {

inline std::string program(const std::string& name) { return PROGRAMS "/" + name; }

/// What `landfall run` printed. Throws unless it succeeded.
inline std::string run_job(const launch::Command& options, const launch::Command& rank_command) {
  launch::Command command{"timeout", "300", program("landfall"), "run"};
  command.insert(command.end(), options.begin(), options.end());
  command.emplace_back("--");
  command.insert(command.end(), rank_command.begin(), rank_command.end());
  return launch::run_command(command);
}

class WithFolder : public testing::Test {
 protected:
  WithFolder() { std::filesystem::create_directories(folder); }
  ~WithFolder() override { std::filesystem::remove_all(folder); }

  const std::filesystem::path folder =
      testing::TempDir() + "landfall-example-" + std::to_string(getpid());
};

}  // namespace landfall::test

#define SKIP_UNLESS_BUILT(name)                \
  if (!std::filesystem::exists(program(name))) \
  GTEST_SKIP() << (name) << " needs a library that is not installed"
