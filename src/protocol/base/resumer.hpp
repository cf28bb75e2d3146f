#pragma once

#include "landfall/unawaited.hpp"

namespace landfall::protocol {

/// The callback of a `Pending`.
class Resumer {
 public:
  explicit Resumer(std::shared_ptr<detail::Awaited> state,
                   Function<void()> (*keep_unheard)(const Error&))
      : state_(std::move(state)), keep_unheard_(keep_unheard) {}
  Resumer(Resumer&&) noexcept = default;
  ~Resumer() {
    if (state_) state_->finish();
  }

  void operator()(Completion done) {
    // The program may have wrapped this in a callback of its own, which Landfall cannot recognise.
    if (!done.ok()) state_->keep(keep_unheard_(done.error));
    state_->result = std::move(done);
    std::exchange(state_, nullptr)->finish();
  }

  /// Null if `callback` is any other.
  static std::shared_ptr<detail::Awaited> state_of(const Callback& callback) {
    const auto* const resumer = callback.target<Resumer>();
    return resumer != nullptr ? resumer->state_ : nullptr;
  }

 private:
  std::shared_ptr<detail::Awaited> state_;
  Function<void()> (*keep_unheard_)(const Error&);
};

/// A callback of the program's own, around that of a `Pending` which has been dropped.
struct Disowned {
  void operator()(Completion done) const { (*callback)(std::move(done)); }

  std::unique_ptr<Callback> callback;
};

}  // namespace landfall::protocol
