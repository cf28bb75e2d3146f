#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <new>
#include <string>
#include <string_view>
#include <utility>

#include "collectives/tags.hpp"
#include "landfall/channel.hpp"

namespace landfall::collectives {

/// What every collective operation is given.
struct Setting {
  Channel channel;
  Sources members;  ///< The loss of any of these fails the operation.
  TagBlock tags;
  std::string name;  ///< For errors and status reports.
  std::int32_t priority = 0;
  Callback callback;
};

/// One rank's part in a collective: a series of sends and receives whose continuations run one at a
/// time. It completes when none is left, so by then nothing borrows the user's buffer.
class Operation : public std::enable_shared_from_this<Operation> {
 public:
  explicit Operation(Setting setting) : setting_(std::move(setting)) {}
  virtual ~Operation() = default;

  /// If it throws, nothing was posted. Running out of memory any later fails the operation.
  void start();

 protected:
  /// Posts the first sends and receives.
  virtual void begin() = 0;
  /// Revokes the channel, which ends the outstanding posts here and on the other members.
  virtual void handle_failure(const Completion& done);
  /// Whether no member can finish without this one, so that its closing midway must fail them all.
  [[nodiscard]] virtual bool is_awaited_by_all() const { return true; }

  /// The callback for a post. `next` runs only if that post and all before it succeeded.
  template <typename Next>
  Callback then(Next next) {
    return [claim = Claim(*this), next = std::move(next)](Completion done) mutable {
      const std::shared_ptr<Operation> self = claim.redeem();
      std::unique_lock lock(self->mutex_);
      if (!done.ok()) self->handle_failure(done);
      if (self->result_.ok()) self->attempt(next);
      self->retire(std::move(lock));
    };
  }
  Callback awaited() {
    return then([] {});
  }

  /// Fails as a post would, for a fault that the operation found itself.
  void fail(ErrorCode code, Rank culprit, std::string_view cause);

  [[nodiscard]] const Channel& channel() const { return setting_.channel; }
  [[nodiscard]] const Sources& members() const { return setting_.members; }
  [[nodiscard]] TagBlock tags() const { return setting_.tags; }
  [[nodiscard]] PostOptions options() const { return {setting_.priority, setting_.name}; }

  Completion result_;

 private:
  /// Counts a post as outstanding. A post that throws destroys its callback, which takes that back.
  class Claim {
   public:
    explicit Claim(Operation& operation) : operation_(operation.shared_from_this()) {
      ++operation.outstanding_;
    }
    Claim(Claim&&) noexcept = default;
    ~Claim() {
      if (operation_) --operation_->outstanding_;
    }
    std::shared_ptr<Operation> redeem() { return std::move(operation_); }

   private:
    std::shared_ptr<Operation> operation_;
  };

  /// Earlier posts may borrow the user's buffer, so a step cannot be left by an exception.
  void attempt(auto&& step) noexcept {
    try {
      step();
    } catch (const std::bad_alloc&) {
      fail(ErrorCode::no_room, channel().rank(), "out of memory");
    }
  }

  void handle_guard(const Completion& done);
  void retire(std::unique_lock<std::mutex> lock);

  Setting setting_;
  std::mutex mutex_;
  std::size_t outstanding_ = 0;
  OperationId guard_ = OperationId::none;
};

/// Fails an operation whose arguments are not valid, here and on the other members.
void refuse(Setting setting, std::string cause);

/// Lends a plain struct to a post.
template <typename T>
requires std::has_unique_object_representations_v<T> MutableBuffer bytes_of(T& value) {
  return {&value, sizeof(T)};
}

}  // namespace landfall::collectives
