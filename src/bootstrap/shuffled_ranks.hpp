#pragma once

#include <algorithm>
#include <numeric>

#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {

/// Each rank of a job once, from a random one and with a random stride. Ranks with neighbouring
/// numbers mostly share a host, so a search for hosts should not take them in order.
class ShuffledRanks {
 public:
  explicit ShuffledRanks(Rank size)
      : size_(std::max<Rank>(size, 1)),
        left_(size),
        last_(random_value<Rank>() % size_),
        stride_(random_value<Rank>() % size_) {
    while (std::gcd(stride_, size_) != 1) ++stride_;
  }

  [[nodiscard]] bool empty() const { return left_ == 0; }
  Rank next() {
    --left_;
    return last_ = (last_ + stride_) % size_;
  }

 private:
  Rank size_;
  Rank left_;
  Rank last_;
  Rank stride_;
};

}  // namespace landfall::bootstrap
