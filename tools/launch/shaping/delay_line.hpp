#pragma once

#include <chrono>
#include <string>
#include <thread>

#include "launch/shaping/stalls.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

/// Takes the frames that enter an isolated port of a bridge, and sends each on through the bridge
/// after a delay. It stands in for netem, which many kernels lack.
class DelayLine {
 public:
  /// The devices are in the namespaces of the process whose folder in /proc is `holder`.
  DelayLine(const std::string& holder, const std::string& port, const std::string& bridge,
            std::chrono::microseconds delay, Stalls stalls);
  ~DelayLine();

 private:
  void forward(Stalls stalls) const;

  std::chrono::microseconds delay_;
  os::Descriptor socket_;
  os::Descriptor stop_;
  int bridge_index_;
  std::thread thread_;
};

}  // namespace landfall::launch
