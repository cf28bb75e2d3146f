#pragma once

#include <exception>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include "landfall/options.hpp"

// A run deletes its checkpoints once its report is out, so printing must be known to have worked.
namespace landfall::cli {

/// To standard output, and on to the disk if that is a file. Throws if it cannot.
void print_report(const std::string& text);
/// After that, for a rank: leaves a copy in `folder`, unless the report is on a disk already, or
/// the launcher holds `finish` back until it is.
void secure_report(const std::string& text, const std::filesystem::path& folder,
                   const Options& job);

/// For a local rank. Has the `ReportPrinter` of `outbox` do the same, and waits for that.
void hand_over_report(const std::filesystem::path& outbox, const std::string& text);

/// Prints the first report that a rank hands over.
class ReportPrinter {
 public:
  ReportPrinter(const std::filesystem::path& outbox, std::function<void()> before_printing);

  /// Call it once the ranks have ended. Returns whether a report came, and throws if it could not
  /// be printed.
  bool finish();

 private:
  bool has_come_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace landfall::cli
