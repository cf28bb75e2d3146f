#include <algorithm>

#include "chaos/report/report.hpp"
#include "chaos/workload/plan.hpp"

namespace landfall::chaos {
namespace {

constexpr std::size_t rows = 12;

struct Period {
  std::uint64_t operations = 0;
  std::vector<std::int64_t> memory_kib;
  std::vector<std::int64_t> descriptors;
  std::vector<std::int64_t> latencies_us;
  std::int64_t most_memory_kib = 0;
};

std::int64_t percentile(std::vector<std::int64_t> values, std::size_t percent) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[values.size() * percent / 100];
}

}  // namespace

nlohmann::ordered_json trend(const History& history) {
  const Life& first = history.lives.front();
  const Micros start_us = history.start_us();
  const Micros period_us =
      (first.samples.empty() ? 0 : first.samples.back().at_us - start_us) / Micros{rows} + 1;
  std::vector<Period> periods(rows);
  const auto period_at = [&](Micros time_us) -> Period& {
    return periods[std::clamp<Micros>((time_us - start_us) / period_us, 0, rows - 1)];
  };
  for (const Life& life : history.lives) {
    for (const Operation& operation : life.operations) {
      Period& period = period_at(operation.posted_us);
      ++period.operations;
      // A notice finds a subscription waiting, so its send times the library alone.
      if (&life == &first && operation.kind == Call::send && operation.tag == plan_tag &&
          operation.ok()) {
        period.latencies_us.push_back(operation.ready_us - operation.posted_us);
      }
    }
    for (const Sample& sample : life.samples) {
      Period& period = period_at(sample.at_us);
      period.most_memory_kib = std::max(period.most_memory_kib, sample.memory_bytes / 1024);
      if (&life != &first) continue;
      period.memory_kib.push_back(sample.memory_bytes / 1024);
      period.descriptors.push_back(sample.descriptors);
    }
  }
  nlohmann::ordered_json table;
  for (Micros end_us = period_us; const Period& period : periods) {
    table.push_back({{"until_seconds", end_us / second},
                     {"operations", period.operations},
                     {"memory_kib", percentile(period.memory_kib, 50)},
                     {"descriptors", percentile(period.descriptors, 50)},
                     {"send_p50_us", percentile(period.latencies_us, 50)},
                     {"send_p99_us", percentile(period.latencies_us, 99)},
                     {"most_memory_kib", period.most_memory_kib}});
    end_us += period_us;
  }
  return table;
}

}  // namespace landfall::chaos
