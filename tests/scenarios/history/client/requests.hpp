// Each function makes one kind of request, in a way that the dice pick, and records it.
#pragma once

#include <functional>
#include <landfall/landfall.hpp>
#include <vector>

#include "harness/program.hpp"

namespace landfall::scenario::history {

struct Transfer {
  u32 channel = 0;
  u64 tag = 0;
  u64 size = 0;
  int priority = 0;
  double cancel_percent = 0;
  std::function<void()> then{};  ///< Runs after the completion.
};

std::vector<Rank> ranks_in(u64 mask);
Sources sources_in(u64 mask);

void send(Rank destination, const Transfer& transfer);
void receive(u64 sources, const Transfer& transfer);
void subscribe(u32 channel, u64 tag, u64 typical_size, i64 duration);
void handle_offers(u32 channel, u64 first_tag, u64 last_tag, i64 duration);
void revoke(u32 channel);
void drain();

/// Cancels the sends and receives that have been pending for longer than the settings allow.
void cancel_stale_transfers();

}  // namespace landfall::scenario::history
