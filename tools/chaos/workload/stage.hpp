#pragma once

#include "chaos/dice.hpp"
#include "chaos/workload/agenda.hpp"
#include "chaos/workload/ledger.hpp"
#include "chaos/workload/transfers.hpp"
#include "landfall/node.hpp"

namespace landfall::chaos {

/// What the parts of one rank's workload share. All of it belongs to the one worker, which runs
/// callbacks in the order of the ready queue: a loss is seen before anything that follows it.
struct Stage {
  const Node& node;
  Ledger& ledger;
  Dice dice;
  Posters posters{static_cast<unsigned>(dice.between(0, 3))};
  Transfers transfers{node, ledger, posters, dice.fork(1)};
  Agenda agenda{};
  bool closing = false;  ///< Then nothing more is posted.
};

}  // namespace landfall::chaos
