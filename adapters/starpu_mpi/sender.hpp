#pragma once

#include <atomic>
#include <memory>

#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Sends each handle once it is ready, in the order in which they become so.
class Sender {
 public:
  explicit Sender(Transfers& transfers) : transfers_(transfers) {}

  void send(Request request, std::int32_t priority, bool is_synchronous);

 private:
  struct Send;

  void handle_ready(std::unique_ptr<Send> send);
  void offer(std::unique_ptr<Send> send);
  void post(const Channel& channel, std::unique_ptr<Send> send, std::string_view label);

  Transfers& transfers_;
  std::atomic<std::size_t> waiting_aside_{0};
};

}  // namespace landfall::starpu_mpi
