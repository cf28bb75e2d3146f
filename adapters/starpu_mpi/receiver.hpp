#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <tuple>
#include <vector>

#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Matches offers to the receives whose handles are ready, and keeps or parks the others.
class Receiver {
 public:
  /// Early messages get `budget_bytes` together. A larger one is kept only if it is alone.
  Receiver(Transfers& transfers, std::uint64_t budget_bytes)
      : transfers_(transfers), budget_bytes_(budget_bytes) {}

  /// Takes the channel's messages from now on.
  void serve(const Channel& channel);
  void receive(Request request, bool keeps_task_order);

 private:
  struct Arrival;
  using ArrivalRef = std::shared_ptr<Arrival>;
  using Key = std::tuple<ChannelId, Rank, Tag>;

  void handle_offer(const Channel& channel, Offer offer);
  void handle_ready(Request request);
  Callback on_bytes_of(ArrivalRef arrival);
  /// Once the arrival has both its bytes and its receive.
  void deliver(ArrivalRef arrival);
  void unpack_and_finish(Arrival& arrival);
  void unpack(Arrival& arrival);

  // These need the mutex.
  bool try_to_charge(Arrival& arrival);
  void unpark(Arrival& arrival);
  void refund(const Arrival& arrival);

  Transfers& transfers_;
  const std::uint64_t budget_bytes_;

  std::mutex mutex_;
  std::multimap<Key, Request> receives_;  ///< Those without a message, oldest first for each key.
  std::multimap<Key, ArrivalRef> early_;  ///< Those without a receive, likewise.
  std::map<std::uint64_t, ArrivalRef> awaiting_budget_;  ///< By their numbers.
  std::uint64_t arrivals_ = 0;
  std::uint64_t charged_bytes_ = 0;
};

}  // namespace landfall::starpu_mpi
