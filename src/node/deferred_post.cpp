#include "node/deferred_post.hpp"

#include "node/core.hpp"

namespace landfall::detail {

using protocol::Engine;
using protocol::Operation;

/// It is the command that ends the deferral, and holds the one that begins it.
struct DeferredPost::Entry final : net::Command {
  struct Beginning final : net::Command {
    void apply(Engine& engine) override { engine.messaging().defer(deferral); }

    protocol::Deferral deferral;
  };

  void apply(Engine& engine) override {
    const std::unique_ptr<Entry> self(this);
    engine.ledger().complete(
        beginning.deferral,
        unheard ? protocol::make_cause(unheard.code, std::move(unheard.message)) : nullptr);
  }

  Beginning beginning;
  Callback callback;
  Error unheard;
};

DeferredPost::DeferredPost(std::shared_ptr<Core> core, Callback callback, bool has_begun)
    : core_(std::move(core)), entry_(new Entry) {
  entry_->callback = std::move(callback);
  entry_->beginning.deferral.has_begun = has_begun;
  core_->loop.post(entry_->beginning);
}

DeferredPost::DeferredPost(DeferredPost&& other) noexcept
    : core_(std::move(other.core_)), entry_(std::exchange(other.entry_, nullptr)) {}

DeferredPost::~DeferredPost() {
  if (entry_ == nullptr) return;
  entry_->callback = {};  // Its captures must not be destroyed on a progress thread.
  end();
}

void DeferredPost::operator()(Completion done) {
  if (entry_ == nullptr) return;
  Callback callback = std::move(entry_->callback);
  if (!callback) {
    entry_->unheard = std::move(done.error);
    return end();
  }
  end();  // First, as for a plain post: the callback itself may wait for a drain.
  callback(std::move(done));
}

void DeferredPost::end() { core_->loop.post(*std::exchange(entry_, nullptr)); }

bool DeferredPost::is_callback_of(Operation& operation, const Core& core) {
  const DeferredPost* const deferred = operation.callback.target<DeferredPost>();
  return deferred != nullptr && deferred->core_.get() == &core && deferred->entry_ != nullptr;
}

void DeferredPost::post(Operation& operation) {
  Entry& entry = *operation.callback.target<DeferredPost>()->entry_;
  net::abort_on_exception(
      [&] { operation.engine->messaging().post(operation, entry.beginning.deferral); });
}

}  // namespace landfall::detail
