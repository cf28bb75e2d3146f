#include "cli/replay_report.hpp"

#include <cstdio>
#include <fstream>

#include "launch/base/finish_gate.hpp"
#include "launch/base/printing.hpp"
#include "launch/process/system.hpp"

namespace landfall::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds look_period{20};

/// Any other pipe or terminal may lead to srun, mpirun or a filter, which give no proof.
bool is_output_checked(const Options& job) {
  std::error_code is_another;
  // A job of one within a larger launch is its own keeper.
  const bool has_a_keeper = !job.keeper.empty() || !job.job_dir.empty();
  return (has_a_keeper && launch::prints_to_its_launcher()) ||
         fs::is_regular_file("/dev/stdout", is_another) ||
         fs::read_symlink("/proc/self/fd/1", is_another) == "/dev/null";
}

}  // namespace

void print_report(const std::string& text) {
  launch::print_whole(stdout, text);
  if (!launch::sync_stream(stdout).is_written)
    throw std::system_error(errno, std::generic_category(), "cannot print the report");
}

void secure_report(const std::string& text, const fs::path& folder, const Options& job) {
  if (is_output_checked(job)) return;
  const fs::path path = folder / "replay-report";
  fs::create_directories(folder);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "ae"),
                                                             std::fclose);
  if (!file || std::fputs(text.c_str(), file.get()) < 0 || std::fflush(file.get()) != 0 ||
      !launch::sync_file(::fileno(file.get())) || !launch::sync_names_in(folder)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
  launch::print_whole(stderr,
                      "replay: nothing confirms that the report is written, so a copy is in " +
                          path.string() + '\n');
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
