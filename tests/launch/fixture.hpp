#pragma once

#include <unistd.h>

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "launch/process/process.hpp"
#include "launch/process/system.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::launch {

using namespace std::chrono_literals;
using testing::HasSubstr;

inline constexpr auto patience = 60s;

template <typename Condition>
bool eventually(Condition holds) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

/// An orphan stays a zombie where the init process is slow to reap it.
inline bool is_gone(pid_t pid) {
  const std::string status = contents_of("/proc/" + std::to_string(pid) + "/status");
  return status.empty() || status.find("(zombie)") != std::string::npos;
}

/// Whether `pid` has been given to another process or thread since it was written to `list`.
inline bool is_reused(pid_t pid, const std::filesystem::path& list) {
  using Seconds = std::chrono::duration<double>;
  const Seconds listed_for = std::chrono::file_clock::now() - last_write_time(list);
  const Seconds uptime(std::stod(contents_of("/proc/uptime")));
  const std::string stat = contents_of("/proc/" + std::to_string(pid) + "/stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  double start_ticks = 0;
  fields >> start_ticks;
  const Seconds started(start_ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
  return started > uptime - listed_for + Seconds(1);
}

inline std::vector<std::string> lines_of(const std::string& text) {
  std::istringstream stream(text);
  std::vector<std::string> lines;
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

/// Runs `landfall run` as a user would. Its ranks share the folder $WORK, and TMPDIR is private.
class RunCommand : public testing::Test {
 protected:
  /// `prelude` is for the shell that starts the launcher.
  void start(const Command& arguments, const std::string& prelude = {}) {
    std::filesystem::remove(file("out"));
    std::filesystem::remove(file("err"));
    const Command run{"sh", "-c", prelude + "\nexec \"$@\"", "sh", LANDFALL_COMMAND, "run"};
    launcher.emplace(
        ProcessSpec{.command = wrapped(run, arguments),
                    .environment = {{"WORK", work_.path()}, {"TMPDIR", temporary_.path()}},
                    .output = file("out"),
                    .errors = file("err")});
  }

  /// -1 if the launcher hangs.
  int finish() { return launcher->wait_for(patience).value_or(Exit{.code = -1}).code; }

  int run(const Command& arguments, const std::string& prelude = {}) {
    start(arguments, prelude);
    return finish();
  }

  [[nodiscard]] std::filesystem::path file(const std::string& name) const {
    return work_.path() / name;
  }
  [[nodiscard]] std::vector<std::string> output() const {
    return lines_of(contents_of(file("out")));
  }
  [[nodiscard]] std::string errors() const { return contents_of(file("err")); }

  [[nodiscard]] bool await_lines(std::size_t count) const {
    return eventually([&] { return output().size() >= count; });
  }

  /// Ranks list their processes in $WORK/pids.
  void expect_nothing_left() const {
    EXPECT_TRUE(eventually([&] { return std::filesystem::is_empty(temporary_.path()); }));
    for (const std::string& pid : lines_of(contents_of(file("pids")))) {
      const pid_t id = std::stoi(pid);
      EXPECT_TRUE(eventually([&] { return is_gone(id) || is_reused(id, file("pids")); }))
          << "process " << pid;
    }
  }

  std::optional<Process> launcher;

 private:
  test::TemporaryFolder work_;
  test::TemporaryFolder temporary_;
};

/// A rank with a child, both listed in $WORK/pids, that prints one line and waits.
inline constexpr const char* lingering_rank =
    R"(sleep 300 & echo $! >>"$WORK/pids"; echo $$ >>"$WORK/pids"; echo up; wait)";

}  // namespace landfall::launch
