#include "chaos/workload/sampling.hpp"

#include <malloc.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace landfall::chaos {
namespace {

std::int64_t entries_in(const std::filesystem::path& folder) {
  std::int64_t count = 0;
  std::error_code gone;
  for (std::filesystem::directory_iterator next(folder, gone), end; next != end;
       next.increment(gone))
    ++count;
  return count;
}

}  // namespace

Footprint footprint_of(pid_t process) {
  const std::filesystem::path folder =
      process == ::getpid() ? "/proc/self" : "/proc/" + std::to_string(process);
  std::int64_t mapped_pages = 0;
  std::int64_t resident_pages = 0;
  std::int64_t shared_pages = 0;
  std::ifstream(folder / "statm") >> mapped_pages >> resident_pages >> shared_pages;
  return {(resident_pages - shared_pages) * ::getpagesize(), entries_in(folder / "fd"),
          entries_in(folder / "task")};
}

// NOLINTNEXTLINE(concurrency-mt-unsafe): called before any thread starts
void return_freed_memory_promptly() { ::mallopt(M_MMAP_THRESHOLD, 1 << 20); }

Sample sample_resources(const Snapshot& snapshot, std::uint64_t allowed_bytes) {
  ::malloc_trim(0);
  const Footprint footprint = footprint_of(::getpid());
  Sample sample{.memory_bytes = footprint.memory_bytes,
                .allowed_bytes = static_cast<std::int64_t>(allowed_bytes),
                .early_peak_bytes = snapshot.early_bytes_peak,
                .early_budget_bytes = snapshot.early_budget_bytes};
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  sample.memory_bytes = 0;  // Most of it is the sanitizer's.
#endif
  sample.descriptors = footprint.descriptors;
  for (const PeerSnapshot& peer : snapshot.peers) {
    sample.corrupt_frames += peer.counters.corrupt_frames;
    sample.refusals += peer.counters.refusals;
  }
  return sample;
}

}  // namespace landfall::chaos
