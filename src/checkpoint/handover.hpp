#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "checkpoint/bequest.hpp"
#include "checkpoint/courier.hpp"
#include "checkpoint/heir.hpp"
#include "checkpoint/spreading.hpp"

namespace landfall::checkpoint {

/// Keeps one rule: from the moment that a process begins to leave, nobody may count on its images
/// until it has given them to processes that stay. docs/internals/checkpoints.md has the steps.
class Handover : public std::enable_shared_from_this<Handover> {
 public:
  /// A node has one, which lasts from `serve` until the node closes.
  static std::shared_ptr<Handover> of(const Channel& node);
  explicit Handover(const Channel& node);

  [[nodiscard]] const std::shared_ptr<Copies>& copies() const { return copies_; }

  /// From now on this process takes images, and hands over what it has when it leaves.
  void serve();
  /// Comes before the members meet, so that all of them answer once one has entered.
  void serve(const View& view);
  void enter(const Group& group);
  /// As a save or a restore has left them.
  void note_keepers(const Pairs& pairs);
  /// The work is finished, so nothing is left to hand over.
  void finish();

  // These block until the images have been handed over, and need no worker. Any thread but the
  // control thread may call them, any number of times.
  /// If a last copy goes with this process, that is a failure of the node's `close`. Nobody has to
  /// hear of it unless a process is known to stay.
  void leave();
  /// Comes before the members count on this one's images of that checkpoint. False if they may not.
  bool pass_on_if_leaving(const Label& label);

 private:
  Courier::Answerer answerer();
  Bequest::Outcome hand_over(const Images& images);

  Channel node_;
  std::shared_ptr<Copies> copies_ = std::make_shared<Copies>();
  std::shared_ptr<Courier> courier_;
  Heir heir_;
  std::once_flag serves_calls_;
  std::once_flag serves_sessions_;

  std::mutex mutex_;
  Rank partner_;                                 ///< It has most of the images already.
  std::vector<Site> sites_;                      ///< By rank, as far as they are known.
  std::map<Rank, std::uint32_t> other_keepers_;  ///< Of its images, with their generations.
  std::map<Rank, std::uint32_t> members_;  ///< Their generations, in the last view that it entered.
  bool is_leaving_ = false;
};

}  // namespace landfall::checkpoint
