#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <tuple>

#include "net/control_loop.hpp"

namespace landfall::detail {

/// The places on their tags of sends and receives that were refused through their callbacks.
///
/// The program posts on before it hears of such a refusal. So a placeholder takes the place, and
/// fails whatever it matches, and later messages still meet their own receives.
///
/// A post that only lacked room may be made again. Its place therefore stays an open *gap* until
/// the program repeats it, or posts something else on that tag. Posts that come before it can have
/// heard are refused too, so that it can repeat them all in order. Any thread may use this class.
class Gaps {
 public:
  explicit Gaps(net::ControlLoop& loop) : loop_(loop) {}

  /// Call it before each post, with the `failure` set on one that is refused.
  void note_post(protocol::Operation& post, Rank job_size) {
    if (post.failure || has_any_.load(std::memory_order_acquire)) [[unlikely]]
      keep_places(post, job_size);
  }

 private:
  using Kind = protocol::Operation::Kind;

  /// Posts that must keep their order.
  struct Line {
    Kind kind;
    ChannelId channel;
    Tag tag;
    Rank peer;  ///< `several` for a receive that names more than one.

    auto operator<=>(const Line&) const = default;
  };
  using Place = std::pair<Line, std::uint64_t>;  ///< With the number of the refusal.
  /// What a repeated post has in common with the first: its buffer, size and header too.
  using Likeness = std::tuple<Line, const void*, std::uint64_t, std::uint32_t>;
  using ByLikeness = std::multimap<Likeness, std::uint64_t>;
  struct Gap {
    Sources peers;
    std::shared_ptr<std::atomic<bool>> is_heard;  ///< Its callback has started.
    /// The same of the last post so far that met the limit itself, if that has a callback.
    std::shared_ptr<std::atomic<bool>> is_cause_heard;
    ByLikeness::iterator likeness;
  };
  using ByPlace = std::map<Place, Gap>;

  static constexpr Rank several = max_ranks;

  void keep_places(protocol::Operation& post, Rank job_size);
  bool close_gap_repeated_by(const Likeness& likeness);
  [[nodiscard]] std::shared_ptr<std::atomic<bool>> unheard_cause_on(const Line& line) const;
  Gap& open_gap(protocol::Operation& refused, const Likeness& likeness, const Sources& peers);
  void fill_gaps_before(const Line& line);
  void post_placeholder(const Line& line, Sources peers, ErrorCode refusal);
  void erase(ByPlace::iterator gap);

  net::ControlLoop& loop_;
  std::atomic<bool> has_any_ = false;
  std::recursive_mutex mutex_;  ///< A queue may run a callback inside a post.
  ByPlace gaps_;
  ByLikeness by_likeness_;
  std::uint64_t refusals_ = 0;
  std::shared_ptr<void> placeholders_ = std::make_shared<char>();  ///< Each holds a reference.
};

}  // namespace landfall::detail
