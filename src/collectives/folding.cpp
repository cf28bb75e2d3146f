#include "collectives/folding.hpp"

#include <fmt/format.h>

#include <bit>
#include <cfenv>

namespace landfall::collectives {

void Slots::make_room(std::size_t count, std::size_t slot_bytes, std::size_t element_bytes) {
  // No type is aligned more strictly than the largest power of two that divides its size.
  const std::size_t alignment = std::size_t{1} << std::countr_zero(element_bytes);
  const std::size_t size_bytes = count * slot_bytes;
  slot_bytes_ = slot_bytes;
  if (size_bytes == 0) return;
  if (std::size_t space = size_bytes + alignment - 1; space > capacity_) {
    storage_ = std::make_unique_for_overwrite<std::byte[]>(space);  // NOLINT(*-avoid-c-arrays)
    capacity_ = space;
    void* start = storage_.get();
    first_ = static_cast<std::byte*>(std::align(alignment, size_bytes, start, space));
  }
}

Folding::Folding(Setting setting, Request request)
    : Operation(std::move(setting)), request_(std::move(request)) {
  result_.size = request_.values.size();
}

void Folding::handle_failure(const Completion& done) {
  if (done.error.code != ErrorCode::too_large) return Operation::handle_failure(done);
  fail(ErrorCode::invalid_argument, done.peer,
       fmt::format("rank {} passed {} bytes and rank {} passed another size{}", channel().rank(),
                   signature_.size_bytes, done.peer,
                   request_.has_blocks() ? " or other counts" : ""));
}

bool Folding::agrees_with(Rank peer, const Signature& theirs) {
  if (signature_.agrees_with(theirs)) return true;
  fail(ErrorCode::invalid_argument, peer, signature_.difference(channel().rank(), peer, theirs));
  return false;
}

void Folding::combine_then(std::function<bool()> work, Function<void()> next) {
  to_combine_.emplace_back(std::move(work), std::move(next));
  if (to_combine_.size() > 1) return;
  for (; !to_combine_.empty() && result_.ok(); to_combine_.pop_front()) {
    auto& first = to_combine_.front();
    bool is_good = false;
    call_unlocked([&] { is_good = first.first(); });
    if (!is_good) fail_for_bad_buffer();
    if (result_.ok()) first.second();
  }
}

void Folding::combine(std::span<std::byte> lower, std::span<const std::byte> higher) {
  if (lower.empty()) return;
  Combiner& combiner = request_.combiner;
  const std::size_t count = lower.size() / combiner.element_bytes;
  if (!combiner.is_built_in()) return combiner.combine(lower.data(), higher.data(), count);
  // Several members work out the same sum, on threads that may round or flush in their own ways.
  std::fenv_t threads_own;
  std::fegetenv(&threads_own);
  std::fesetenv(FE_DFL_ENV);
  combiner.combine(lower.data(), higher.data(), count);
  std::fesetenv(&threads_own);
}

void Folding::fail_for_bad_buffer() {
  fail(ErrorCode::invalid_argument, channel().rank(),
       "its buffer cannot be read and written (it is unmapped, protected, or past a file's end)");
}

}  // namespace landfall::collectives
