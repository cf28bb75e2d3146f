#pragma once

#include <cmath>
#include <random>
#include <vector>

#include "landfall/collectives.hpp"
#include "tests/support/transfer.hpp"

// Each of these posts one operation, and keeps its buffer until it completes.

namespace landfall::test {

inline Transfer enter_barrier(Collectives& group) {
  return {Bytes(), [&](Bytes&, Callback done) {
            group.barrier(std::move(done));
            return OperationId::none;
          }};
}

using Counts = std::vector<std::size_t>;

/// Calls `post(span, callback)` on a copy of `values`.
template <typename T>
Transfer on_copy_of(const std::vector<T>& values, auto post) {
  const auto bytes = std::as_bytes(std::span(values));
  return {Bytes(bytes.begin(), bytes.end()), [&](Bytes& copy, Callback done) {
            post(std::span(reinterpret_cast<T*>(copy.data()), values.size()), std::move(done));
            return OperationId::none;
          }};
}

Transfer allreduce(Collectives& group, const auto& values, auto how) {
  return on_copy_of(values,
                    [&](auto copy, Callback done) { group.allreduce(copy, how, std::move(done)); });
}

Transfer reduce_scatter(Collectives& group, const auto& values, const Counts& counts, auto how) {
  return on_copy_of(values, [&](auto copy, Callback done) {
    group.reduce_scatter(copy, counts, how, std::move(done));
  });
}

Transfer all_gather(Collectives& group, const auto& values, const Counts& counts) {
  return on_copy_of(
      values, [&](auto copy, Callback done) { group.all_gather(copy, counts, std::move(done)); });
}

Transfer reduce(Collectives& group, const Sources& contributors, Tag tag, const auto& tile,
                auto how) {
  return on_copy_of(tile, [&](auto copy, Callback done) {
    group.reduce(contributors, tag, copy, how, std::move(done));
  });
}

Transfer contribute(Collectives& group, Rank owner, Tag tag, const auto& values, auto how) {
  return on_copy_of(values, [&](auto copy, Callback done) {
    group.contribute(owner, tag, copy, how, std::move(done));
  });
}

/// Waits for a reduction, which must succeed.
template <typename T>
std::vector<T> result_of(const Transfer& reduction) {
  EXPECT_THAT(reduction.wait(), Succeeded());
  const auto* values = reinterpret_cast<const T*>(reduction.buffer().data());
  return {values, values + reduction.buffer().size() / sizeof(T)};
}

inline Transfer multicast(Collectives& group, const Sources& receivers, Tag tag, Bytes tile) {
  return {std::move(tile), [&](Bytes& kept, Callback done) {
            group.multicast(receivers, tag, kept, std::move(done));
            return OperationId::none;
          }};
}

inline Transfer receive_multicast(Collectives& group, Rank root, const Sources& receivers, Tag tag,
                                  std::size_t capacity) {
  return {Bytes(capacity), [&](Bytes& buffer, Callback done) {
            group.receive_multicast(root, receivers, tag, buffer, std::move(done));
            return OperationId::none;
          }};
}

/// Calls `post(rank)` for each rank.
template <typename Post>
std::vector<Transfer> on_each(Rank size, Post post) {
  std::vector<Transfer> posted;
  for (Rank rank = 0; rank < size; ++rank) posted.push_back(post(rank));
  return posted;
}

inline std::vector<Completion> wait_for(const std::vector<Transfer>& posted) {
  std::vector<Completion> completions;
  completions.reserve(posted.size());
  for (const Transfer& transfer : posted) completions.push_back(transfer.wait());
  return completions;
}

/// Of such different magnitudes that their sum depends on the order of adding.
inline std::vector<double> ragged(std::size_t count, Rank rank) {
  std::mt19937 random(rank);
  std::vector<double> values(count);
  for (double& value : values) value = std::pow(-1.7, random() % 60);
  return values;
}

/// A value whose combination shows whether the ranks were taken in order.
struct RankRun {
  Rank first, last, gaps;

  bool operator==(const RankRun&) const = default;
};

inline RankRun join_runs(RankRun lower, RankRun higher) {
  return {lower.first, higher.last, lower.gaps + higher.gaps + (lower.last + 1 != higher.first)};
}

/// The member that finds a fault reports `code`. The others may hear of it through the revocation.
MATCHER_P(FailedOrRevokedWith, code, "") {
  return arg.error.code == code || arg.error.code == ErrorCode::revoked;
}

}  // namespace landfall::test
