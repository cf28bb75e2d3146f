#include "memory/guarded.hpp"

#include <pthread.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <mutex>
#include <utility>

namespace landfall::memory {
namespace {

struct Attempt {
  Guard guard;
  sigjmp_buf landing;
};

struct ThreadState {
  enum class Mask : std::uint8_t { unknown, lets_faults_in, blocks_faults };

  std::atomic<Attempt*> attempt{nullptr};
  Mask mask = Mask::unknown;
  bool is_in_a_turn = false;
  bool trusts_handlers = false;
  std::chrono::steady_clock::time_point next_look_at_handlers{};
};

/// In a shared library, a thread's first use of this may allocate. So the handler, which runs on
/// threads that have never used it, goes by `state_key`.
thread_local ThreadState this_thread;

struct Fault {
  int signal;
  struct sigaction previous {};
  bool was_caught = false;
};

std::array<Fault, 2> faults{{{SIGSEGV}, {SIGBUS}}};
std::mutex installing;
pthread_key_t state_key;
std::atomic<bool> has_state_key{false};

[[noreturn]] void abandon_attempt() {
  // NOLINTNEXTLINE(cert-err52-cpp): no exception can leave `memcpy`.
  siglongjmp(this_thread.attempt.load(std::memory_order_relaxed)->landing, 1);
}

/// A jump out of the handler would leave the thread with a handler's signal mask, rounding mode and
/// protection keys. So the handler returns, which restores them, but to another place.
void resume_in_abandon_attempt(ucontext_t& context) {
  [[maybe_unused]] const auto place = reinterpret_cast<std::uintptr_t>(&abandon_attempt);
#if defined(__x86_64__)
  greg_t* const registers = context.uc_mcontext.gregs;
  registers[REG_RSP] = (registers[REG_RSP] & ~greg_t{15}) - 8;  // As after a call.
  registers[REG_RIP] = static_cast<greg_t>(place);
#elif defined(__aarch64__)
  context.uc_mcontext.pc = place;
#else
  pthread_sigmask(SIG_SETMASK, &context.uc_sigmask, nullptr);
  abandon_attempt();
#endif
}

/// The same from inside the program's handler, which must not go on to take the fault for a crash.
[[noreturn]] void jump_to_abandon_attempt(const ucontext_t& context) {
#if defined(__x86_64__)
  asm volatile("ldmxcsr %0; fldcw %1" ::"m"(context.uc_mcontext.fpregs->mxcsr),
               "m"(context.uc_mcontext.fpregs->cwd));
#endif
  pthread_sigmask(SIG_SETMASK, &context.uc_sigmask, nullptr);
  abandon_attempt();
}

/// Whether this thread has had the same fault, with the same registers, so often in a row that the
/// program's handler cannot be mending it. That handler counts on this one to end the process.
bool keeps_coming_back(const ucontext_t& context) {
  constexpr unsigned most_repeats = 1000;
  struct Last {
    std::atomic<std::size_t> registers;
    std::atomic<unsigned> repeats;
  };
  static constinit std::array<Last, 1024> by_thread{};
#if defined(__x86_64__)
  const auto& registers = context.uc_mcontext.gregs;
#elif defined(__aarch64__)
  const auto& registers = context.uc_mcontext.regs;
#else
  const auto& registers = context.uc_mcontext;
#endif
  const std::size_t hash =
      std::hash<std::string_view>()({reinterpret_cast<const char*>(&registers), sizeof registers});
  Last& last = by_thread[gettid() % by_thread.size()];
  if (last.registers.exchange(hash) != hash) last.repeats = 0;
  return ++last.repeats > most_repeats;
}

bool is_function(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

/// Does what the kernel would have done without this handler, which has the same mask and flags as
/// the previous one. If a later handler has called this one, that may yet mend the fault.
void pass_on(Fault& fault, siginfo_t* info, void* context, bool is_called) {
  const struct sigaction previous = fault.previous;
  if (is_function(previous)) {
    if ((previous.sa_flags & SA_RESETHAND) != 0) fault.previous.sa_handler = SIG_DFL;
    return (previous.sa_flags & SA_SIGINFO) != 0
               ? previous.sa_sigaction(fault.signal, info, context)
               : previous.sa_handler(fault.signal);
  }
  const bool is_fault =
      info->si_code > 0 && !(fault.signal == SIGBUS && info->si_code == BUS_MCEERR_AO);
  if (previous.sa_handler == SIG_IGN && !is_fault) return;
  if (is_called && is_fault && !keeps_coming_back(*static_cast<ucontext_t*>(context))) return;
  // It comes again as the handler returns, so a core dump shows the first place and cause.
  std::signal(fault.signal, SIG_DFL);
  if (syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), fault.signal, info) != 0)
    std::raise(fault.signal);
}

void handle_fault(int signal, siginfo_t* info, void* context) {
  struct sigaction installed {};
  sigaction(signal, nullptr, &installed);
  const bool is_called = installed.sa_sigaction != handle_fault;
  const auto* const state = static_cast<const ThreadState*>(pthread_getspecific(state_key));
  const Attempt* const attempt = state != nullptr ? state->attempt.load() : nullptr;
  siginfo_t unknown{};
  if (!is_called && (installed.sa_flags & SA_SIGINFO) == 0) {
    // `signal` has put this handler back, and so `info` is not filled in. A fault comes again.
    installed.sa_flags |= SA_SIGINFO | SA_ONSTACK;
    sigaction(signal, &installed, nullptr);
    if (attempt != nullptr) return;
    unknown.si_signo = signal;
    info = &unknown;
  }
  // A signal that was sent has no address, and nor has the fault of one that no page could have.
  if (attempt != nullptr && info->si_code > 0 &&
      (info->si_code == SI_KERNEL || attempt->guard.covers(info->si_addr))) {
    if (is_called) jump_to_abandon_attempt(*static_cast<ucontext_t*>(context));
    return resume_in_abandon_attempt(*static_cast<ucontext_t*>(context));
  }
  pass_on(*std::ranges::find(faults, signal, &Fault::signal), info, context,
          is_called && is_function(installed));
}

struct sigaction own_action_after(const struct sigaction& previous) {
  struct sigaction own = previous;
  own.sa_sigaction = handle_fault;
  // Go's runtime insists on SA_ONSTACK, and a stack overflow leaves no other stack.
  own.sa_flags = is_function(previous) ? (previous.sa_flags & ~SA_RESETHAND) | SA_SIGINFO
                                       : SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  return own;
}

/// If the program has set another since `seen`, that stays.
void replace_handler(int signal, const struct sigaction& seen, const struct sigaction& own) {
  struct sigaction replaced {};
  sigaction(signal, &own, &replaced);
  if (replaced.sa_handler != seen.sa_handler) sigaction(signal, &replaced, nullptr);
}

/// Landfall may be part of a library that the program unloads. At an exit, open nodes stop first.
[[gnu::destructor(101)]] void stop_catching_faults() {
  for (const Fault& fault : faults) {
    struct sigaction current {};
    sigaction(fault.signal, nullptr, &current);
    if (current.sa_sigaction == handle_fault) sigaction(fault.signal, &fault.previous, nullptr);
  }
}

bool attempt(ThreadState& state, absl::FunctionRef<void(Guard&)> work) {
  Attempt attempt;
  // NOLINTNEXTLINE(cert-err52-cpp)
  if (sigsetjmp(attempt.landing, 0) != 0) {
    state.attempt.store(nullptr, std::memory_order_relaxed);
    return false;
  }
  state.attempt.store(&attempt, std::memory_order_relaxed);
  work(attempt.guard);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  state.attempt.store(nullptr, std::memory_order_relaxed);
  return true;
}

/// The kernel kills a process whose thread faults with the signal blocked.
bool attempt_unblocked(ThreadState& state, absl::FunctionRef<void(Guard&)> work) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const Fault& fault : faults) sigaddset(&signals, fault.signal);
  sigset_t before;
  pthread_sigmask(SIG_UNBLOCK, &signals, &before);
  if (has_state_key) {
    pthread_setspecific(state_key, &state);
    const bool blocks = std::ranges::any_of(
        faults, [&](const Fault& fault) { return sigismember(&before, fault.signal) == 1; });
    state.mask = blocks ? ThreadState::Mask::blocks_faults : ThreadState::Mask::lets_faults_in;
  }
  const bool is_good = attempt(state, work);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return is_good;
}

/// A look takes as long as a whole post, so a burst of them shares one.
void look_at_handlers(ThreadState& state) {
  const auto now = std::chrono::steady_clock::now();
  if (now < state.next_look_at_handlers) return;
  state.next_look_at_handlers = now + std::chrono::microseconds(20);
  catch_faults_again();
}

}  // namespace

void catch_faults() {
  const std::lock_guard lock(installing);
  if (!has_state_key && pthread_key_create(&state_key, nullptr) != 0) return;
  has_state_key = true;
  for (Fault& fault : faults) {
    struct sigaction current {};
    sigaction(fault.signal, nullptr, &current);
    // A later handler may pass signals on to this one, which would pass them back for ever.
    if (std::exchange(fault.was_caught, true) && is_function(current)) continue;
    fault.previous = current;
    replace_handler(fault.signal, current, own_action_after(current));
  }
}

void catch_faults_again() {
  const auto is_unhandled = [](const Fault& fault) {
    struct sigaction current {};
    sigaction(fault.signal, nullptr, &current);
    return !is_function(current);
  };
  if (has_state_key && std::ranges::any_of(faults, is_unhandled)) catch_faults();
}

GuardedTurn::GuardedTurn() { this_thread.is_in_a_turn = true; }

GuardedTurn::~GuardedTurn() { this_thread.is_in_a_turn = this_thread.trusts_handlers = false; }

/// A vector instruction may name the start of the cache line that it was to read part of.
bool Guard::covers(const void* address) const {
  constexpr std::uintptr_t line_bytes = 64;
  const std::uintptr_t start = start_.load(std::memory_order_relaxed);
  return reinterpret_cast<std::uintptr_t>(address) - (start - start % line_bytes) <
         size_.load(std::memory_order_relaxed) + start % line_bytes;
}

/// Asking for the mask is a system call, so a thread that once let faults in is trusted to go on.
bool guarded(absl::FunctionRef<void(Guard&)> work) {
  ThreadState& state = this_thread;
  if (!std::exchange(state.trusts_handlers, state.is_in_a_turn)) look_at_handlers(state);
  return state.mask == ThreadState::Mask::lets_faults_in ? attempt(state, work)
                                                         : attempt_unblocked(state, work);
}

bool read_guarded(std::span<const std::byte> buffer, std::span<std::byte> own) {
  return guarded([&](Guard& guard) {
    guard.cover(buffer);
    std::copy_n(buffer.data(), buffer.size(), own.data());
  });
}

bool write_guarded(std::span<std::byte> buffer, std::span<const std::byte> own) {
  return guarded([&](Guard& guard) {
    guard.cover(buffer);
    std::copy_n(own.data(), buffer.size(), buffer.data());
  });
}

}  // namespace landfall::memory
