#pragma once

#include <initializer_list>
#include <random>

#include "common/random.hpp"
#include "harness/program.hpp"

namespace landfall::scenario::history {

using common::mix;

struct Dice {
  u64 state;

  u64 any() { return mix(state += 0x632be59bd9b4e019); }
  u64 below(u64 limit) { return limit != 0 ? any() % limit : 0; }
  bool percent(double chance) { return below(1'000'000) < chance * 10'000; }
  u64 among(std::initializer_list<u64> values) { return values.begin()[below(values.size())]; }
};

/// For what a rank decides alone. What ranks must agree on comes from dice with the job's seed.
inline thread_local Dice dice{std::random_device{}() * 0x10001ULL};

}  // namespace landfall::scenario::history
