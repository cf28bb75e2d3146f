#include "node/forwarding.hpp"

#include <vector>

#include "landfall/forwarding.hpp"
#include "node/core.hpp"
#include "node/exit_check.hpp"
#include "node/hold.hpp"
#include "protocol/base/forwarder.hpp"

namespace landfall {
namespace {

/// Only the post tells which node's drains it must hold.
struct Unbound {
  void operator()(Completion done) const { (*callback)(std::move(done)); }

  std::unique_ptr<Callback> callback;
};

}  // namespace

bool detail::may_hand_back_a_failure(const Callback& callback) {
  return callback.target<Unbound>() != nullptr;
}

void detail::bind_if_forwarding(Core& core, Callback& callback) {
  if (!may_hand_back_a_failure(callback)) return;
  Hold hold(core.shared_from_this(), {.is_dormant = true});
  protocol::Hold* const dormant = &hold.in_ledger();
  auto call = [hold = std::move(hold), callback = std::move(callback)](Completion done) mutable {
    callback(std::move(done));
    hold.end({});
  };
  callback = protocol::Forwarder{dormant, std::make_unique<Callback>(std::move(call))};
}

Callback holding_drains_on_failure(Callback callback) {
  if (!callback) return {};
  return Unbound{std::make_unique<Callback>(std::move(callback))};
}

void stop_holding_drains_of(std::span<const std::thread::id> threads) {
  if (threads.empty()) return;
  for (const auto& core : detail::living_cores()) {
    core->command([threads = std::vector(threads.begin(), threads.end())](
                      protocol::Engine& engine) { engine.ledger().pass_forwarders_for(threads); });
  }
}

}  // namespace landfall
