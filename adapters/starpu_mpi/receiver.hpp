#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Matches offers to the receives whose handles are ready, and keeps or parks the others.
class Receiver {
 public:
  /// Early messages get `budget_bytes` together. A larger one is kept only if it is alone.
  Receiver(Transfers& transfers, std::uint64_t budget_bytes)
      : transfers_(transfers), budget_bytes_(budget_bytes) {}

  /// Takes the channel's messages from now on.
  void serve(const Channel& offers);
  void receive(Request request, bool keeps_task_order);
  /// Ends the process if a receive waits for that peer, now or later.
  void handle_left(Rank peer);
  /// Logs the messages that have no receive. If it may, it ends the process where StarPU-MPI would.
  void report_leftovers(bool may_fail);
  bool lacks_budget();
  /// At least doubles it, up to a quarter of the host's memory. Beyond that it ends the process,
  /// if the ranks are sure to wait for ever.
  void raise_budget(bool is_sure);

 private:
  struct Arrival;
  using ArrivalRef = std::shared_ptr<Arrival>;
  using Key = std::tuple<Rank, ChannelId, Tag>;
  using Stream = std::pair<Rank, ChannelId>;  ///< MPI keeps the order only within one.

  void handle_offer(Offer offer);
  void handle_ready(Request request);
  Callback on_bytes_of(ArrivalRef arrival);
  void deliver(Arrival& arrival);

  // These need the mutex.
  void check_has_not_left(Rank peer) const;
  void add_matched(const ArrivalRef& arrival);
  void deliver_in_order(const Key& key);
  bool try_to_charge(Arrival& arrival);
  void unpark(Arrival& arrival);
  void await_budget(const Key& key);
  void unpark_what_fits();

  Transfers& transfers_;
  std::uint64_t budget_bytes_;
  std::optional<Channel> offers_;

  std::mutex mutex_;
  // Each of these has the oldest of a key first.
  std::multimap<Key, Request> receives_;   ///< Those without a message.
  std::multimap<Key, ArrivalRef> early_;   ///< Those without a receive.
  std::multimap<Key, ArrivalRef> parked_;  ///< Those that have no buffer either, by `parked_key`.
  std::multimap<Key, ArrivalRef>
      matched_;  ///< Those that wait for bytes, perhaps an earlier one's.
  /// The oldest parked one of each key, unless it is synchronous, by size and number.
  std::map<std::pair<std::uint64_t, std::uint64_t>, ArrivalRef> awaiting_budget_;
  /// For each stream, the highest number that has found a receive while others were early.
  std::map<Stream, std::uint64_t> newest_matched_;
  std::set<Rank> left_;
  std::uint64_t arrivals_ = 0;
  std::uint64_t charged_bytes_ = 0;
};

}  // namespace landfall::starpu_mpi
