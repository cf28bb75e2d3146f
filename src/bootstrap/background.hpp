#pragma once

#include <chrono>
#include <csignal>
#include <future>
#include <string_view>
#include <system_error>
#include <utility>

#include "bootstrap/failure.hpp"
#include "os/thread.hpp"

namespace landfall::bootstrap {

/// For a call to a server that cannot be interrupted. The thread is left behind if it takes longer
/// than `patience`.
template <typename Work>
auto in_background(std::string_view purpose, std::chrono::milliseconds patience, Work work) {
  std::packaged_task<decltype(work())()> task(std::move(work));
  auto result = task.get_future();
  os::Thread thread;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  try {
    thread = os::Thread(std::move(task));
  } catch (const std::system_error& error) {
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    give_up("cannot start a thread to {}: {}", purpose, error.what());
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  result.wait_for(patience) == std::future_status::ready ? thread.join() : thread.detach();
  return result;
}

}  // namespace landfall::bootstrap
