#pragma once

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

template <typename T, typename How>
Transfer allreduce(Collectives& group, const std::vector<T>& values, How how) {
  const auto bytes = std::as_bytes(std::span(values));
  return {Bytes(bytes.begin(), bytes.end()), [&](Bytes& copy, Callback done) {
            group.allreduce(std::span(reinterpret_cast<T*>(copy.data()), values.size()), how,
                            std::move(done));
            return OperationId::none;
          }};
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

/// The member that finds a fault reports `code`. The others may hear of it through the revocation.
MATCHER_P(FailedOrRevokedWith, code, "") {
  return arg.error.code == code || arg.error.code == ErrorCode::revoked;
}

}  // namespace landfall::test
