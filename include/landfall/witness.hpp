#pragma once

#include <memory>
#include <utility>

namespace landfall::detail {

/// Travels in a failed `Completion` through a runtime that may drop it, and tells the adapter what
/// becomes of each copy. In any other completion it is empty.
class Witness {
 public:
  /// Any thread may call it.
  class Listener {
   public:
    /// The program has asked whether the operation succeeded.
    virtual void handle_check() noexcept = 0;
    virtual void handle_end_of_a_copy() noexcept = 0;

   protected:
    ~Listener() = default;
  };

  Witness() = default;
  Witness(const Witness&) = default;
  Witness(Witness&&) noexcept = default;
  Witness& operator=(Witness other) noexcept {
    listener_.swap(other.listener_);
    return *this;
  }
  ~Witness() {
    if (listener_) listener_->handle_end_of_a_copy();
  }

  void report_to(std::shared_ptr<Listener> listener) { listener_ = std::move(listener); }
  void note_a_check() const {
    if (listener_) listener_->handle_check();
  }

 private:
  std::shared_ptr<Listener> listener_;
};

}  // namespace landfall::detail
