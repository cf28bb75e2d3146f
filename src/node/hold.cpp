#include "node/hold.hpp"

#include "node/core.hpp"

namespace landfall::detail {

/// It is the command that ends the hold, and contains the one that begins it. So ending a hold
/// allocates nothing.
struct Hold::Entry final : net::Command {
  struct Beginning final : net::Command {
    void apply(protocol::Engine& engine) override { engine.ledger().open(hold); }

    protocol::Hold hold;
  };

  void apply(protocol::Engine& engine) override {
    const std::unique_ptr<Entry> self(this);
    engine.ledger().complete(
        beginning.hold,
        unheard ? protocol::make_cause(unheard.code, std::move(unheard.message)) : nullptr);
  }

  Beginning beginning;
  Error unheard;
};

Hold::Hold(std::shared_ptr<Core> core, const protocol::Hold& terms)
    : core_(std::move(core)), entry_(new Entry) {
  entry_->beginning.hold = terms;
  core_->loop.post(entry_->beginning);
}

Hold::Hold(Hold&& other) noexcept
    : core_(std::move(other.core_)), entry_(std::exchange(other.entry_, nullptr)) {}

void Hold::end(Error unheard) {
  if (entry_ == nullptr) return;
  entry_->unheard = std::move(unheard);
  core_->loop.post(*std::exchange(entry_, nullptr));
}

}  // namespace landfall::detail
