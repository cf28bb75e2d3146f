#pragma once

#include <sys/types.h>

#include "os/descriptor.hpp"

namespace landfall::launch {

/// Tells whether a signal has gone to this process's children too, as at a shutdown, or when a
/// service is stopped. Under Slurm that depends on how the site tracks processes. The witness is an
/// idle child, in a session of its own as a rank is.
class SignalWitness {
 public:
  /// If there is no room for the child, it never has got a signal.
  SignalWitness();
  SignalWitness(const SignalWitness&) = delete;
  SignalWitness& operator=(const SignalWitness&) = delete;
  ~SignalWitness();

  /// Whether it has got that signal since it was last asked, or gets it within a moment.
  [[nodiscard]] bool has_got(int signal_number) const;

 private:
  os::Descriptor socket_;
  pid_t pid_;
};

}  // namespace landfall::launch
