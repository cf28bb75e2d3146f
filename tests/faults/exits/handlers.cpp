// A program's own handlers for SIGSEGV and SIGBUS. Two ranks; rank 1 has the handlers.
#include <csignal>

#include "common.hpp"

struct sigaction earlier;
char* lazy_page;

/// As threading.md asks, it first calls the previous handler. Then it maps its own page on demand.
void fill_on_demand(int signal, siginfo_t* info, void* context) {
  if (earlier.sa_flags & SA_SIGINFO) earlier.sa_sigaction(signal, info, context);
  if (info->si_addr == lazy_page) mprotect(lazy_page, 4096, PROT_READ | PROT_WRITE);
}

void install() {
  struct sigaction own {};
  own.sa_sigaction = fill_on_demand;
  own.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &own, &earlier);
}

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  const Options options = Options::from_environment();
  const bool has_handlers = options.rank == 1;
  lazy_page =
      static_cast<char*>(mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  void* const read_only = mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (has_handlers && mode == "chain" && is_control()) install();
  if (has_handlers && mode == "before" && !is_control()) install();
  ThreadPool pool;
  Node node = Node::join(options, pool);
  meet(node);
  say("joined=%d", 1);
  if (has_handlers && mode == "chain") {
    if (!is_control()) install();
    *static_cast<volatile char*>(lazy_page) = 1;
    say("own_fault=%s", "handled");
  }
  if (has_handlers && mode == "before" && !is_control()) sigaction(SIGSEGV, &earlier, nullptr);
  if (has_handlers && mode == "signal" && !is_control()) {
    // A library guards a probe of its own, in ISO C's way, and puts back what was there.
    const auto old = std::signal(SIGSEGV, [](int) { _exit(3); });
    std::signal(SIGSEGV, old);
  }
  if (has_handlers && mode == "default" && !is_control()) {
    std::thread([] {
      for (;;) std::signal(SIGSEGV, SIG_DFL);
    }).detach();
  }
  meet(node);
  static char record[4096];
  const Completion done = block_on([&](auto then) {
    has_handlers ? node.receive(0, 7, {read_only, 4096}, std::move(then))
                 : node.send(1, 7, record, std::move(then));
  });
  say(has_handlers ? "receive=%s" : "send=%s", code_of(done));
  block_on([&](auto then) { node.barrier(std::move(then)); });
}
