// The ranks of this folder's scripts. The first argument names one of the functions at the end.
// After `join`, each leaves its process id in the file `joined.RANK`.
#include <unistd.h>

#include <climits>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <landfall/landfall.hpp>
#include <latch>
#include <map>
#include <thread>
#include <utility>

using namespace landfall;
using namespace std::chrono_literals;
using std::this_thread::sleep_for;

namespace {

long number(const char* name, long otherwise = 0) {
  const char* text = std::getenv(name);
  return text != nullptr && *text != '\0' ? std::atol(text) : otherwise;
}

std::string text(const char* name) { return std::getenv(name) != nullptr ? std::getenv(name) : ""; }

void mark(const std::string& name, Rank rank) {
  std::ofstream(name + '.' + std::to_string(rank)) << getpid() << '\n';
}

View next_view(const Node& node) {
  const auto next = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
  if (next.error) throw Exception(next.error.code, next.error.message);
  return next.view;
}

void barrier(Collectives& all) {
  block_on_success([&](auto then) { all.barrier(std::move(then)); });
}

void commit(const View& view, std::uint64_t step) {
  const std::string note(number("NOTE_BYTES"), 'x');
  block_on_success([&](auto then) { view.commit({step, note}, std::move(then)); });
}

// Unless PATIENT is set, `no_keeper` ends the program.
void in_views(const Node& node, const auto& work) {
  if (number("PATIENT") != 0) return run_in_views(node, [&](const View& view) { work(view); });
  for (;;) {
    const View view = next_view(node);
    try {
      return work(view);
    } catch (const Exception& failure) {
      if (!calls_for_next_view(failure.code())) throw;
    }
  }
}

int hello(const Node& node) {
  barrier(node.collectives());
  std::printf("hello from %u\n", node.rank());
  return 0;
}

// All meet, and then each writes `part.RANK`. Rank FAILS fails instead, DELAY_MS later, with the
// status 3 or by SIGNAL. KIND is `plain`, `view`, or `final` for a final commit before the parts.
int parts(const Node& node) {
  if (text("KIND") == "plain") {
    barrier(node.collectives());
  } else {
    in_views(node, [](const View& view) {
      barrier(view.collectives());
      if (text("KIND") == "final") commit(view, final_commit);
    });
  }
  if (number("CLOSES") != 0) node.close();
  if (node.rank() == number("FAILS", -1)) {
    sleep_for(number("DELAY_MS") * 1ms);
    std::fprintf(stderr, "cannot write my part\n");
    if (number("SIGNAL") != 0) std::raise(number("SIGNAL"));
    return 3;
  }
  sleep_for(number("OTHERS_MS") * 1ms);
  mark("part", node.rank());
  return 0;
}

// Each prints and flushes LINES lines. Then rank 1 aborts, or if EXITS is set, exits with 3.
int talk(const Node& node) {
  for (long line = 0; line < number("LINES"); ++line) std::printf("line %06ld %080d\n", line, 0);
  std::fflush(stdout);
  mark("flushed", node.rank());
  barrier(node.collectives());
  sleep_for(300ms);
  if (number("EXITS") != 0) return node.rank() == 1 ? 3 : 0;
  if (node.rank() == 1) node.abort(3, "the mesh has no cells");
  sleep_for(30s);
  return 0;
}

// STEPS steps of 50 ms in views, with a commit after each. Rank 1 marks a notice from view
// WATCHES_FROM on. Once any rank has asked for one, the whole job counts as heeding them. If
// OBLIGES is set, a rank exits with 0 once it has had SIGTERM.
int commits(const Node& node) {
  static std::atomic<bool> is_told_to_end = false;
  if (number("OBLIGES") != 0) std::signal(SIGTERM, [](int) { is_told_to_end = true; });
  in_views(node, [&](const View& view) {
    std::printf("view %lu of %zu\n", view.number(), view.members().size());
    std::fflush(stdout);
    for (long step = view.committed() ? view.committed()->number : 0; step < number("STEPS");) {
      sleep_for(50ms);
      if (is_told_to_end) std::exit(0);
      barrier(view.collectives());
      commit(view, ++step);
      const bool watches = std::cmp_greater_equal(view.number(), number("WATCHES_FROM", LONG_MAX));
      if (node.rank() == 1 && watches && view.notice()) mark("notice", node.rank());
    }
  });
  mark("part", node.rank());
  return 0;
}

// STEPS steps. In each, a rank sleeps (or if SPINS is set, computes) for STEP_MS, and then trades
// 256 KiB with its two neighbours. Rank SLOW takes FACTOR times as long. After an error, rank R
// exits R times STAGGER_MS later.
int steps(const Node& node) {
  const Rank size = node.size();
  std::vector<char> out(number("BYTES", 256 << 10)), in[2]{out, out};
  const auto time =
      number("STEP_MS", 50) * 1ms * (node.rank() == number("SLOW", -1) ? number("FACTOR", 2) : 1);
  for (long step = 0; step < number("STEPS"); ++step) {
    const auto used = [] {
      timespec now{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
      return now.tv_sec * 1s + now.tv_nsec * 1ns;
    };
    if (number("SPINS") == 0) sleep_for(time);
    for (const auto end = used() + time; number("SPINS") != 0 && used() < end;) continue;
    std::latch done(4);
    std::atomic<bool> has_failed = false;
    const auto finish = [&](const Completion& result) {
      if (!result.ok()) std::fprintf(stderr, "%s\n", result.error.message.c_str());
      if (!result.ok()) has_failed = true;
      done.count_down();
    };
    for (const Tag side : {0, 1}) {
      node.receive((node.rank() + (side == 0 ? size - 1 : 1)) % size, side, in[side], finish);
      node.send((node.rank() + (side == 0 ? 1 : size - 1)) % size, side, out, finish);
    }
    done.wait();
    if (has_failed) {
      sleep_for(node.rank() * number("STAGGER_MS") * 1ms);
      return 1;
    }
    if (step == 0) std::printf("step 0 is done\n");
    std::fflush(stdout);
    if (number("BARRIER") != 0) barrier(node.collectives());
  }
  return 0;
}

// A token goes round STEPS times, and each rank works on it for STEP_MS.
int turns(const Node& node) {
  const Rank self = node.rank(), size = node.size();
  char token[8]{};
  for (long step = 0; step < number("STEPS"); ++step) {
    if (step > 0 || self > 0)
      block_on_success(
          [&](auto then) { node.receive((self + size - 1) % size, 1, token, std::move(then)); });
    sleep_for(number("STEP_MS") * 1ms);
    block_on_success([&](auto then) { node.send((self + 1) % size, 1, token, std::move(then)); });
  }
  return 0;
}

// Rank 2 hangs in its first view. The others wait for it in `next_view`, or with BARRIER in a
// barrier.
int straggler(const Node& node) {
  const View view = next_view(node);
  sleep_for(node.rank() == 2 ? 100s : 1s);
  mark("waiting", node.rank());
  if (number("BARRIER") != 0) barrier(view.collectives());
  next_view(node);
  return 0;
}

// Each waits for a message with the label LABEL that never comes, for SECONDS_TO_WAIT.
// With GREETS, they first pass barriers for 3 s.
int wait(const Node& node) {
  for (int i = 0; number("GREETS") != 0 && i < 30; ++i, sleep_for(100ms))
    barrier(node.collectives());
  static char inbox[8];
  static const std::string label = text("LABEL");
  node.receive((node.rank() + 1) % node.size(), 41, inbox, [](auto) {}, {.label = label.c_str()});
  sleep_for(number("SECONDS_TO_WAIT", 60) * 1s);
  return 0;
}

// Rank 0 posts RECORDS records of 4 KiB. Rank 1 takes one every TAKE_MS, or none if that is not
// set.
int flood(const Node& node) {
  static char record[4096];
  for (int i = 0; node.rank() == 0 && i < number("RECORDS", 2000); ++i)
    node.send(1, 5, record, [](auto) {});
  const auto end = std::chrono::steady_clock::now() + number("SECONDS_TO_WAIT", 60) * 1s;
  while (std::chrono::steady_clock::now() < end) {
    sleep_for(number("TAKE_MS", 100) * 1ms);
    if (node.rank() == 1 && number("TAKE_MS") != 0)
      block_on_success([&](auto then) { node.receive(0, 5, record, std::move(then)); });
  }
  return 0;
}

}  // namespace

int main(int, char** words) try {
  const std::map<std::string, int (*)(const Node&)> modes{
      {"hello", hello},         {"parts", parts}, {"talk", talk},
      {"commits", commits},     {"steps", steps}, {"turns", turns},
      {"straggler", straggler}, {"wait", wait},   {"flood", flood}};
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  mark("joined", node.rank());
  return modes.at(words[1])(node);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "program: %s\n", failure.what());
  return 1;
}
