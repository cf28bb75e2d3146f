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

Folding::Where Folding::place_to_combine(std::size_t resident_bytes) const {
  // Either takes about 100 us, for which records can wait. The program's function may be far slower
  // than a sum.
  const std::size_t most_bytes = request_.calls_the_program() ? 16 << 10 : 1 << 20;
  return request_.needs_a_worker() || resident_bytes > most_bytes ? place_to_combine()
                                                                  : Where::here;
}

void Folding::prepare_to_combine() {
  if (request_.combines() && !request_.needs_a_worker()) reserve_a_thread();
}

void Folding::work_then(Where where, std::function<bool()> work, Function<void()> next) {
  works_.push_back({where, std::move(work), std::move(next)});
  if (works_.size() == 1) take_up_work();
}

void Folding::take_up_work() {
  while (!works_.empty() && result_.ok()) {
    Work& first = works_.front();
    if (first.where == Where::here) {
      first.run();
      end_first_work();
      continue;
    }
    Callback step = then([this] {
      end_first_work();
      take_up_work();
    });
    Job& job = *Job::from([&first, step = std::move(step)]() mutable {
      first.run();
      step({});
    });
    return first.where == Where::aside ? run_aside(job) : detail::push(channel(), job);
  }
}

void Folding::Work::run() noexcept {
  try {
    if (!work()) outcome = Outcome::bad_buffer;
  } catch (const std::bad_alloc&) {
    outcome = Outcome::no_room;
  }
}

void Folding::end_first_work() {
  Work& first = works_.front();
  if (first.outcome == Work::Outcome::no_room) throw std::bad_alloc();
  first.outcome == Work::Outcome::done ? first.next() : fail_for_bad_buffer();
  works_.pop_front();
}

/// The destructors of the function's captures are the program's code too.
void Folding::wind_up() {
  if (!request_.needs_a_worker()) return;
  detail::push(channel(), *Job::from([function = std::move(request_.combiner.combine)] {}));
}

void Folding::combine(std::span<std::byte> lower, std::span<const std::byte> higher) {
  if (lower.empty()) return;
  Combiner& combiner = request_.combiner;
  const std::size_t count = lower.size() / combiner.element_bytes;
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
