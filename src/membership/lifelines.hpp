#pragma once

#include <map>
#include <memory>
#include <vector>

#include "os/descriptor.hpp"
#include "wire/member.hpp"

// A *lifeline* is the connection of a rank's latest direct report, which both ends leave open. The
// rank marks it with one more byte, and resets it when it has a newer one or stops reporting. So an
// orderly end after the mark comes from the rank's kernel, and shows that the process has died.
// Firewalls and relays end connections too, but the first reset them and the second get no mark.
namespace landfall::membership {

/// The rank's end.
class Lifeline {
 public:
  Lifeline() = default;
  Lifeline(const Lifeline&) = delete;
  Lifeline& operator=(const Lifeline&) = delete;
  ~Lifeline() { let_go(); }

  void renew(std::shared_ptr<os::Descriptor> socket);

 private:
  void let_go();

  std::shared_ptr<os::Descriptor> socket_;
};

/// The keeper's ends. They take a quarter of its descriptors at most.
class Lifelines {
 public:
  Lifelines();

  void hold(const wire::Member& process, std::shared_ptr<os::Descriptor> socket);
  /// Drops those that have ended, and returns the processes that seem to have died.
  std::vector<wire::Member> find_the_dead();

 private:
  struct Held {
    wire::Member process;
    std::shared_ptr<os::Descriptor> socket;
    bool is_marked = false;
  };

  std::size_t most_;
  std::multimap<std::uint64_t, Held> held_;  ///< By life, oldest first.
};

}  // namespace landfall::membership
