#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <vector>

#include "lsqr/runtime.hpp"
#include "lsqr/survey.hpp"

namespace lsqr {

/// Rows that each other rank has an entry in the columns of, by that rank.
using RowsByPeer = std::map<unsigned, std::vector<std::uint32_t>>;
RowsByPeer rows_that_reach_peers(const Rows& rows, unsigned rank, unsigned ranks);

/// A distributed sparse product, as a graph of tasks. A band of rows takes two. The first
/// multiplies the entries in this rank's own columns, while the blocks travel. The second takes the
/// rest, and waits only for the ranks that own those columns, and for the scale.
class Product {
 public:
  /// `wanted` lists the entries of this rank's input that each peer needs.
  Product(Runtime& runtime, unsigned tag, Rows rows, const RowsByPeer& wanted,
          std::size_t entries_per_task);

  /// This rank's part of the vector to multiply.
  [[nodiscard]] std::span<double> input() { return std::span(input_).first(own_columns_); }

  // Each product takes these three calls, in this order.

  /// Posts the receives. The last product must have ended.
  void expect();
  /// Sends and multiplies the input.
  void start();
  /// Sets `output` to `scale` times the product plus `keep` times itself.
  void finish(double scale, double keep, std::span<double> output, Task then);

  /// Of this rank's part of the last output.
  [[nodiscard]] double sum_of_squares() const;
  /// Runs `then` once the last sends have completed.
  void end(const Task& then);

 private:
  struct Band {
    std::uint32_t first_row = 0;
    std::uint32_t end_row = 0;
    unsigned sources = 0;
    std::atomic<unsigned> awaited = 0;
    double sum_of_squares = 0;
  };
  struct Inflow {
    unsigned peer;
    std::span<double> ghosts;
    std::vector<Band*> readers{};
  };
  struct Outflow {
    unsigned peer = 0;
    std::vector<std::uint32_t> indices;
    std::vector<double> block;
    /// Packing waits for two things: the next input, and the last send.
    std::atomic<unsigned> awaited = 1;
  };

  void place_ghosts();
  void split_off_ghosts();
  void cut_into_bands(std::size_t entries_per_task);
  void release(Band& band);
  void release(Outflow& outflow);
  void multiply_own(Band& band);
  void multiply_ghosts(Band& band);
  void pack_and_send(Outflow& outflow);
  void finish_one();

  Runtime& runtime_;
  unsigned tag_;
  Rows rows_;
  Rows ghost_rows_;  ///< The entries that are taken out of `rows_`.
  std::uint32_t own_columns_ = 0;
  std::vector<double> input_;  ///< Own entries, then the ghosts of each peer.
  std::vector<double> own_sums_ = std::vector<double>(rows_.count());
  std::deque<Band> bands_;
  std::vector<Inflow> inflows_;
  std::deque<Outflow> outflows_;

  double scale_ = 0;
  double keep_ = 0;
  std::span<double> output_;
  bool is_ending_ = false;
  std::atomic<std::size_t> unfinished_ = 0;
  Task then_;
};

}  // namespace lsqr
