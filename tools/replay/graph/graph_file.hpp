#pragma once

#include <cstdio>
#include <span>
#include <string>

#include "replay/graph/graph.hpp"

namespace landfall::replay {

/// Reads the text of a graph file in linear time. Throws std::invalid_argument, naming the line, at
/// whatever is wrong or could stand for two graphs.
Graph parse_graph(std::string bytes);

/// The same from a file, or from standard input if `path` is "-".
Graph read_graph(const std::string& path);

/// Streams a graph file. Throws std::system_error if it cannot write.
class GraphWriter {
 public:
  explicit GraphWriter(std::FILE* file);

  /// For graphs whose ids are their rows.
  void write(const Task& task, std::span<const Row> inputs);
  void flush();

 private:
  std::FILE* file_;
  std::string pending_;
};

}  // namespace landfall::replay
