#include "lsqr/product.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lsqr {
namespace {

double dot(const Rows& rows, std::uint32_t row, const double* input) {
  double sum = 0;
  for (const Rows::Entry& entry : rows.entries_of(row, row + 1))
    sum += entry.value * input[entry.column];
  return sum;
}

}  // namespace

RowsByPeer rows_that_reach_peers(const Rows& rows, unsigned rank, unsigned ranks) {
  const std::uint32_t first = first_of(rank, ranks, rows.columns);
  const std::uint32_t end = first_of(rank + 1, ranks, rows.columns);
  RowsByPeer reaching;
  for (std::uint32_t row = 0; row < rows.count(); ++row) {
    for (const Rows::Entry& entry : rows.entries_of(row, row + 1)) {
      const std::uint64_t column = entry.column;
      if (column >= first && column < end) continue;
      auto& listed = reaching[((column + 1) * ranks - 1) / rows.columns];
      if (listed.empty() || listed.back() != row) listed.push_back(row);
    }
  }
  return reaching;
}

Product::Product(Runtime& runtime, unsigned tag, Rows rows, const RowsByPeer& wanted,
                 std::size_t entries_per_task)
    : runtime_(runtime), tag_(tag), rows_(std::move(rows)) {
  place_ghosts();
  cut_into_bands(entries_per_task);
  split_off_ghosts();
  for (const auto& [peer, indices] : wanted) {
    Outflow& outflow = outflows_.emplace_back();
    outflow.peer = peer;
    outflow.indices = indices;
    outflow.block.resize(indices.size());
  }
}

/// Turns each entry's column into its place in `input_`.
void Product::place_ghosts() {
  const auto first_column = [&](unsigned rank) {
    return first_of(rank, runtime_.size(), rows_.columns);
  };
  std::vector<char> is_used(rows_.columns);
  for (const Rows::Entry& entry : rows_.entries) is_used[entry.column] = 1;

  std::vector<std::uint32_t> places(rows_.columns);
  own_columns_ = first_column(runtime_.rank() + 1) - first_column(runtime_.rank());
  std::iota(places.begin() + first_column(runtime_.rank()),
            places.begin() + first_column(runtime_.rank() + 1), 0);
  input_.reserve(rows_.columns);  // The inflows point into it as it grows.
  input_.resize(own_columns_);
  for (unsigned peer = 0; peer < runtime_.size(); ++peer) {
    if (peer == runtime_.rank()) continue;
    const std::size_t before = input_.size();
    for (std::uint32_t column = first_column(peer); column < first_column(peer + 1); ++column) {
      if (is_used[column] == 0) continue;
      places[column] = input_.size();
      input_.push_back(0);
    }
    if (input_.size() > before) inflows_.push_back({peer, std::span(input_).subspan(before)});
  }
  for (Rows::Entry& entry : rows_.entries) entry.column = places[entry.column];
}

void Product::cut_into_bands(std::size_t entries_per_task) {
  for (std::uint32_t row = 0; row < rows_.count();) {
    Band& band = bands_.emplace_back();
    band.first_row = row;
    const std::size_t first = rows_.starts[row];
    while (row < rows_.count() && rows_.starts[row] - first < entries_per_task) ++row;
    band.end_row = row;

    const auto entries = rows_.entries_of(band.first_row, band.end_row);
    for (Inflow& inflow : inflows_) {
      const std::size_t start = inflow.ghosts.data() - input_.data();
      const auto is_ghost = [&](const Rows::Entry& entry) {
        return entry.column >= start && entry.column < start + inflow.ghosts.size();
      };
      if (!std::ranges::any_of(entries, is_ghost)) continue;
      inflow.readers.push_back(&band);
      ++band.sources;
    }
  }
}

void Product::split_off_ghosts() {
  Rows own;
  for (std::uint32_t row = 0; row < rows_.count(); ++row) {
    for (const Rows::Entry& entry : rows_.entries_of(row, row + 1)) {
      (entry.column < own_columns_ ? own : ghost_rows_).entries.push_back(entry);
    }
    for (Rows* rows : {&own, &ghost_rows_}) rows->starts.push_back(rows->entries.size());
  }
  rows_ = std::move(own);
}

void Product::expect() {
  for (Band& band : bands_) band.awaited = band.sources + 2;
  for (Inflow& inflow : inflows_) {
    runtime_.receive(inflow.peer, tag_, inflow.ghosts, [this, &inflow] {
      for (Band* band : inflow.readers) release(*band);
    });
  }
}

void Product::start() {
  unfinished_ = bands_.size() + outflows_.size();
  for (Outflow& outflow : outflows_) release(outflow);
  for (Band& band : bands_) runtime_.spawn([this, &band] { multiply_own(band); });
}

void Product::finish(double scale, double keep, std::span<double> output, Task then) {
  scale_ = scale;
  keep_ = keep;
  output_ = output;
  then_ = std::move(then);
  for (Band& band : bands_) release(band);
}

void Product::end(const Task& then) {
  is_ending_ = true;
  then_ = then;
  unfinished_ = outflows_.size() + 1;
  for (Outflow& outflow : outflows_) release(outflow);
  finish_one();
}

void Product::release(Band& band) {
  if (--band.awaited == 0) runtime_.spawn([this, &band] { multiply_ghosts(band); });
}

void Product::release(Outflow& outflow) {
  if (--outflow.awaited > 0) return;
  if (is_ending_) return finish_one();
  runtime_.spawn([this, &outflow] { pack_and_send(outflow); });
}

void Product::multiply_own(Band& band) {
  for (std::uint32_t row = band.first_row; row < band.end_row; ++row) {
    own_sums_[row] = dot(rows_, row, input_.data());
  }
  if (--band.awaited == 0) multiply_ghosts(band);
}

void Product::multiply_ghosts(Band& band) {
  double sum_of_squares = 0;
  for (std::uint32_t row = band.first_row; row < band.end_row; ++row) {
    const double sum =
        own_sums_[row] + (band.sources > 0 ? dot(ghost_rows_, row, input_.data()) : 0);
    output_[row] = scale_ * sum + keep_ * output_[row];
    sum_of_squares += output_[row] * output_[row];
  }
  band.sum_of_squares = sum_of_squares;
  finish_one();
}

void Product::pack_and_send(Outflow& outflow) {
  std::ranges::transform(outflow.indices, outflow.block.begin(),
                         [this](std::uint32_t index) { return input_[index]; });
  outflow.awaited = 2;
  runtime_.send(outflow.peer, tag_, outflow.block, [this, &outflow] { release(outflow); });
  finish_one();
}

void Product::finish_one() {
  if (--unfinished_ == 0) std::exchange(then_, {})();
}

double Product::sum_of_squares() const {
  double sum = 0;
  for (const Band& band : bands_) sum += band.sum_of_squares;
  return sum;
}

}  // namespace lsqr
