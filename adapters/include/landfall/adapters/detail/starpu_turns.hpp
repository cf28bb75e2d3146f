// Keeps StarPU transfers in the order of their submission, although their handles become ready in
// any order.
#pragma once

#include <starpu.h>

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "landfall/channel.hpp"

namespace landfall::starpu::detail {

/// The sends, or the receives, of one tag.
struct Lane {
  starpu_data_access_mode mode;
  const void* node;
  ChannelId channel;
  Tag tag;

  auto operator<=>(const Lane&) const = default;
};

/// The same for all channels of one node. A process may be a rank of several jobs.
inline const void* node_of(const Channel& channel) {
  struct Inside : Channel {
    static const void* core_of(const Channel& other) { return (other.*&Inside::core_).get(); }
  };
  return Inside::core_of(channel);
}

/// A transfer that waits for its handle. Two on one lane that have a peer in common could swap
/// their blocks, so it is posted only after every earlier one of that kind.
class Turn {
 public:
  Turn(const Lane& lane, Function<void()> post) : lane_(lane), post_(std::move(post)) {}

  /// Runs `post` once the tasks submitted so far allow the lane's mode of access. It names main
  /// memory, since a plain acquire brings the data to its home, which may be a disk or a GPU.
  static void await(starpu_data_handle_t handle, const Lane& lane, const Sources& peers,
                    Function<void()> post) {
    // Turns and acquires must have one order, or two threads' transfers could wait for each other.
    const std::lock_guard lock(lanes().submitting);
    starpu_data_acquire_on_node_cb(
        handle, STARPU_MAIN_RAM, lane.mode,
        [](void* turn) { static_cast<Turn*>(turn)->note_handle_ready(); },
        &take(lane, peers, std::move(post)));
  }

 private:
  /// Puts a turn at the end of its lane. If it throws, no turn waits for it.
  static Turn& take(const Lane& lane, const Sources& peers, Function<void()> post) {
    const auto turn = std::make_shared<Turn>(lane, std::move(post));
    const std::lock_guard lock(lanes().mutex);
    Latest& latest = lanes().latest[lane];
    const std::vector<Turn*> earlier = latest.sharing_one_of(peers);
    std::list<Turn*> links(earlier.size(), turn.get());

    // Nothing below allocates.
    for (Turn* before : earlier) {
      before->followers_.splice(before->followers_.end(), links, links.begin());
    }
    turn->obstacles_ += earlier.size();
    latest.add(peers, turn);
    turn->self_ = turn;
    return *turn;
  }

  /// The turn may be gone when this returns.
  void note_handle_ready() noexcept {
    const std::lock_guard lock(lanes().mutex);
    if (--obstacles_ > 0) return;
    const auto lane = lanes().latest.find(lane_);
    std::list<Turn*> freed;
    for (post(lane->second, freed); !freed.empty(); freed.pop_front()) {
      if (--freed.front()->obstacles_ == 0) freed.front()->post(lane->second, freed);
    }
    if (lane->second.unposted == 0) lanes().latest.erase(lane);
  }

  /// For each peer, the last turn of a lane that named it. Waiting for that one is enough, since
  /// it waits for those before it.
  struct Latest {
    /// Those that are not posted yet. It also makes the room that `add` needs.
    std::vector<Turn*> sharing_one_of(const Sources& peers) {
      std::vector<Turn*> found;
      const auto note = [&](const std::shared_ptr<Turn>& turn) {
        if (turn && turn->self_) found.push_back(turn.get());
      };
      for (const Rank rank : peers.ranks()) note(of_rank.try_emplace(rank, of_rest).first->second);
      if (!peers.is_any()) return found;
      note(of_rest);
      for (const auto& [rank, turn] : of_rank) note(turn);
      return found;
    }

    void add(const Sources& peers, const std::shared_ptr<Turn>& turn) {
      ++unposted;
      for (const Rank rank : peers.ranks()) of_rank.at(rank) = turn;
      if (!peers.is_any()) return;
      of_rank.clear();
      of_rest = turn;
    }

    std::map<Rank, std::shared_ptr<Turn>> of_rank;
    std::shared_ptr<Turn> of_rest;
    std::size_t unposted = 0;
  };

  struct Lanes {
    std::recursive_mutex submitting;  ///< An acquire may run callbacks of the program.
    std::mutex mutex;
    std::map<Lane, Latest> latest;
  };

  /// Never destroyed, since StarPU's workers still run while exit() destroys statics. Visible,
  /// so that libraries which hide their symbols share it.
  [[gnu::visibility("default")]] static Lanes& lanes() {
    static auto* const lanes = new Lanes;
    return *lanes;
  }

  void post(Latest& lane, std::list<Turn*>& freed) {
    const std::shared_ptr<Turn> alive = std::move(self_);
    std::exchange(post_, {})();
    --lane.unposted;
    freed.splice(freed.end(), followers_);
  }

  Lane lane_;
  Function<void()> post_;
  std::size_t obstacles_ = 1;  ///< Its handle, and each place that it has among `followers_`.
  std::list<Turn*> followers_;
  std::shared_ptr<Turn> self_;  ///< Until it is posted.
};

}  // namespace landfall::starpu::detail
