#include "os/thread.hpp"

#include <link.h>

#include <algorithm>
#include <exception>
#include <memory>
#include <span>
#include <system_error>

namespace landfall::os {
namespace {

/// A mover may keep a whole chunk on its stack.
constexpr std::size_t least_stack_bytes = 2 << 20;

std::size_t count_thread_local_bytes() {
  std::size_t bytes = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* sum) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type == PT_TLS)
            *static_cast<std::size_t*>(sum) += segment.p_memsz + segment.p_align;
        }
        return 0;
      },
      &bytes);
  return bytes;
}

void* run(void* argument) {
  const std::unique_ptr<Function<void()>> body(static_cast<Function<void()>*>(argument));
  (*body)();
  return nullptr;
}

}  // namespace

Thread::Thread(Function<void()> body) {
  // Counted once, since that takes a lock of the loader's. Later libraries keep theirs elsewhere.
  static const std::size_t thread_local_bytes = count_thread_local_bytes();
  auto owned = std::make_unique<Function<void()>>(std::move(body));
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  std::size_t usual_bytes = 0;
  pthread_attr_getstacksize(&attributes, &usual_bytes);
  pthread_attr_setstacksize(&attributes,
                            std::max(usual_bytes, least_stack_bytes) + thread_local_bytes);
  pthread_t handle{};
  const int error = pthread_create(&handle, &attributes, run, owned.get());
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category());
  std::ignore = owned.release();
  handle_ = handle;
}

Thread::~Thread() {
  if (joinable()) std::terminate();
}

void Thread::join() {
  if (handle_) pthread_join(*handle_, nullptr);
  handle_.reset();
}

void Thread::detach() {
  if (handle_) pthread_detach(*handle_);
  handle_.reset();
}

}  // namespace landfall::os
