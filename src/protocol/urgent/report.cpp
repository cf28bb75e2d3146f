#include "protocol/urgent/report.hpp"

namespace landfall::protocol {

std::shared_ptr<UrgentReport> UrgentReport::make() {
  auto report = std::make_shared<UrgentReport>();
  report->done_ = Operation::allocate(Operation::Kind::receive);
  return report->done_ != nullptr ? report : nullptr;
}

UrgentReport::~UrgentReport() {
  if (Operation* const unused = done_) unused->recycle();
}

Operation& UrgentReport::take_callback_of(Operation& receive) {
  Operation& done = *done_;
  done.callback = std::exchange(receive.callback, {});
  done.account = std::move(receive.account);
  done.action = receive.on_completion;
  done.channel = receive.channel;
  done.tag = receive.tag;
  sleeper_ = done.callback.sleeper();
  return done;
}

Function<void()> UrgentReport::job() {
  return detail::Waking(sleeper_, [self = shared_from_this(), maker = std::this_thread::get_id()] {
    self->run(maker);
  });
}

void UrgentReport::run(std::thread::id maker) {
  // A queue may also run other pushes' jobs here, and nobody would push those again.
  const bool is_of_this_push = maker == std::this_thread::get_id() && !is_queued_;
  if (this_threads_ != nullptr && is_of_this_push && sleeper_ == std::thread::id()) {
    this_threads_->has_declined = true;
    return;
  }
  is_queued_ = true;
  if (Operation* const done = done_.exchange(nullptr)) done->run();
}

}  // namespace landfall::protocol
