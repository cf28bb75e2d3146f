#include "bench/harness/figures.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

namespace landfall::bench {

Figures percentiles(std::vector<double> samples) {
  if (samples.empty()) return nullptr;
  std::ranges::sort(samples);
  const auto per_mille = [&samples](std::size_t share) {
    return samples[(samples.size() * share + 999) / 1000 - 1];
  };
  return {{"p50", per_mille(500)},
          {"p99", per_mille(990)},
          {"p999", per_mille(999)},
          {"max", samples.back()}};
}

void round_off(Figures& figures) {
  if (figures.is_number_float()) {
    figures = std::stod(fmt::format("{:.4g}", figures.get<double>()));
  } else if (figures.is_structured()) {
    for (Figures& part : figures) round_off(part);
  }
}

}  // namespace landfall::bench
