#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>

#include "net/control_loop.hpp"

namespace landfall::detail {

/// Keeps a send or receive that is refused through its callback from shifting later messages. The
/// program may post on before it hears of such a refusal. Any thread may use this class.
///
/// A post that is not valid leaves a placeholder on its tag, which fails whatever it matches.
///
/// After one that only lacked room, the next post on its tag may be meant to take its place or to
/// follow it. That is clear only if it is the very same post again, so any other revokes the
/// channel. Such a gap ends as a pending post in its place would: with an earlier post that is
/// cancelled, or with its peer's session.
class Refusals final : public protocol::GapObserver {
 public:
  explicit Refusals(net::ControlLoop& loop) : loop_(loop) {}

  /// Call it before each post, with the `failure` set on one that is refused. It may set that
  /// itself.
  void note_post(protocol::Operation& post, Rank job_size) {
    if (post.failure || has_gaps_.load(std::memory_order_acquire)) [[unlikely]]
      keep_order(post, job_size);
  }

  void note_refused(const protocol::Operation& post) override;
  void note_cancel(const protocol::Operation& first) override;
  void note_session(Rank peer, bool is_live, bool is_loss, std::uint64_t order) override;

 private:
  using Kind = protocol::Operation::Kind;
  /// Posts that must keep their order. Receives with several sources have the rank `several`.
  using Line = std::tuple<ChannelId, Tag, Kind, Rank>;
  static constexpr Rank several = ~Rank{0};
  /// A hash of a post's peers, its header and every piece of its buffer.
  using Likeness = std::size_t;
  static constexpr std::uint64_t not_yet = UINT64_MAX;
  /// The refused posts of one gap that name the same peers.
  struct Run {
    std::uint64_t last_id = 0;
    std::uint64_t first_order = not_yet;
    std::uint64_t last_order = not_yet;
  };
  /// Empty for any source.
  using Peers = std::vector<Rank>;
  /// Of one peer, in the `order` of posts.
  struct Absence {
    std::uint64_t lost_after = 0;
    std::uint64_t back_after = 0;
  };
  /// What a post that lacked room leaves on its line.
  struct Gap {
    std::optional<Likeness> repeat;               ///< Empty if no post may fill it.
    std::shared_ptr<std::atomic<bool>> is_heard;  ///< Its callback has started, or it has none.
    std::map<Peers, Run> runs;
  };

  using Gaps = std::map<Line, Gap>;

  /// While a tag has a gap of receives from several sources, all its receives are on that line.
  [[nodiscard]] Line line_of(const protocol::Operation& post) const;
  /// Forgets the runs that have ended. True if it is heard and has none left.
  bool is_over(Gap& gap) const;
  /// For a receive from several sources: an open gap of one of them, a heard one if there is any.
  const Gap* gap_among_sources_of(const protocol::Operation& receive);
  [[nodiscard]] bool has_ended(const Peers& peers, const Run& run) const;
  void keep_order(protocol::Operation& post, Rank job_size);
  /// False if the channel must be revoked.
  bool mind_gaps(protocol::Operation& post);
  void post_placeholder(const protocol::Operation& refused, Sources peers);

  net::ControlLoop& loop_;
  std::atomic<bool> has_gaps_ = false;
  std::mutex mutex_;
  Gaps gaps_;
  std::map<Rank, Absence> absences_;
  std::shared_ptr<void> placeholders_ = std::make_shared<char>();  ///< Each holds a reference.
};

}  // namespace landfall::detail
