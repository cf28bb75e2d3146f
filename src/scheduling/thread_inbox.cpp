#include "landfall/thread_inbox.hpp"

#include <pthread.h>
#include <semaphore.h>

#include <new>

#include "landfall/job_stack.hpp"

namespace landfall {

class ThreadInbox final : public ReadyQueue, public std::enable_shared_from_this<ThreadInbox> {
 public:
  ThreadInbox() { sem_init(&wake_ups_, 0, 0); }
  ~ThreadInbox() override { run_what_has_come(); }

  void push(Batch batch) noexcept override {
    incoming_.push(std::move(batch));
    wake();
  }

  void wake() { sem_post(&wake_ups_); }
  void sleep() { sem_wait(&wake_ups_); }

  /// A job may itself wait, and then runs the others.
  void run_what_has_come() {
    taken_.append(incoming_.take());
    taken_.run_all();
  }

 private:
  JobStack incoming_;
  Batch taken_;
  sem_t wake_ups_{};
};

namespace {

constinit thread_local ThreadInbox* own = nullptr;

/// Unlike a thread-local's, its destructor does not run in exit(), where statics may still wait.
pthread_key_t owners_key() {
  static const pthread_key_t key = [] {
    const auto release = [](void* inbox) {
      own = nullptr;
      delete static_cast<std::shared_ptr<ThreadInbox>*>(inbox);
    };
    pthread_key_t made{};
    if (pthread_key_create(&made, release) != 0) throw std::bad_alloc();
    return made;
  }();
  return key;
}

}  // namespace

std::shared_ptr<ReadyQueue> this_threads_inbox() {
  if (own == nullptr) {
    auto inbox = std::make_unique<std::shared_ptr<ThreadInbox>>(std::make_shared<ThreadInbox>());
    if (pthread_setspecific(owners_key(), inbox.get()) != 0) throw std::bad_alloc();
    own = inbox.release()->get();
  }
  return own->shared_from_this();
}

InboxWait::InboxWait() : inbox_(own) {}

std::shared_ptr<void> InboxWait::take_token() {
  if (inbox_ == nullptr) return nullptr;
  std::shared_ptr<void> token(nullptr,
                              [inbox = inbox_->shared_from_this()](void*) { inbox->wake(); });
  token_ = token;
  return token;
}

void InboxWait::run_jobs() const {
  if (inbox_ == nullptr) return;
  while (!token_.expired()) {
    inbox_->run_what_has_come();
    if (!token_.expired()) inbox_->sleep();
  }
  inbox_->run_what_has_come();
}

}  // namespace landfall
