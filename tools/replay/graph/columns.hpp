#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

// The five columns of a graph file.
namespace landfall::replay::columns {

enum Column : std::uint8_t { task_id, rank, work_us, bytes, inputs };
inline constexpr std::array<std::string_view, 5> column_names{"task", "rank", "work_us", "bytes",
                                                              "inputs"};
/// Those that hold one number, and are never empty.
inline constexpr std::array number_columns{task_id, rank, work_us, bytes};

/// Where each column is in a row.
using Layout = std::array<std::size_t, column_names.size()>;

}  // namespace landfall::replay::columns
