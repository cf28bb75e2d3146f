#include "tests/support/marks.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <stdexcept>
#include <system_error>

namespace landfall::test {
namespace {

constexpr std::size_t slot_count = 4096;

}  // namespace

struct Marks::Slot {
  std::atomic<std::size_t> key;
  std::atomic<Clock::time_point> last_added;
  std::atomic<std::uint32_t> count;
};

Marks::Marks(const std::filesystem::path& file) {
  constexpr std::size_t bytes = slot_count * sizeof(Slot);
  const int fd = open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  void* const memory = ftruncate(fd, bytes) == 0
                           ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)
                           : MAP_FAILED;
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), file);
  close(fd);
  slots_ = static_cast<Slot*>(memory);
}

Marks::~Marks() { munmap(slots_, slot_count * sizeof(Slot)); }

Marks::Slot& Marks::slot(std::string_view name) const {
  const std::size_t key = std::hash<std::string_view>{}(name) | 1U;
  for (std::size_t probe = 0; probe < slot_count; ++probe) {
    Slot& slot = slots_[(key + probe) % slot_count];
    std::size_t found = 0;
    if (slot.key.compare_exchange_strong(found, key) || found == key) return slot;
  }
  throw std::length_error("a test uses too many marks");
}

// The futex bitset is chosen by the count awaited, so that 1,000 ranks at a barrier are not all
// woken 1,000 times.
void Marks::add(std::string_view name, std::uint32_t amount) {
  Slot& mark = slot(name);
  mark.last_added = Clock::now();
  const std::uint32_t count = mark.count += amount;
  const std::uint32_t bits = amount == 1 ? 1U << (count % 32) : FUTEX_BITSET_MATCH_ANY;
  syscall(SYS_futex, &mark.count, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, bits);
}

std::uint32_t Marks::count(std::string_view name) const { return slot(name).count; }

Clock::time_point Marks::last_added(std::string_view name) const { return slot(name).last_added; }

bool Marks::wait(std::string_view name, std::uint32_t count, Clock::time_point deadline) const {
  const auto until_ns = std::chrono::nanoseconds(deadline.time_since_epoch()).count();
  const timespec until{until_ns / std::nano::den, until_ns % std::nano::den};
  Slot& mark = slot(name);
  for (std::uint32_t seen = mark.count; seen < count; seen = mark.count) {
    if (Clock::now() >= deadline) return false;
    syscall(SYS_futex, &mark.count, FUTEX_WAIT_BITSET, seen, &until, nullptr, 1U << (count % 32));
  }
  return true;
}

}  // namespace landfall::test
