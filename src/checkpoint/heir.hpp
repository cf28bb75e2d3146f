#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "checkpoint/copies.hpp"

namespace landfall::checkpoint {

/// Answers the members that leave, and takes their images. It runs on the control thread, so they
/// wait for no worker and for no call of this process's program.
class Heir : public std::enable_shared_from_this<Heir> {
 public:
  /// No view has it, so a member can also leave a view that has ended.
  static constexpr ChannelId channel_id = first_view_channel;

  /// The sender is leaving. Once all members are, the answer has a byte for each rank: 1 if it is.
  static constexpr Tag leaving_tag = 0;
  /// The sender wants that answer now.
  static constexpr Tag hurry_tag = 1;
  /// A list of `Listed`. The answer has a `Choice` for each.
  static constexpr Tag list_tag = 2;
  static constexpr Tag answer_tag = 3;
  /// Nothing is sent with it, so a receive ends when its source has gone.
  static constexpr Tag watch_tag = 4;

  struct Listed {
    ImageName name;
    std::uint64_t bytes = 0;
  };
  /// An image that is `wanted` then comes with its key as the tag. So does one that is
  /// `sheltered`, by a process that is no member yet and so could not hand it on.
  enum Choice : std::uint8_t { refused, held, wanted, sheltered };
  using Answer = std::vector<std::uint8_t>;

  explicit Heir(const Channel& node)
      : channel_(node.channel(channel_id)), is_leaving_(node.size()) {}

  [[nodiscard]] const std::shared_ptr<Copies>& copies() const { return copies_; }

  /// From the first call until the node closes, it answers.
  void serve(std::span<const Rank> members);
  /// Takes no more images, and waits for those that are on their way, and for its own answers.
  void stop_taking();

 private:
  void handle(const Message& message);
  void forget_when_gone(Rank leaver);
  Answer choose(const Message& list);
  bool take(Rank source, const Listed& image);
  void answer(Rank rank, Answer bytes);
  void note_done();

  Channel channel_;
  std::shared_ptr<Copies> copies_ = std::make_shared<Copies>();
  /// A post on a node that has closed completes inside the call.
  std::recursive_mutex mutex_;
  std::condition_variable_any has_changed_;
  std::vector<Rank> members_;
  Answer is_leaving_;
  std::set<Rank> waiting_;
  std::size_t pending_ = 0;
  bool is_serving_ = false;
  bool is_taking_ = true;
  bool has_warned_ = false;
};

}  // namespace landfall::checkpoint
