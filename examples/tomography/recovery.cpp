#include "recovery.hpp"

#include <condition_variable>
#include <landfall/block_on.hpp>
#include <mutex>
#include <numeric>
#include <string>
#include <vector>

namespace tomography {

/// Workers may run events in any order, so nothing here depends on it: generations only rise.
struct Recovery::Shared : std::enable_shared_from_this<Shared> {
  explicit Shared(const landfall::Node& node) : node(&node), generations(node.size()) {
    generations[node.rank()] = node.generation();
  }

  void learn(landfall::Rank peer, std::uint32_t generation, bool wants_readmission) {
    const std::lock_guard lock(mutex);
    if (node == nullptr) return;
    if (generation > generations[peer]) {
      generations[peer] = generation;
      if (in_use != 0) node->channel(in_use).revoke("rank " + std::to_string(peer) + " restarted");
    }
    if (wants_readmission) {
      ++readmitting;
      // If it fails, so does the next attempt, and the peer's next replacement asks again.
      node->readmit(peer, [self = shared_from_this()](const landfall::Completion&) {
        const std::lock_guard lock(self->mutex);
        --self->readmitting;
        self->changed.notify_one();
      });
    }
    changed.notify_one();
  }

  [[nodiscard]] landfall::ChannelId newest() const {
    return std::accumulate(generations.begin(), generations.end(), 1U);
  }

  std::mutex mutex;
  std::condition_variable changed;
  const landfall::Node* node;
  std::vector<std::uint32_t> generations;
  unsigned readmitting = 0;
  landfall::ChannelId in_use = 0;
};

Recovery::Recovery(const landfall::Node& node) : shared_(std::make_shared<Shared>(node)) {
  node.on_peer_event([shared = shared_](const landfall::PeerEvent& event) {
    if (event.kind != landfall::PeerEvent::Kind::ready) return;
    shared->learn(event.peer, event.generation, true);
  });

  // Restarts from before the handler was there.
  const auto snapshot =
      landfall::block_on<landfall::Snapshot>([&](auto then) { node.inspect(std::move(then)); });
  for (const landfall::PeerSnapshot& peer : snapshot.peers) {
    shared_->learn(peer.rank, peer.generation,
                   peer.state == landfall::PeerState::lost && peer.generation > 0);
  }
}

Recovery::~Recovery() {
  const std::lock_guard lock(shared_->mutex);
  shared_->node = nullptr;
}

std::optional<landfall::Channel> Recovery::next_channel(std::chrono::milliseconds patience) {
  Shared& shared = *shared_;
  std::unique_lock lock(shared.mutex);
  const auto whole_again = [&] {
    return shared.newest() > shared.in_use && shared.readmitting == 0;
  };
  if (!shared.changed.wait_for(lock, patience, whole_again)) return std::nullopt;
  shared.in_use = shared.newest();
  return shared.node->channel(shared.in_use);
}

}  // namespace tomography
