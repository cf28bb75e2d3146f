#include "chaos/workload/growth_watch.hpp"

#include <algorithm>
#include <bit>

#include "chaos/workload/payload.hpp"

namespace landfall::chaos {

GrowthWatch::GrowthWatch(const std::filesystem::path& path)
    : log_(path), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void GrowthWatch::watch(const Operation& receive, std::span<const std::byte> bytes) {
  if (receive.size <= surely_a_record_bytes) return;
  bytes = bytes.first(std::min<std::size_t>(bytes.size(), receive.size));
  const Buffer buffer{bytes, static_cast<Rank>(std::countr_zero(receive.peers)),
                      sample_written(bytes)};
  const std::scoped_lock lock(mutex_);
  buffers_[&receive] = buffer;
}

void GrowthWatch::forget(const Operation& receive) {
  if (receive.size <= surely_a_record_bytes) return;
  const std::scoped_lock lock(mutex_);
  buffers_.erase(&receive);
}

void GrowthWatch::run(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds period{250};
  std::unique_lock lock(mutex_);
  while (!stopped_.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) {
    for (auto& [receive, buffer] : buffers_) {
      const std::size_t written = sample_written(buffer.bytes);
      if (written <= buffer.written) continue;
      buffer.written = written;
      log_.append({.at_us = now_us(),
                   .source = buffer.source,
                   .size = static_cast<std::uint32_t>(buffer.bytes.size()),
                   .kind = Growth::Kind::seen});
    }
  }
}

}  // namespace landfall::chaos
