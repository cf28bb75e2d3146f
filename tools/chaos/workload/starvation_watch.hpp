#pragma once

#include <thread>

#include "chaos/record/entries.hpp"
#include "chaos/record/log.hpp"

namespace landfall::chaos {

/// Records when one of the library's progress threads was kept from a core, by the kernel's
/// account. One that sleeps, or that is busy with its own work, is not.
class StarvationWatch {
 public:
  explicit StarvationWatch(const std::filesystem::path& path);

 private:
  void run(const std::stop_token& stop);

  Log<Starvation> log_;
  std::jthread thread_;
};

}  // namespace landfall::chaos
