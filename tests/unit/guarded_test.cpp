#include "memory/guarded.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cfenv>
#include <csignal>
#include <thread>

#include "memory/pages.hpp"
#include "protocol/base/connection.hpp"

namespace landfall::memory {
namespace {

using testing::ExitedWithCode;

class PageTouch : public testing::Test {
 protected:
  static constexpr std::size_t pages = 600;

  PageTouch() {
    catch_faults();
    std::ranges::fill(memory, std::byte{7});
  }
  ~PageTouch() override { munmap(memory.data(), memory.size()); }

  [[nodiscard]] bool allows(Access access, std::size_t offset, std::size_t bytes) const {
    const iovec part = protocol::iovec_of(memory.subspan(offset, bytes));
    return touch_pages({&part, 1}, access);
  }

  const std::size_t page_bytes = sysconf(_SC_PAGESIZE);
  const std::span<std::byte> memory{
      static_cast<std::byte*>(mmap(nullptr, pages* page_bytes, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
      pages* page_bytes};
};

TEST_F(PageTouch, FindsOneBadPageAnywhereAndLooksNoFurtherThanItShould) {
  for (const std::size_t page : {1, 255, 256, 257, 599}) {
    const std::size_t start = page * page_bytes;
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_READ), 0);
    EXPECT_TRUE(allows(Access::read, 0, memory.size()));
    EXPECT_FALSE(allows(Access::write, 0, memory.size()));
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_NONE), 0);
    EXPECT_TRUE(allows(Access::write, 1, start - 1));
    EXPECT_FALSE(allows(Access::read, 1, start));
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_READ | PROT_WRITE), 0);
  }
}

TEST_F(PageTouch, ChangesNothingOutsideWhatItMayWrite) {
  EXPECT_TRUE(allows(Access::read, 0, memory.size()));
  EXPECT_TRUE(allows(Access::write, 5, page_bytes));
  std::ranges::fill(memory.subspan(5, page_bytes), std::byte{7});
  EXPECT_EQ(std::ranges::count(memory, std::byte{7}), std::ssize(memory));
}

TEST_F(PageTouch, PopulatesOnlyThePartAndKeepsItsBytes) {
  const auto part = memory.first(100 * page_bytes);
  const iovec fresh = protocol::iovec_of(part.subspan(page_bytes));
  const iovec last = protocol::iovec_of(memory.last(1));
  ASSERT_EQ(madvise(memory.data(), memory.size(), MADV_NOHUGEPAGE), 0);
  ASSERT_EQ(madvise(fresh.iov_base, memory.size() - page_bytes, MADV_DONTNEED), 0);
  populate(part);
  EXPECT_TRUE(is_resident({&fresh, 1}));
  EXPECT_FALSE(is_resident({&last, 1}));
  EXPECT_EQ(std::ranges::count(part, std::byte{7}), page_bytes);
}

std::span<std::byte> constant() {
  return {reinterpret_cast<std::byte*>(const_cast<char*>("text")), 4};
}
bool finds_a_bad_page() { return !write_guarded(constant(), std::array<std::byte, 4>{}); }
void crash() { *static_cast<volatile std::byte*>(constant().data()) = std::byte{}; }

sigset_t mask_of_this_thread() {
  sigset_t mask{};
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  return mask;
}

TEST(GuardedCopy, MovesTheBytesOrSaysThatTheyAreBad) {
  catch_faults();
  std::array<std::byte, 4> own{};
  std::array<std::byte, 4> theirs{};
  EXPECT_TRUE(read_guarded(constant(), own));
  EXPECT_TRUE(write_guarded(theirs, own));
  EXPECT_TRUE(std::ranges::equal(theirs, constant()));
  EXPECT_TRUE(finds_a_bad_page());
  for (const std::uintptr_t wild : {std::uintptr_t{8}, std::uintptr_t{0xDEAD} << 48})
    EXPECT_FALSE(touch_pages({{{reinterpret_cast<void*>(wild), 4}}}, Access::read)) << wild;
}

TEST(GuardedCopy, LeavesTheThreadAsItFoundItEvenIfThatBlocksFaults) {
  catch_faults();
  for (const int how : {SIG_BLOCK, SIG_UNBLOCK}) {
    std::jthread([how] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(how, &all, nullptr);
      std::fesetround(FE_UPWARD);
      for (int round = 0; round < 3; ++round) {
        EXPECT_TRUE(finds_a_bad_page());
        const sigset_t mask = mask_of_this_thread();
        EXPECT_EQ(sigismember(&mask, SIGSEGV), how == SIG_BLOCK);
        EXPECT_EQ(std::fegetround(), FE_UPWARD);
      }
    }).join();
  }
}

class FaultHandlerDeathTest : public testing::Test {
 protected:
  FaultHandlerDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static void handle(void (*handler)(int, siginfo_t*, void*), int flags = 0) {
    struct sigaction action {};
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO | flags;
    sigaddset(&action.sa_mask, SIGUSR1);
    sigaction(SIGSEGV, &action, &replaced);
  }

  /// With 42, if it is called as the kernel would for `crash`.
  static void exit_from_handler(int /*signal*/, siginfo_t* info, void* /*context*/) {
    const sigset_t mask = mask_of_this_thread();
    std::_Exit(
        info->si_addr == constant().data() && sigismember(&mask, SIGUSR1) == 1 && is_due ? 42 : 1);
  }

  static inline struct sigaction replaced {};
  static inline std::atomic<bool> is_due = false;
};

TEST_F(FaultHandlerDeathTest, OtherFaultsAndSentSignalsStillKill) {
  const auto run = [](int signal, void (*cause)()) {
    std::signal(signal, SIG_DFL);
    catch_faults();
    cause();
  };
  EXPECT_EXIT(run(SIGSEGV, crash), testing::KilledBySignal(SIGSEGV), "");
  EXPECT_EXIT(run(SIGBUS, [] { std::raise(SIGBUS); }), testing::KilledBySignal(SIGBUS), "");
}

TEST_F(FaultHandlerDeathTest, AnEarlierHandlerGetsAFaultBesideTheGuardedMemory) {
  const auto run = [] {
    handle(exit_from_handler);
    catch_faults();
    is_due = finds_a_bad_page();
    std::array<std::byte, 4> buffer{};
    std::ignore = guarded([&](Guard& guard) {
      guard.cover(buffer);
      crash();
    });
  };
  EXPECT_EXIT(run(), ExitedWithCode(42), "");
}

TEST_F(FaultHandlerDeathTest, AnEarlierHandlerForOneUseIsUsedOnce) {
  const auto run = [] {
    handle(
        [](int, siginfo_t*, void*) {
          if (is_due.exchange(true)) std::_Exit(1);
        },
        SA_RESETHAND);
    catch_faults();
    crash();
  };
  EXPECT_EXIT(run(), testing::KilledBySignal(SIGSEGV), "");
}

TEST_F(FaultHandlerDeathTest, ALaterHandlerThatPassesSignalsOnChangesNothing) {
  const auto run = [] {
    handle(exit_from_handler);
    catch_faults();
    handle([](int signal, siginfo_t* info, void* context) {
      replaced.sa_sigaction(signal, info, context);
    });
    catch_faults();
    is_due = finds_a_bad_page() && finds_a_bad_page();
    crash();
  };
  EXPECT_EXIT(run(), ExitedWithCode(42), "");
}

TEST_F(FaultHandlerDeathTest, ALaterHandlerThatPassesSignalsOnFirstSeesOnlyItsOwnFaults) {
  const auto run = [] {
    std::signal(SIGSEGV, SIG_DFL);
    catch_faults();
    handle([](int signal, siginfo_t* info, void* context) {
      replaced.sa_sigaction(signal, info, context);
      if (mprotect(info->si_addr, 1, PROT_WRITE) != 0) std::_Exit(1);
    });
    std::fesetround(FE_UPWARD);
    *static_cast<volatile char*>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) =
        1;
    std::_Exit(finds_a_bad_page() && finds_a_bad_page() && std::fegetround() == FE_UPWARD ? 42 : 2);
  };
  EXPECT_EXIT(run(), ExitedWithCode(42), "");
}

TEST_F(FaultHandlerDeathTest, ALaterHandlerThatOnlyPassesSignalsOnStillEndsInACrash) {
  const auto run = [] {
    std::signal(SIGSEGV, SIG_DFL);
    catch_faults();
    handle([](int signal, siginfo_t* info, void* context) {
      replaced.sa_sigaction(signal, info, context);
    });
    crash();
  };
  EXPECT_EXIT(run(), testing::KilledBySignal(SIGSEGV), "");
}

TEST_F(FaultHandlerDeathTest, OneThatIsPutBackOrResetGuardsAgain) {
  const auto run = [] {
    std::signal(SIGSEGV, SIG_DFL);
    catch_faults();
    std::signal(SIGSEGV, std::signal(SIGSEGV, SIG_IGN));
    if (finds_a_bad_page()) std::fputs("put back, ", stderr);
    std::signal(SIGSEGV, SIG_DFL);
    usleep(20);  // For that long, the thread trusts its last look.
    if (finds_a_bad_page()) std::fputs("reset", stderr);
    std::signal(SIGSEGV, std::signal(SIGSEGV, SIG_IGN));
    crash();
  };
  EXPECT_EXIT(run(), testing::KilledBySignal(SIGSEGV), "put back, reset");
}

TEST_F(FaultHandlerDeathTest, ALaterHandlerThatKeepsSignalsSeesAnOrdinaryCrash) {
  const auto run = [] {
    catch_faults();
    handle(exit_from_handler);
    is_due = true;
    finds_a_bad_page();
  };
  EXPECT_EXIT(run(), ExitedWithCode(42), "");
}

}  // namespace
}  // namespace landfall::memory
