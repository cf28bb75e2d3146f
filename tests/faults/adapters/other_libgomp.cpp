// A model-made stand-in for a libgomp with another layout. It is preloaded, and $LAYOUT says how
// the event of an undeferred task differs:
//   numbers   It is a small number, and no address
//   shifted   It points three words before the task
//   copied    It leads to a copy of the group that has the count in its place, and junk before it
#include <dlfcn.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <string_view>
#include <utility>

namespace {

using Word = std::uintptr_t;
using Body = void (*)(void*);

/// An undeferred task that is running.
struct Task {
  Body body = nullptr;
  Word** real = nullptr;
  Word shown = 0;
  std::array<Word*, 8> copy{};
  std::array<Word, 8> group{0, 0, 8, 8, 8, 0, 8, 0};
};
thread_local Task* current = nullptr;

template <typename Entry>
Entry* real(Entry* /*own*/, const char* name) {
  return reinterpret_cast<Entry*>(dlsym(RTLD_NEXT, name));
}

void update_the_copy() {
  if (current == nullptr || current->real == nullptr) return;
  const Word* const group = current->real[5];
  current->copy[5] = group != nullptr ? current->group.data() : nullptr;
  if (group != nullptr) current->group[7] = group[7];
}

void run_with_another_event(void* data) {
  const std::string_view layout = std::getenv("LAYOUT");
  Word& event = *static_cast<Word*>(data);
  current->real = reinterpret_cast<Word**>(event);  // NOLINT(performance-no-int-to-ptr)
  if (layout == "numbers") event = 1;
  if (layout == "shifted") event -= 3 * sizeof(Word);
  if (layout == "copied") event = reinterpret_cast<Word>(current->copy.data());
  current->shown = event;
  current->body(data);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libgomp's
extern "C" void GOMP_task(Body body, void* data, void (*copy)(void*, void*), long size, long align,
                          bool is_deferred, unsigned flags, void** depend, int priority,
                          void* event) {
  constexpr unsigned detached = 1U << 13U;
  const bool is_changed = !is_deferred && (flags & detached) != 0;
  Task task{.body = body};
  Task* const outer = std::exchange(current, is_changed ? &task : current);
  real(GOMP_task, "GOMP_task")(is_changed ? run_with_another_event : body, data, copy, size, align,
                               is_deferred, flags, depend, priority, event);
  current = outer;
  update_the_copy();
}

extern "C" void GOMP_taskgroup_start() {
  real(GOMP_taskgroup_start, "GOMP_taskgroup_start")();
  update_the_copy();
}

extern "C" void GOMP_taskwait() {
  real(GOMP_taskwait, "GOMP_taskwait")();
  update_the_copy();
}
// NOLINTEND(readability-identifier-naming)

extern "C" void omp_fulfill_event(Word event) {
  if (current != nullptr && event == current->shown) event = reinterpret_cast<Word>(current->real);
  real(omp_fulfill_event, "omp_fulfill_event")(event);
}
