#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "replay/plan/part.hpp"

namespace landfall::replay {

/// When a task ran, or when an incoming block was due and when it arrived, on the job's clock.
struct Span {
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;
  unsigned worker = 0;
};

/// Writes one span for each of the part's blocks as Chrome trace events, which Perfetto opens.
void write_trace(const std::filesystem::path& path, const Part& part,
                 const std::vector<Span>& spans, std::int64_t start_ns);

/// Joins the traces of several ranks into one.
void merge_traces(const std::vector<std::filesystem::path>& traces,
                  const std::filesystem::path& path);

}  // namespace landfall::replay
