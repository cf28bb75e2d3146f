#include "cli/replay_report.hpp"

#include <unistd.h>

#include <cstdio>
#include <fstream>

#include "bootstrap/background.hpp"
#include "launch/output/output_relay.hpp"
#include "launch/process/system.hpp"

namespace landfall::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds look_period{20};
constexpr std::chrono::seconds time_for_a_receipt{10};

}  // namespace

void print_report(const std::string& text) {
  launch::print_whole(stdout, text);
  if (!launch::is_all_written(stdout))
    throw std::system_error(errno, std::generic_category(), "cannot print the report");
}

void secure_report(const std::string& text, const fs::path& folder) {
  using launch::receipt::Answer;
  const Answer answer = launch::receipt::await(time_for_a_receipt);
  if (answer == Answer::refused) throw std::runtime_error("the launcher cannot print the report");
  if (answer == Answer::written) return;
  const fs::path path = folder / "replay-report";
  fs::create_directories(folder);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "ae"),
                                                             std::fclose);
  if (!file || std::fputs(text.c_str(), file.get()) < 0 || std::fflush(file.get()) != 0 ||
      !launch::is_all_written(file.get())) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
  // On another thread, since the errors may be held up like the report.
  bootstrap::in_background("warn", {}, [path] {
    const std::string line = "replay: the launcher has not confirmed the report, so a copy is in " +
                             path.string() + '\n';
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }).wait_for(std::chrono::seconds(1));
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
