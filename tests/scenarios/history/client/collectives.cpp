#include <algorithm>
#include <bit>
#include <cmath>
#include <landfall/collectives.hpp>
#include <memory>
#include <vector>

#include "history/client/buffer.hpp"
#include "history/client/rank.hpp"
#include "history/client/requests.hpp"
#include "history/client/workload.hpp"

namespace landfall::scenario::history {
namespace {

/// What all members agree on for one collective.
struct Round {
  Collectives& group;
  u32 channel;
  u64 number;
  u64 members;
  u64 key;  ///< The values follow from it.
  u64 bytes;

  [[nodiscard]] Record& open(Kind kind, u64 ranks) const {
    Record& record = open_record(kind, channel);
    record.detail = number;
    record.ranks = ranks;
    record.size = bytes;
    return record;
  }
};

void barrier(const Round& round) {
  Record& record = round.open(Kind::barrier, round.members);
  const Posting posting(record);
  round.group.barrier([&record](Completion completion) { complete(record, completion); });
}

/// The map from x to factor * x + offset. Such maps do not commute, so they show a wrong order.
struct Affine {
  u64 factor;
  u64 offset;
  bool operator==(const Affine&) const = default;
};

void compose_maps(const Round& round) {
  const auto value_of = [key = round.key](u64 rank, u64 index) {
    return Affine{payload_word(key + rank, index + 1) | 1, payload_word(key - rank, index + 7)};
  };
  const auto compose = [](const Affine& first, const Affine& then) {
    return Affine{first.factor * then.factor, first.offset * then.factor + then.offset};
  };
  const auto values = std::make_shared<std::vector<Affine>>(round.bytes / sizeof(Affine));
  for (u64 index = 0; index < values->size(); ++index) {
    (*values)[index] = value_of(node->rank(), index);
  }
  Record& record = round.open(Kind::allreduce, round.members);
  const Posting posting(record);
  round.group.allreduce(*values, compose, [=, &record](Completion completion) {
    const std::vector<Rank> members = ranks_in(record.ranks);
    for (u64 index = 0; completion.ok() && index < values->size(); ++index) {
      Affine expected{1, 0};
      for (const Rank rank : members) expected = compose(expected, value_of(rank, index));
      if (expected != (*values)[index]) note(record, wrong_result);
    }
    complete(record, completion);
  });
}

/// The record gets a hash of the sums, since every member must have the very same bits.
void add_doubles(const Round& round) {
  const auto value_of = [key = round.key](u64 rank, u64 index) {
    return double(payload_word(key + rank, index + 1) >> 11) / (1 + rank * 977);
  };
  const auto values = std::make_shared<std::vector<double>>(round.bytes / sizeof(double));
  for (u64 index = 0; index < values->size(); ++index) {
    (*values)[index] = value_of(node->rank(), index);
  }
  Record& record = round.open(Kind::allreduce, round.members);
  const Posting posting(record);
  round.group.allreduce(*values, Reduce::sum, [=, &record](Completion completion) {
    const std::vector<Rank> members = ranks_in(record.ranks);
    for (u64 index = 0; completion.ok() && index < values->size(); ++index) {
      double expected = 0;
      for (const Rank rank : members) expected += value_of(rank, index);
      if (std::abs(expected - (*values)[index]) > 1e-12 * expected) note(record, wrong_result);
      record.payload_id = mix(record.payload_id ^ std::bit_cast<u64>((*values)[index]));
    }
    complete(record, completion);
  });
}

void multicast(const Round& round, Dice& agreed) {
  Rank root = 0;
  do {
    root = agreed.below(node->size());
  } while ((round.members >> root & 1) == 0);
  const u64 receivers =
      (agreed.percent(50) ? round.members : round.members & agreed.any()) & ~(1ULL << root);
  const u64 tag = agreed.below(2);
  const bool is_root = root == node->rank();
  if (receivers == 0 || (!is_root && (receivers >> node->rank() & 1) == 0)) return;

  const auto buffer = std::make_shared<Buffer>(round.bytes + (is_root ? 0 : dice.below(3)), false);
  if (is_root) buffer->fill(round.key);
  Record& record =
      round.open(is_root ? Kind::multicast : Kind::receive_multicast, receivers | 1ULL << root);
  record.refers_to = root;
  const auto finish = [&record, buffer, is_root, key = round.key](Completion completion) {
    if (!is_root && completion.ok() &&
        (completion.size != record.size || !is_payload(buffer->whole().first(record.size), key) ||
         !is_unwritten(buffer->whole().subspan(record.size)))) {
      note(record, wrong_result);
    }
    complete(record, completion);
    Buffer::quarantine(record, buffer);
  };
  const Sources to = Sources::of(ranks_in(receivers));
  const Posting posting(record);
  if (is_root) {
    round.group.multicast(to, tag, buffer->whole(), finish);
  } else {
    round.group.receive_multicast(root, to, tag, buffer->whole(), finish);
  }
}

u64 draw_bytes(Dice& agreed) {
  if (agreed.percent(60)) return draw_size(agreed, agreed.below(large));
  if (agreed.percent(80)) return draw_size(agreed, large);
  return std::min(draw_size(agreed, huge), 6 * mib);
}

void run_rounds(u32 channel, u64 members, Dice agreed) {
  Collectives group(node->channel(channel), sources_in(members));
  for (u64 number = 0, count = 1 + agreed.below(6); number < count; ++number) {
    const u64 choice = agreed.below(5);
    const Round round{group, channel, number, members, agreed.any(), draw_bytes(agreed)};
    if (choice == 0) barrier(round);
    if (choice == 1) compose_maps(round);
    if (choice == 2) add_doubles(round);
    if (choice > 2) multicast(round, agreed);
  }
}

}  // namespace

void start_collectives(u64 slot, bool is_missed) {
  Dice agreed{mix(settings.seed * 7919 + slot)};
  if (!agreed.percent(settings.collective_share)) return;
  const u64 members = agreed.percent(50) ? all_ranks() : agreed.below(1ULL << node->size());
  const u32 channel = 1'000'000 + slot;
  if ((members >> node->rank() & 1) == 0) return;
  if (is_missed) return revoke(channel);
  run_anywhere(dice.below(dice.among({1, millisecond, 100 * millisecond})),
               [=] { run_rounds(channel, members, agreed); });
}

}  // namespace landfall::scenario::history
