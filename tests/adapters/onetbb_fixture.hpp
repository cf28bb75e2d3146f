#pragma once

#include "landfall/adapters/onetbb.hpp"
#include "two_ranks.hpp"

namespace landfall::test {

inline constexpr int threads = 3;

class OneTbb : public TwoRanks {
 public:
  static inline tbb::task_arena* arena = nullptr;
};

}  // namespace landfall::test
