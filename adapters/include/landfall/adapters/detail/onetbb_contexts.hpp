// The oneTBB contexts in which callbacks run.
//
// A task group stays bound to the context in which it was first used, for as long as it lives. Each
// later cancel, of any context, reads that one and compares its address. oneTBB does not say when
// the last such group is gone, so an address that may have one stays readable and is never reused.
#pragma once

#include <oneapi/tbb/task_group.h>
#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <memory>
#include <new>

namespace landfall::onetbb::detail {

/// Hands out room for contexts. A block that is no longer used gives its memory back and then reads
/// as zeros, which oneTBB takes for contexts without a parent.
class ContextSpace {
 public:
  using Room = std::array<std::byte, sizeof(tbb::task_group_context)>;

  std::shared_ptr<Room> take() {
    if (block_ == nullptr || taken_ == rooms_in_a_block) {
      void* const memory = map(nullptr, PROT_READ | PROT_WRITE, 0);
      // oneTBB throws it, so that this compiles without exceptions.
      if (memory == MAP_FAILED) tbb::detail::throw_exception(tbb::detail::exception_id::bad_alloc);
      block_.reset(static_cast<Room*>(memory), [](Room* old) { map(old, PROT_READ, MAP_FIXED); });
      taken_ = 0;
    }
    return {block_, block_.get() + taken_++};
  }

 private:
  static constexpr std::size_t rooms_in_a_block = 8192;

  static void* map(void* at, int access, int flags) {
    return mmap(at, rooms_in_a_block * sizeof(Room), access, flags | MAP_PRIVATE | MAP_ANONYMOUS,
                -1, 0);
  }

  std::shared_ptr<Room> block_;
  std::size_t taken_ = 0;
};

/// One callback after another uses it, until one leaves a trace in it.
class CallbackContext {
 public:
  /// A context that is not cancelled, and that no task group is bound to.
  tbb::task_group_context& fresh(ContextSpace& space) {
    if (room_ != nullptr && *room_ == untouched_) return *context_;
    room_ = space.take();
    // It takes this thread's floating-point settings, since it is never bound to get them.
    context_ = ::new (room_->data()) tbb::task_group_context(tbb::task_group_context::isolated,
                                                             tbb::task_group_context::fp_settings);
    untouched_ = *room_;
    return *context_;
  }

 private:
  std::shared_ptr<ContextSpace::Room> room_;
  tbb::task_group_context* context_ = nullptr;
  ContextSpace::Room untouched_{};
};

}  // namespace landfall::onetbb::detail
