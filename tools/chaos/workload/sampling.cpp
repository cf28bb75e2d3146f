#include "chaos/workload/sampling.hpp"

#include <malloc.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace landfall::chaos {
namespace {

std::int64_t library_memory_bytes() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return 0;  // Most of it would be the sanitizer's.
#else
  ::malloc_trim(0);
  std::int64_t mapped_pages = 0;
  std::int64_t resident_pages = 0;
  std::int64_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages >> shared_pages;
  return (resident_pages - shared_pages) * ::getpagesize();
#endif
}

}  // namespace

// NOLINTNEXTLINE(concurrency-mt-unsafe): called before any thread starts
void return_freed_memory_promptly() { ::mallopt(M_MMAP_THRESHOLD, 1 << 20); }

Sample sample_resources(const Snapshot& snapshot, std::uint64_t allowed_bytes) {
  Sample sample{.memory_bytes = library_memory_bytes(),
                .allowed_bytes = static_cast<std::int64_t>(allowed_bytes),
                .early_peak_bytes = snapshot.early_bytes_peak,
                .early_budget_bytes = snapshot.early_budget_bytes};
  sample.descriptors = std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  for (const PeerSnapshot& peer : snapshot.peers) {
    sample.corrupt_frames += peer.counters.corrupt_frames;
    sample.refusals += peer.counters.refusals;
  }
  return sample;
}

}  // namespace landfall::chaos
