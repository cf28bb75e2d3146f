#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "checkpoint/heir.hpp"

namespace landfall::checkpoint {

/// A member that leaves before `finish` first gives its images to members that stay, so that each
/// is still on two hosts. docs/design/checkpoints.md has the steps.
class Handover {
 public:
  Handover(const Channel& node, std::shared_ptr<Heir> heir);

  /// Comes before the members meet, so that all of them answer once one has entered.
  void serve(const View& view) const { heir_->serve(view.members()); }
  void enter(const Group& group);
  /// The work is finished, so nothing is left to hand over.
  void finish();
  /// Blocks until the images have been handed over, and needs no worker. Any thread but the control
  /// thread may call it, any number of times. Unless it `is_final`, saves can still succeed.
  void leave(bool is_final) noexcept;

 private:
  struct Place {
    std::vector<Rank> members;
    Seat seat;
    Hosts hosts;
  };
  /// An image that is not yet known to be on two hosts that stay.
  struct Bequest {
    ImageName name;
    Pinned image;
    std::optional<Seat> holder{};
    bool is_safe = false;
  };

  void hand_over(const Place& place, const Images& images);
  [[nodiscard]] std::vector<Seat> find_stayers(const Place& place, Clock::duration patience) const;
  /// Throws if that member is lost or has left.
  void offer(std::span<Bequest* const> bequests, Rank rank, Seat seat) const;
  void ask(Rank rank, Tag tag, ConstBuffer question) const;
  [[nodiscard]] Heir::Answer await_answer(Rank rank, std::size_t bytes,
                                          std::optional<Clock::time_point> hurry_at = {}) const;

  Channel channel_;
  std::shared_ptr<Copies> copies_;
  std::shared_ptr<Heir> heir_;
  std::mutex mutex_;
  std::optional<Place> place_;
  std::optional<std::set<ImageName>> offered_;  ///< Since it began to leave.
};

}  // namespace landfall::checkpoint
