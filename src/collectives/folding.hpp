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

  enum class Where : std::uint8_t { here, aside, on_a_worker };

  /// Runs `work`, and then `next` as part of a step. The program's function may keep state, so only
  /// one `work` runs at a time. Unless that is `here`, other steps may run meanwhile. `work`
  /// returns false if the program's buffer is bad.
  void work_then(Where where, std::function<bool()> work, Function<void()> next);
  /// For work that combines slices of the program's buffer, which may have to be paged in.
  [[nodiscard]] Where place_to_combine() const {
    return request_.needs_a_worker() ? Where::on_a_worker : Where::aside;
  }
  /// For work that combines that many bytes, none of which can wait for a page.
  [[nodiscard]] Where place_to_combine(std::size_t resident_bytes) const;
  /// Call it while posting, if slices may be combined.
  void prepare_to_combine();
  /// For `work`.
  void combine(std::span<std::byte> lower, std::span<const std::byte> higher);

  void fail_for_bad_buffer();

  Request request_;
  const Signature signature_ = request_.signature();

 private:
  struct Work {
    Where where;
    std::function<bool()> work;
    Function<void()> next;
    enum class Outcome : std::uint8_t { done, bad_buffer, no_room } outcome = Outcome::done;

    void run() noexcept;
  };

  void wind_up() override;
  void take_up_work();
  void end_first_work();

  std::list<Work> works_;  ///< The first is under way.
};

}  // namespace landfall::collectives
