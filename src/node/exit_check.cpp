#include "node/exit_check.hpp"

#include <dlfcn.h>
#include <unistd.h>
#include <unwind.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <future>
#include <thread>
#include <vector>

#include "bootstrap/notes.hpp"
#include "node/abort.hpp"
#include "node/core.hpp"
#include "node/exit_turn.hpp"

namespace landfall::detail {
namespace {

using protocol::Engine;
using protocol::UnheardFailures;
using namespace std::chrono_literals;

constexpr auto longest_wait_for_the_engine = 10s;
/// Its peers are waiting to hear that it has gone.
constexpr auto longest_wait_of_a_failing_process = 1s;
/// For a worker to get to a failure's callback. It may be in a long task, or be the one that exits.
constexpr int longest_wait_for_callbacks_ms = 1000;

struct Listed {
  std::weak_ptr<Core> core;
  std::shared_ptr<UnheardFailures> unheard;  ///< Callbacks may be queued after the core is gone.
  Rank rank;
  bool was_open = false;  ///< When the process began to exit.
};

struct Cores {
  const pid_t process = getpid();  ///< A forked child has the list, but none of the threads.
  std::mutex mutex;
  std::vector<Listed> all;
  FILE* status_stream = nullptr;
  std::array<char, 2> exit_status{};  ///< One byte, and the null that its stream adds.
};

std::atomic<Cores*> cores = nullptr;  ///< It must outlast every static object.
std::atomic<pid_t> process_that_must_fail = 0;

/// A handler of `on_exit` cannot be withdrawn, and this library may be unloaded before it runs. So
/// the handler is libc's own `fputc`, which writes the status to memory that is never freed.
void ask_for_exit_status(Cores& list) {
  FILE* const stream = list.status_stream =
      fmemopen(list.exit_status.data(), list.exit_status.size(), "w");
  const auto handler = reinterpret_cast<void (*)(int, void*)>(reinterpret_cast<void (*)()>(fputc));
  if (stream == nullptr || setvbuf(stream, nullptr, _IONBF, 0) != 0 ||
      on_exit(handler, stream) != 0)
    throw std::bad_alloc();
}

/// A static node's destructor, or a handler from after the join, runs before any handler that the
/// library could register. So only the stack tells that it is part of an exit.
bool is_inside_exit() {
  struct Search {
    // Without position-independent code, a function's own address may be that of a stub.
    std::array<void*, 4> functions{reinterpret_cast<void*>(&::exit), dlsym(RTLD_NEXT, "exit"),
                                   reinterpret_cast<void*>(&::quick_exit),
                                   dlsym(RTLD_NEXT, "quick_exit")};
    bool is_found = false;
  } search;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* argument) {
        auto& [functions, is_found] = *static_cast<Search*>(argument);
        void* const function = reinterpret_cast<void*>(_Unwind_GetRegionStart(frame));
        is_found = function != nullptr && std::ranges::count(functions, function) > 0;
        return is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &search);
  return search.is_found;
}

/// False if the engine did not get to it in time.
bool run_on_engine(Core& core, void (*work)(Engine&), Clock::duration limit) {
  std::packaged_task<void(Engine&)> task(work);
  const std::future<void> done = task.get_future();
  core.command(std::move(task));
  // In slices, so that a pause of the whole process uses up only one.
  for (int slice = 0; slice < 10; ++slice) {
    if (done.wait_for(limit / 10) == std::future_status::ready) return true;
  }
  return false;
}

void stop(Engine& engine) { engine.sessions().begin_exit(/*closes=*/false); }

/// False if the node cannot go on to close.
bool begin_to_close(Core& core) {
  if (core.loop.is_shards_thread()) core.loop.abandon_shard();
  if (core.loop.is_own_thread() && !core.loop.is_shards_thread()) {
    // This thread is inside a turn, so no other can take one.
    core.loop.close_in_last_turn();
    core.loop.run_in_last_turn([](Engine& engine) { engine.sessions().begin_closing(); });
    core.loop.run_in_last_turn([](Engine& engine) {
      engine.ledger().give_up_transfers();
      engine.ledger().give_up_work();
    });
    return false;
  }
  const auto close = [](Engine& engine) { engine.sessions().begin_exit(/*closes=*/true); };
  if (!core.loop.is_shards_thread() && run_on_engine(core, close, longest_wait_for_the_engine))
    return true;
  core.loop.unheard_failures()->add(UnheardFailures::next_drain, 0, [] {
    return protocol::make_cause(
        ErrorCode::closed,
        "the node was blocked when the process exited, so any of its sends may be lost");
  });
  return false;
}

/// False if there are none.
bool print(const UnheardFailures::Tally& failures, Rank rank) {
  if (failures.count == 0) return false;
  std::fprintf(stderr,
               "landfall[%u]: this process fails, since it never heard that %" PRIu64
               " of its %s did. The first: %s. Wait for a drain before the node ends, or check "
               "the result of close\n",
               rank, failures.count, failures.kinds(), failures.first->text.c_str());
  return true;
}

bool print_untold(const Listed& node) {
  const auto [count, latest, receives] = node.unheard->untold(node.was_open);
  if (count == 0) return false;
  std::fprintf(stderr,
               "landfall[%u]: this process fails, since it exited before a callback or co_await "
               "took %" PRIu64 " of its failures. The latest: %s\n",
               node.rank, count, latest->text.c_str());
  return true;
}

void await_callbacks(const std::vector<Listed>& nodes) {
  const auto has_untold = [](const Listed& node) {
    return node.unheard->untold(node.was_open).count > 0;
  };
  for (int waited_ms = 0; waited_ms < longest_wait_for_callbacks_ms; ++waited_ms) {
    if (std::ranges::none_of(nodes, has_untold) && !are_others_reporting()) return;
    std::this_thread::sleep_for(1ms);
  }
}

std::vector<Listed> listed_nodes() {
  Cores* const list = cores;
  if (list == nullptr || list->process != getpid()) return {};
  const std::lock_guard lock(list->mutex);
  return list->all;
}

/// A process that exits with an error of its own keeps that status.
void end_nodes(std::uint8_t status) {
  std::vector<std::shared_ptr<Core>> living = living_cores();
  if (status != 0) {
    bootstrap::note_failure(status);
    for (const auto& core : living) {
      if (!core->loop.is_own_thread())
        run_on_engine(*core, stop, longest_wait_of_a_failing_process);
    }
    return;
  }
  std::vector<Listed> nodes = listed_nodes();
  for (Listed& node : nodes) {
    const std::shared_ptr<Core> core = node.core.lock();
    node.was_open = core && !core->is_closing();
  }
  // All stop before any leaves, or one's leaving would have another queue failures.
  std::vector<Core*> closing;
  for (const auto& core : living) {
    if (begin_to_close(*core)) closing.push_back(core.get());
  }
  for (Core* const core : closing) core->close();
  await_callbacks(nodes);
  for (Core* const core : closing)
    core->command([](Engine& engine) { engine.ledger().give_up_work(); });

  bool must_fail = process_that_must_fail == getpid();
  for (const Listed& node : nodes) {
    if (print(node.unheard->take(), node.rank) || print_untold(node)) must_fail = true;
  }
  if (must_fail) exit_now(LANDFALL_EXIT_UNHEARD_FAILURE);
  // Otherwise the keeper would take an exit from inside a turn for a crash.
  for (const auto& core : living) core->views.stop();
  bootstrap::leave_note(bootstrap::Note::succeeded);
}

bool has_joined() {
  const Cores* const list = cores;
  return list != nullptr && list->process == getpid();
}

/// This runs after the program's exit handlers and static destructors, any of which may still drain
/// and close a node, and before the fault handler is removed.
[[gnu::destructor(102)]] void handle_exit() {
  if (!has_joined()) return;
  // A handler from before `main`, as from a shared library's constructor, runs after this.
  const auto end_later = [](int status, void*) { end_nodes(static_cast<std::uint8_t>(status)); };
  if (std::ftell(cores.load()->status_stream) == 0 && is_inside_exit() &&
      on_exit(end_later, nullptr) == 0)
    return;
  end_nodes(static_cast<std::uint8_t>(cores.load()->exit_status.front()));
}

/// glibc passes the status to each handler.
void handle_quick_exit(void* /*unused*/, int status) {
  if (has_joined()) end_nodes(static_cast<std::uint8_t>(status));
}

/// The first handler to be registered runs last.
[[gnu::constructor(102)]] void watch_for_quick_exit() {
  std::at_quick_exit(reinterpret_cast<void (*)()>(handle_quick_exit));
}

}  // namespace

void check_at_exit(const std::shared_ptr<Core>& core) {
  Cores* list = cores;
  if (list == nullptr || list->process != getpid()) {
    auto fresh = std::make_unique<Cores>();
    if (cores.compare_exchange_strong(list, fresh.get())) {
      list = fresh.release();
      ask_for_exit_status(*list);
    }
  }
  const std::lock_guard lock(list->mutex);
  std::erase_if(list->all, [](const Listed& node) {
    if (node.unheard.use_count() > 1) return false;
    if (print(node.unheard->take(), node.rank)) process_that_must_fail = getpid();
    return true;
  });
  list->all.push_back({core, core->loop.unheard_failures(), core->rank});
}

std::vector<std::shared_ptr<Core>> living_cores() {
  std::vector<std::shared_ptr<Core>> living;
  for (const Listed& node : listed_nodes()) {
    if (auto core = node.core.lock()) living.push_back(std::move(core));
  }
  return living;
}

void end_process_over(const UnheardFailures::Tally& failures, Rank rank) {
  if (!print(failures, rank)) return;
  if (std::uncaught_exceptions() == 0 && !is_inside_exit()) exit_now(LANDFALL_EXIT_UNHEARD_FAILURE);
  process_that_must_fail = getpid();
}

}  // namespace landfall::detail
