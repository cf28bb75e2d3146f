#include "tests/cluster/resources.hpp"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>

#include "tests/support/inbox.hpp"

namespace landfall::test {
namespace {

/// Reads a line such as "VmRSS: 12 kB".
std::size_t bytes_in(const char* file, std::string_view field) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(field)) return std::stoull(line.substr(field.size())) << 10;
  }
  throw std::runtime_error(std::string(file) + " has no " + std::string(field));
}

}  // namespace

bool machine_has(int cores, std::size_t memory_gib) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  return CPU_COUNT(&allowed) >= cores &&
         bytes_in("/proc/meminfo", "MemAvailable:") >> 30 >= memory_gib * (sanitized ? 10 : 1);
}

std::size_t resident_bytes() { return bytes_in("/proc/self/status", "VmRSS:"); }

std::size_t peak_resident_bytes() { return bytes_in("/proc/self/status", "VmHWM:"); }

std::size_t heap_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

std::size_t open_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                               [](const auto& entry) {
                                 std::error_code just_closed;
                                 return entry.is_socket(just_closed);
                               });
}

testing::AssertionResult has_few_sockets_soon() {
  for (const auto deadline = std::chrono::steady_clock::now() + patience;
       open_sockets() > few_sockets;) {
    if (std::chrono::steady_clock::now() > deadline) {
      return testing::AssertionFailure() << open_sockets() << " sockets stay open";
    }
    std::this_thread::sleep_for(std::chrono::seconds(1));  // Counting is costly on 1,000 ranks.
  }
  return testing::AssertionSuccess();
}

void limit_descriptors(Options& options, std::uint32_t count) {
  if (!may_run_out_of_descriptors) {
    options.max_sockets = count * 3 / 4;
    return;
  }
  const rlimit limit{count, count};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

double cores_used_during(std::chrono::milliseconds period) {
  const std::clock_t before = std::clock();
  std::this_thread::sleep_for(period);
  const std::chrono::duration<double> used(static_cast<double>(std::clock() - before) /
                                           CLOCKS_PER_SEC);
  return used / period;
}

LazyMemory::LazyMemory(std::size_t size) {
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  bytes_ = {static_cast<std::byte*>(memory), size};
}

LazyMemory::~LazyMemory() { munmap(bytes_.data(), bytes_.size()); }

void LazyMemory::release(std::span<std::byte> part) {
  madvise(part.data(), part.size(), MADV_DONTNEED);
}

}  // namespace landfall::test
