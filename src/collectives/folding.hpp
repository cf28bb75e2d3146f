#pragma once

#include <functional>
#include <list>
#include <memory>
#include <span>

#include "collectives/operation.hpp"
#include "collectives/request.hpp"

namespace landfall::collectives {

/// Room for several arrays of one size, each aligned as its elements may need.
class Slots {
 public:
  /// The contents are unspecified afterwards.
  void make_room(std::size_t count, std::size_t slot_bytes, std::size_t element_bytes);
  [[nodiscard]] std::span<std::byte> operator[](std::size_t index) const {
    return {first_ + index * slot_bytes_, slot_bytes_};
  }

 private:
  std::unique_ptr<std::byte[]> storage_;  // NOLINT(*-avoid-c-arrays): a vector would fill it
  std::size_t capacity_ = 0;
  std::byte* first_ = nullptr;
  std::size_t slot_bytes_ = 0;
};

/// An operation whose members compare their arguments, and may combine their values.
class Folding : public Operation {
 protected:
  Folding(Setting setting, Request request);

  void handle_failure(const Completion& done) override;
  /// Fails the operation if it returns false.
  bool agrees_with(Rank peer, const Signature& theirs);

  /// Runs `work`, and then `next` as part of a step. The program's function may keep state, so only
  /// one `work` runs at a time. It may also wait, so other steps may run meanwhile. `work` returns
  /// false if the program's buffer is bad.
  void combine_then(std::function<bool()> work, Function<void()> next);
  /// For `work`.
  void combine(std::span<std::byte> lower, std::span<const std::byte> higher);

  void fail_for_bad_buffer();

  Request request_;
  const Signature signature_ = request_.signature();

 private:
  /// The first is with the program's function.
  std::list<std::pair<std::function<bool()>, Function<void()>>> to_combine_;
};

}  // namespace landfall::collectives
