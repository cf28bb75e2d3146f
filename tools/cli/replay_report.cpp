#include "cli/replay_report.hpp"

#include <unistd.h>

#include <cstdio>
#include <fstream>

#include "launch/output_relay.hpp"
#include "launch/system.hpp"

namespace landfall::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds look_period{20};

}  // namespace

void print_report(const std::string& text) {
  launch::print_whole(stdout, text);
  // A pipe or a terminal cannot be synced.
  if (std::ferror(stdout) != 0 || (::fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL))
    throw std::system_error(errno, std::generic_category(), "cannot print the report");
}

void hand_over_report(const fs::path& outbox, const std::string& text) {
  std::ofstream file(outbox / "draft");
  file << text;
  file.close();
  if (!file) throw std::runtime_error("cannot write the report in " + outbox.string());
  fs::rename(outbox / "draft", outbox / "report");
  while (!exists(outbox / "printed")) {
    if (exists(outbox / "refused") || !exists(outbox))
      throw std::runtime_error("the report was not printed");
    std::this_thread::sleep_for(look_period);
  }
}

ReportPrinter::ReportPrinter(const fs::path& outbox, std::function<void()> before_printing)
    : thread_([this, outbox, before = std::move(before_printing)](const std::stop_token& stop) {
        std::error_code error;
        while (!exists(outbox / "report", error)) {
          if (stop.stop_requested()) return;
          std::this_thread::sleep_for(look_period);
        }
        has_come_ = true;
        try {
          before();
          print_report(launch::contents_of(outbox / "report"));
        } catch (const std::exception&) {
          failure_ = std::current_exception();
        }
        // Renaming needs no room on the disk.
        fs::rename(outbox / "report", outbox / (failure_ ? "refused" : "printed"), error);
      }) {}

bool ReportPrinter::finish() {
  thread_ = {};
  if (failure_) std::rethrow_exception(failure_);
  return has_come_;
}

}  // namespace landfall::cli
