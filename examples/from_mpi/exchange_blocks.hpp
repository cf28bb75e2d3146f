#pragma once

#include <atomic>
#include <iostream>
#include <landfall/landfall.hpp>
#include <latch>

#include "blocks.hpp"

/// What the loop in before.cpp becomes. The node's pool has one worker, which runs `consume`.
inline bool exchange_blocks(const landfall::Node& node, Blocks& blocks) {
  std::latch pending(std::ptrdiff_t{2} * Blocks::count);
  std::atomic<bool> failed = false;
  const auto finish = [&](const landfall::Completion& done) {
    if (!done.ok() && !failed.exchange(true)) std::cerr << done.error.message << '\n';
    pending.count_down();
  };
  for (int i = 0; i < Blocks::count; ++i) {
    node.receive(blocks.previous, i, blocks.inbox[i], [&, i](const landfall::Completion& done) {
      if (done.ok()) blocks.consume(i);
      finish(done);
    });
    node.send(blocks.next, i, blocks.outbox[i], finish);
  }
  pending.wait();
  return !failed;
}
