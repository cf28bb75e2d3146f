#include "node/deferred_post.hpp"

#include "node/core.hpp"
#include "node/exit_turn.hpp"

namespace landfall::detail {

using protocol::Engine;
using protocol::Operation;

namespace {

constexpr const char* wrapped =
    "the callback from defer_post was wrapped in another, which hid its post from readmit and "
    "cancel; wrap a callback before deferring it";

}  // namespace

/// It is the command that ends the deferral, and holds the one that begins it.
struct DeferredPost::Entry final : net::Command {
  struct Beginning final : net::Command {
    void apply(Engine& engine) override { engine.messaging().defer(deferral); }

    protocol::Deferral deferral;
  };

  void apply(Engine& engine) override {
    const std::unique_ptr<Entry> self(this);
    if (was_wrapped) engine.log(LogLevel::error, wrapped);
    engine.ledger().complete(
        beginning.deferral,
        unheard ? protocol::make_cause(unheard.code, std::move(unheard.message)) : nullptr);
  }

  Beginning beginning;
  Callback callback;
  Interceptor interceptor;
  Error unheard;
  bool is_claimed = false;
  bool was_wrapped = false;
};

DeferredPost::DeferredPost(std::shared_ptr<Core> core, Callback callback, bool has_begun)
    : core_(std::move(core)), entry_(new Entry) {
  claim(callback);
  entry_->callback = std::move(callback);
  entry_->is_claimed = has_begun;
  entry_->beginning.deferral.has_begun = has_begun;
  core_->loop.post(entry_->beginning);
}

DeferredPost::DeferredPost(DeferredPost&& other) noexcept
    : core_(std::move(other.core_)), entry_(std::exchange(other.entry_, nullptr)) {}

DeferredPost::~DeferredPost() {
  if (entry_ == nullptr) return;
  // Their captures must not be destroyed on a progress thread.
  entry_->callback = {};
  entry_->interceptor = {};
  end();
}

void DeferredPost::operator()(Completion done) {
  if (entry_ == nullptr) return;
  if (Interceptor interceptor = std::move(entry_->interceptor))
    return interceptor(std::move(done), std::move(*this));
  // That is refused every time, and not only after a fault, so that no such program ever works. A
  // completion that the program has made up has no time.
  if (!entry_->is_claimed && done.ok() && done.ready_at != Clock::time_point()) {
    done.error = {ErrorCode::invalid_argument, wrapped};
    done.delivery = Delivery::unknown;
    entry_->was_wrapped = true;
  }
  Callback callback = std::move(entry_->callback);
  if (!callback) {
    entry_->unheard = std::move(done.error);
    return end();
  }
  end();  // First, as for a plain post: the callback itself may wait for a drain.
  if (done.ok()) return callback(std::move(done));
  // A collective's failure can come with the success of its last step.
  with_one_exit([&] { callback(std::move(done)); });
}

void DeferredPost::end() { core_->loop.post(*std::exchange(entry_, nullptr)); }

bool DeferredPost::is_one(Callback& callback, const Core& core) {
  const DeferredPost* const deferred = callback.target<DeferredPost>();
  return deferred != nullptr && deferred->core_.get() == &core && deferred->entry_ != nullptr;
}

void DeferredPost::claim(Callback& callback) {
  DeferredPost* const deferred = callback.target<DeferredPost>();
  if (deferred != nullptr && deferred->entry_ != nullptr) deferred->entry_->is_claimed = true;
}

Callback DeferredPost::intercept(Callback callback, Interceptor interceptor) {
  DeferredPost* const deferred = callback.target<DeferredPost>();
  if (deferred != nullptr && deferred->entry_ != nullptr && !deferred->entry_->interceptor) {
    deferred->entry_->interceptor = std::move(interceptor);
    return callback;
  }
  return [callback = std::move(callback), interceptor = std::move(interceptor)](
             Completion done) mutable { interceptor(std::move(done), std::move(callback)); };
}

void DeferredPost::post(Operation& operation) {
  Entry& entry = *operation.callback.target<DeferredPost>()->entry_;
  net::abort_on_exception(
      [&] { operation.engine->messaging().post(operation, entry.beginning.deferral); });
}

}  // namespace landfall::detail
