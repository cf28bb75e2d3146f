#include "node/exit_check.hpp"

#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <future>
#include <vector>

#include "node/abort.hpp"
#include "node/core.hpp"

namespace landfall::detail {
namespace {

using protocol::Engine;
using protocol::Operation;

constexpr std::chrono::seconds longest_wait_for_the_engine{10};

struct Cores {
  const pid_t process = getpid();  ///< A forked child has the list, but none of the threads.
  std::mutex mutex;
  std::vector<std::weak_ptr<Core>> all;
  std::array<char, 2> exit_status{};  ///< One byte, and the null that its stream adds.
};

std::atomic<Cores*> cores = nullptr;  ///< It must outlast every static object.
std::atomic<pid_t> process_that_must_fail = 0;

/// A handler of `on_exit` cannot be withdrawn, and this library may be unloaded before it runs. So
/// the handler is libc's own `fputc`, which writes the status to memory that is never freed.
void ask_for_exit_status(Cores& list) {
  FILE* const stream = fmemopen(list.exit_status.data(), list.exit_status.size(), "w");
  const auto handler = reinterpret_cast<void (*)(int, void*)>(reinterpret_cast<void (*)()>(fputc));
  if (stream == nullptr || setvbuf(stream, nullptr, _IONBF, 0) != 0 ||
      on_exit(handler, stream) != 0)
    throw std::bad_alloc();
}

bool is_exiting_with_an_error() {
  const Cores* const list = cores;
  return list != nullptr && list->exit_status.front() != 0;
}

bool is_send(const Operation& operation) { return operation.kind == Operation::Kind::send; }

/// The program's static objects are gone by now, and such a buffer may have been one of them.
bool needs_the_programs_buffer(const Operation& operation) {
  const bool has_left = operation.stage == Operation::Stage::decided ||
                        (operation.stage == Operation::Stage::written && operation.eager);
  return is_send(operation) && !has_left && !operation.storage && operation.size > 0;
}

/// Returns whether the node must close to learn what became of its sends.
bool begin_exit(Engine& engine) {
  engine.links().recall_used_lanes();
  protocol::Ledger& ledger = engine.ledger();
  ledger.stop_reporting();
  if (std::ranges::none_of(ledger.pending(), needs_the_programs_buffer))
    return std::ranges::any_of(ledger.pending(), is_send);
  ledger.give_up_sends();
  return false;
}

protocol::UnheardFailures::Tally settle(Core& core) {
  if (core.loop.is_own_thread()) {
    // This thread is inside a turn, so it cannot wait for a confirmation.
    core.loop.run_in_last_turn([](Engine& engine) {
      engine.ledger().stop_reporting();
      engine.sessions().begin_closing();
    });
    core.loop.run_in_last_turn([](Engine& engine) { engine.ledger().give_up_sends(); });
    return core.loop.unheard_failures().take();
  }
  std::packaged_task<bool(Engine&)> question(begin_exit);
  std::future<bool> must_close = question.get_future();
  core.command(std::move(question));
  if (must_close.wait_for(longest_wait_for_the_engine) != std::future_status::ready) {
    return {1, protocol::make_cause(ErrorCode::closed,
                                    "the node was blocked when the process exited, so any of its "
                                    "sends may be lost")};
  }
  if (must_close.get()) core.close();
  return core.loop.unheard_failures().take();
}

/// This runs after the program's exit handlers and static destructors, any of which may still drain
/// and close a node. A process that exits with an error of its own keeps that status.
[[gnu::destructor(101)]] void check_cores() {
  if (is_exiting_with_an_error()) return;
  if (process_that_must_fail == getpid()) exit_now(LANDFALL_EXIT_UNHEARD_FAILURE);
  Cores* const list = cores;
  if (list == nullptr || list->process != getpid()) return;
  const std::lock_guard lock(list->mutex);
  for (const std::weak_ptr<Core>& each : std::exchange(list->all, {})) {
    const auto core = each.lock();
    if (!core) continue;
    end_process_over(settle(*core), core->rank);
    core->views.stop();  // Otherwise the keeper would take this exit for a crash.
  }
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
  std::erase_if(list->all, [](const auto& each) { return each.expired(); });
  list->all.push_back(core);
}

void end_process_over(const protocol::UnheardFailures::Tally& failures, Rank rank) {
  if (failures.sends == 0) return;
  std::fprintf(stderr,
               "landfall[%u]: this process fails, since it never heard that %" PRIu64
               " of its sends did. The first: %s. Wait for a drain before the node ends, or take "
               "the error that close returns\n",
               rank, failures.sends, failures.first->text.c_str());
  if (is_exiting_with_an_error()) return;
  if (std::uncaught_exceptions() == 0) exit_now(LANDFALL_EXIT_UNHEARD_FAILURE);
  process_that_must_fail = getpid();
}

}  // namespace landfall::detail
