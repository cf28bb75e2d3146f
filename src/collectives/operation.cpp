#include "collectives/operation.hpp"

#include <fmt/format.h>

namespace landfall::collectives {
namespace {

class Refusal final : public Operation {
 public:
  Refusal(Setting setting, std::string cause)
      : Operation(std::move(setting)), cause_(std::move(cause)) {}

 private:
  void begin() override { fail(ErrorCode::invalid_argument, channel().rank(), cause_); }

  std::string cause_;
};

}  // namespace

void refuse(Setting setting, std::string cause) {
  std::make_shared<Refusal>(std::move(setting), std::move(cause))->start();
}

void Operation::start() {
  const std::scoped_lock lock(mutex_);
  // A receive that nobody answers costs no socket, and fails when any member is lost: that covers
  // members that this rank never talks to, whether or not the ranks in between have entered.
  PostOptions guarding = options();
  guarding.revoke_on_close = is_awaited_by_all();
  guard_ = channel().receive(
      members(), tags().unused(), {},
      [self = shared_from_this()](const Completion& done) { self->handle_guard(done); }, guarding);
  attempt([this] { begin(); });
  // If nothing was posted, the callback still belongs on a worker.
  while (outstanding_ == 0) {
    attempt([this] {
      Job* const job = Job::from([finish = awaited()]() mutable { finish({}); });
      channel().ready_queue().push(Batch(job));
    });
  }
}

void Operation::handle_guard(const Completion& done) {
  // Members may leave once their part is done. One that leaves sooner fails a real send or receive.
  if (done.error.code == ErrorCode::peer_left) return;
  const std::scoped_lock lock(mutex_);
  if (outstanding_ > 0) handle_failure(done);
}

void Operation::fail(ErrorCode code, Rank culprit, std::string_view cause) {
  Operation::handle_failure({{code, fmt::format("{} failed: {}", setting_.name, cause)}, culprit});
}

void Operation::handle_failure(const Completion& done) {
  if (!result_.ok()) return;
  result_.error = done.error;  // It names this operation, by the label on the post.
  result_.peer = done.peer;
  result_.delivery = Delivery::unknown;
  if (done.error.code == ErrorCode::revoked || done.error.code == ErrorCode::closed) return;
  channel().revoke(done.error.message);
}

void Operation::retire(std::unique_lock<std::mutex> lock) {
  if (--outstanding_ > 0) return;
  lock.unlock();
  channel().cancel(guard_);
  result_.ready_at = Clock::now();
  Callback callback = std::move(setting_.callback);
  if (callback) callback(std::move(result_));
}

}  // namespace landfall::collectives
