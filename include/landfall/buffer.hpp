#pragma once

#include <cstddef>
#include <ranges>
#include <span>
#include <type_traits>

namespace landfall {

/// Contiguous plain data that outlives the call: an lvalue or a view, never a temporary container.
/// A matrix's row has `data()` and `size()` too, so only contiguous iterators count as proof.
template <typename R>
concept LastingRange = std::ranges::contiguous_range<R> && requires(R& range) {
  std::data(range);
  std::size(range);
  requires std::is_trivially_copyable_v<std::remove_pointer_t<decltype(std::data(range))>>;
} &&(std::is_lvalue_reference_v<R> || std::ranges::enable_borrowed_range<std::remove_cv_t<R>>);

/// Memory that an operation borrows until its completion enters the ready queue.
template <typename Byte>
class BasicBuffer {
  using Void = std::conditional_t<std::is_const_v<Byte>, const void, void>;

 public:
  BasicBuffer() = default;
  BasicBuffer(Void* data, std::size_t size_bytes) : bytes_(static_cast<Byte*>(data), size_bytes) {}

  template <LastingRange R>
  requires std::is_convertible_v<decltype(std::data(std::declval<R&>())), Void*> BasicBuffer(
      R&& range)  // NOLINT(bugprone-forwarding-reference-overload): constrained above
      : BasicBuffer(std::data(range), std::size(range) * sizeof(*std::data(range))) {}

  [[nodiscard]] std::span<Byte> bytes() const { return bytes_; }

 private:
  std::span<Byte> bytes_;
};

using ConstBuffer = BasicBuffer<const std::byte>;
using MutableBuffer = BasicBuffer<std::byte>;

}  // namespace landfall
