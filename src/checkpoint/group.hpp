#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "checkpoint/placement.hpp"
#include "checkpoint/waiter.hpp"
#include "landfall/store.hpp"
#include "landfall/view.hpp"

namespace landfall::checkpoint {

/// Tells the kernel of this host from others. It is never 0.
std::uint64_t this_kernel();

/// The members of one view. All call these in the same order. Calls block, and throw `Exception`.
class Group {
 public:
  static constexpr unsigned collectives_channel = View::channel_count - 2;
  static constexpr unsigned store_channel = View::channel_count - 1;

  /// Each has tags of its own.
  enum class Lane : std::uint8_t { calls, folder, advance };

  Group(View view, Waiter waiter);

  /// The same members, for a second thread whose steps keep an order of their own. No drain or exit
  /// waits for those, and a member that leaves fails them without ending the view.
  [[nodiscard]] Group aside(Lane lane) const;
  [[nodiscard]] Lane lane() const { return lane_; }

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] Seat seat() const { return seat_; }
  [[nodiscard]] Rank rank_at(Seat seat) const { return view_.members()[seat]; }
  /// The leader acts for all, in the log and in a folder.
  [[nodiscard]] bool leads() const { return seat_ == 0; }
  [[nodiscard]] const std::vector<Site>& sites() const { return sites_; }
  [[nodiscard]] const Hosts& hosts() const { return hosts_; }
  [[nodiscard]] const Store& store() const { return *store_; }
  [[nodiscard]] const Waiter& waiter() const { return waiter_; }

  template <typename T, typename How>
  std::vector<T> reduce(std::vector<T> values, How how) {
    const auto kept = std::make_shared<std::vector<T>>(std::move(values));
    reduce_bytes(kept, *kept, Combiner::of<T>(how));
    return std::move(*kept);
  }
  template <typename T>
  T leaders(const T& value) {
    return reduce(std::vector{value}, [](const T& lower, const T&) { return lower; }).front();
  }

  /// The members that any of them names, in rising order.
  std::vector<Rank> unite(std::span<const Rank> ranks);

  /// Runs `step` here, and waits until every member has run its own. If one throws an error that
  /// `is_agreed`, this throws the same on all. Running out of memory counts as `try_again`.
  void together(const std::function<void()>& step);
  /// The same, but it returns that error.
  Error agree_on(const std::function<void()>& step);
  /// As `together`, for a step that only the leader takes.
  void by_leader(const std::function<void()>& step);

 private:
  /// `memory` owns the values.
  void reduce_bytes(std::shared_ptr<void> memory, MutableBuffer values, Combiner combiner);
  void reduce_aside(std::shared_ptr<void> memory, std::span<std::byte> values, Combiner combiner);
  std::vector<Site> gather_sites();

  View view_;
  Waiter waiter_;
  Seat seat_;
  Lane lane_ = Lane::calls;
  std::shared_ptr<Collectives> collectives_;  ///< Null in a group that works `aside`.
  std::shared_ptr<Store> store_;
  std::vector<Site> sites_;
  Hosts hosts_;
};

/// Whether all members get an error of this code, and the view goes on.
inline bool is_agreed(ErrorCode code) {
  return code == ErrorCode::bad_checkpoint || code == ErrorCode::invalid_argument ||
         code == ErrorCode::no_keeper || code == ErrorCode::try_again ||
         code == ErrorCode::save_skipped;
}

}  // namespace landfall::checkpoint
