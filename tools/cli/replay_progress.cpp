#include "cli/replay_progress.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdio>

#include <fmt/format.h>

namespace landfall::cli {
namespace {

constexpr const char* wipe_line = "\r\033[K";
constexpr std::chrono::milliseconds redraw_period{100};

}  // namespace

bool ProgressLine::wanted() { return isatty(STDERR_FILENO) != 0; }

ProgressLine::~ProgressLine() {
  if (wanted()) std::fputs(wipe_line, stderr);
}

void ProgressLine::show(std::uint64_t done) {
  if (!wanted()) return;
  constexpr std::uint64_t width = 24;
  const std::uint64_t filled = tasks_ == 0 ? width : std::min(done, tasks_) * width / tasks_;
  const std::chrono::duration<double> elapsed = Clock::now() - began_;
  // The cursor goes back to the margin, so that a rank's error message starts there.
  fmt::print(stderr, "{}[{:<{}}] {} of {} tasks, {:.1f} s\r", wipe_line, std::string(filled, '#'),
             width, fmt::group_digits(done), fmt::group_digits(tasks_), elapsed.count());
}

ProgressWriter::ProgressWriter(const std::filesystem::path& path, Rank rank)
    : file_(path, std::ios::in | std::ios::out | std::ios::binary), rank_(rank) {}

void ProgressWriter::write(std::uint64_t done) {
  file_.seekp(static_cast<std::streamoff>(rank_ * sizeof(done)));
  file_.write(reinterpret_cast<const char*>(&done), sizeof(done)).flush();
}

ProgressReader::ProgressReader(const std::filesystem::path& path, std::uint64_t tasks) {
  if (!ProgressLine::wanted()) return;
  std::ofstream{path}.close();
  thread_ = std::jthread([path, tasks](const std::stop_token& stop) {
    // Signals belong to the thread that supervises the ranks.
    sigset_t all{};
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (ProgressLine line(tasks); !stop.stop_requested();) {
      std::ifstream file(path, std::ios::binary);
      std::uint64_t sum = 0;
      for (std::uint64_t done = 0; file.read(reinterpret_cast<char*>(&done), sizeof(done));) {
        sum += done;
      }
      line.show(sum);
      std::this_thread::sleep_for(redraw_period);
    }
  });
}

}  // namespace landfall::cli
