#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Sends each handle once it is ready, in the order in which they become so.
class Sender {
 public:
  /// It packs no more while its packed copies hold `budget_bytes`.
  Sender(Transfers& transfers, std::uint64_t budget_bytes)
      : transfers_(transfers), budget_bytes_(budget_bytes) {}

  /// Call it from the first job of `run_aside`. Earlier sends wait behind that job.
  void start(const Channel& offers);
  void send(Request request, std::int32_t priority, bool is_synchronous);

 private:
  struct Send {
    Request request;
    std::int32_t priority;
    bool is_synchronous;
    ChannelId channel = offers_channel;
    std::optional<Packed> packed{};

    [[nodiscard]] ChannelId parks_on() const {
      return request.parking + (is_synchronous ? synchronous : 0);
    }
  };

  void handle_ready(std::unique_ptr<Send> send);
  void post(std::unique_ptr<Send> send);
  void park(std::unique_ptr<Send> send);

  // These run aside.
  void post_what_fits();
  void drop_copy(Send& send);

  Transfers& transfers_;
  const std::uint64_t budget_bytes_;
  std::optional<Channel> offers_;
  std::atomic<std::size_t> waiting_aside_{1};  ///< `start` counts as one.
  std::deque<std::unique_ptr<Send>> awaiting_budget_;
  std::uint64_t packed_bytes_ = 0;
};

}  // namespace landfall::starpu_mpi
