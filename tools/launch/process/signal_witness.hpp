#pragma once

#include <sys/types.h>

#include "os/descriptor.hpp"

namespace landfall::launch {

/// Tells whether a signal has gone to this process's children too. That depends on how a site's
/// Slurm tracks processes: by cgroup, it signals only a task's own process, unless told otherwise.
/// The witness is an idle child, in a session of its own as a rank is.
class SignalWitness {
 public:
  /// Make it before any connection, of which it would keep a copy open.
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
