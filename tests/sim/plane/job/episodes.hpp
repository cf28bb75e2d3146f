#pragma once

#include <span>

#include "tests/sim/plane/job/cluster.hpp"

namespace landfall::sim::plane {

/// One fault in a working job, with the outcome and the deadlines that the manual gives for it.
/// It does nothing if the job has no place for that fault. The fault may still last when it
/// returns.
struct Episode {
  std::string_view name;
  void (*play)(Cluster&);
  bool may_need_an_operator = false;
  /// If it is the only kind, it may start the job's processes in its own way.
  void (*found)(Cluster&) = nullptr;
};

std::span<const Episode> episodes();

/// A pause, a cut or resets, which must cost only time. It is over when this returns.
void hiccup(Cluster& cluster);
/// Returns at a moment when the process is busy, since that is when a fault does most harm.
void catch_at_work(Process& process);
Hosts some_hosts(Cluster& cluster);

/// Faults that overlap, with no rule about time.
void storm(Cluster& cluster);

/// Ranks leave as planned, in waves that may overlap, and with or without successors.
void drain(Cluster& cluster);
void drain_in_a_storm(Cluster& cluster);

}  // namespace landfall::sim::plane
