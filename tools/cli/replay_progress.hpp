#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <thread>

#include "landfall/types.hpp"

namespace landfall::cli {

/// One line on standard error, redrawn in place and wiped at the end. Only a terminal gets it.
class ProgressLine {
 public:
  [[nodiscard]] static bool wanted();

  explicit ProgressLine(std::uint64_t tasks) : tasks_(tasks) {}
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  void show(std::uint64_t done);

 private:
  std::uint64_t tasks_;
  Clock::time_point began_ = Clock::now();
};

// Local ranks count their tasks in a file, one word each. Messages would disturb what is measured.

class ProgressWriter {
 public:
  /// Does nothing unless a `ProgressReader` has made the file.
  ProgressWriter(const std::filesystem::path& path, Rank rank);

  void write(std::uint64_t done);

 private:
  std::fstream file_;
  Rank rank_;
};

/// Shows the sum of the counts until it is destroyed.
class ProgressReader {
 public:
  ProgressReader(const std::filesystem::path& path, std::uint64_t tasks);

 private:
  std::jthread thread_;
};

}  // namespace landfall::cli
