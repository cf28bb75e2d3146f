#pragma once

#include <rapidcheck.h>

#include <string>
#include <string_view>
#include <vector>

#include "replay/graph/graph_file.hpp"

namespace landfall::replay {

inline Graph graph_of(std::string_view rows) {
  return parse_graph("task,rank,work_us,bytes,inputs\n" + std::string(rows));
}

/// Draws a small graph inside a RapidCheck property. Its ids are its rows.
inline Graph arbitrary_graph() {
  Graph graph;
  const Row tasks = *rc::gen::inRange<Row>(1, 120);
  for (Row row = 0; row < tasks; ++row) {
    std::vector<Row> inputs;
    for (Row earlier = 0; earlier < row; ++earlier) {
      earlier += *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Row>(0, row));
      if (earlier < row) inputs.push_back(earlier);
    }
    graph.add({.id = row,
               .rank = *rc::gen::element<Rank>(0, 0, 1, 2, 3, 4),
               .work_us = *rc::gen::element<std::uint64_t>(0, 1, 30, 200),
               .bytes = *rc::gen::element<std::uint64_t>(0, 1, 4096, 70'000, 1 << 20)},
              inputs);
  }
  return graph;
}

}  // namespace landfall::replay
