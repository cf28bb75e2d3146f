#pragma once

#include <map>
#include <memory>
#include <vector>

#include "os/descriptor.hpp"
#include "wire/member.hpp"

// A *lifeline* is the connection of a rank's latest direct report, which both ends leave open. The
// rank marks it with one more byte, resets it when it has reported elsewhere, and sends a farewell
// when it stops reporting. So an orderly end after the mark comes from the rank's kernel, and shows
// that the process has died, with no word to another keeper.
// Firewalls and relays end connections too, but the first reset them and the second get no mark.
namespace landfall::membership {

/// The rank's end.
class Lifeline {
 public:
  Lifeline() = default;
  Lifeline(const Lifeline&) = delete;
  Lifeline& operator=(const Lifeline&) = delete;
  ~Lifeline();

  void renew(std::shared_ptr<os::Descriptor> socket);
  void let_go();

 private:
  std::shared_ptr<os::Descriptor> socket_;
};

/// The keeper's ends. They take a quarter of its descriptors at most.
class Lifelines {
 public:
  struct End {
    wire::Member process;
    bool has_closed;  ///< Otherwise it seems to have died.
  };

  Lifelines();

  void hold(const wire::Member& process, std::shared_ptr<os::Descriptor> socket);
  /// Drops those that have ended.
  std::vector<End> find_ends();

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
