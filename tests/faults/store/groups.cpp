// Cases for multicasts and the other collectives.
#include "common.hpp"

// BYTES SECONDS: rank 0 multicasts one tile after another to all.
void multicast_rounds(Node& node) {
  Bytes tile(argument(1));
  const double end = now() + argument(2);
  long round = 0;
  for (std::vector<int> stop{0}; !stop[0]; ++round) {
    std::ranges::fill(tile, node.rank() ? 0 : round % 100 + 1);
    Tally tally;
    const auto then = [&](Completion done) { tally.add(done); };
    node.rank() ? node.collectives().receive_multicast(0, Sources::any(), round, tile, then)
                : node.collectives().multicast(Sources::any(), round, tile, then);
    if (!within(node.rank() ? 20 : 21, [&] { return tally.ended() > 0; })) {
      if (node.rank())
        printf("rank %u still waits for tile %ld\n", node.rank(), round), fflush(stdout),
            pause_for(5);
      return judge(false, "with no fault, multicast %ld of %zu bytes has not ended after 20 s",
                   round, tile.size());
    }
    if (tally.bad) quit(tally.error());
    if (std::ranges::count(tile, round % 100 + 1) != std::ssize(tile))
      return judge(false, "wrong bytes");
    stop[0] = now() > end;
    AWAIT(node.collectives().allreduce(stop, Reduce::max, THEN));
  }
  if (!node.rank()) judge(true, "%ld multicasts of %zu bytes ended", round, tile.size());
}

// Rank 3 of 4 dies in view 1. In later views, the others make a group with the default list of
// members, which is Sources::any().
void shrunk_view(Node& node) {
  View view = next_view(node);
  (void)TRY(view.collectives().barrier(THEN));
  if (!control && node.rank() == 3) pause_for(0.3), raise(SIGKILL);
  if (!control) within(20, [&] { return !TRY(view.collectives().barrier(THEN)).ok(); });
  const char* const kinds[] = {
      "an allreduce on a view's channel", "a multicast on a view's channel",
      "an all-gather on a view's channel", "an allreduce on a node's channel"};
  for (int kind = 0; kind < 4; ++kind) {
    view = next_view(node);
    const std::size_t members = view.members().size();
    if (members != (control ? 4 : 3)) quit("the view has the wrong size");
    Collectives group(kind == 3 ? node.channel(7) : view.channel(1));
    std::vector<int> values(kind == 2 ? members : 1, kind != 1 || !node.rank());
    const std::vector<std::size_t> counts(members, 1);
    const Completion done = kind == 2   ? TRY(group.all_gather(values, counts, THEN))
                            : kind != 1 ? TRY(group.allreduce(values, Reduce::sum, THEN))
                            : node.rank()
                                ? TRY(group.receive_multicast(0, Sources::any(), 1, values, THEN))
                                : TRY(group.multicast(Sources::any(), 1, values, THEN));
    if (!node.rank())
      judge(done.ok() && values[0] == int(kind % 3 ? 1 : members), "%s, among %zu live members: %s",
            kinds[kind], members, done.ok() ? "ok" : done.error.message.substr(0, 100).c_str());
    (void)TRY(view.collectives().barrier(THEN));
  }
  view = next_view(node);
  AWAIT(view.collectives().barrier(THEN));
  (void)node.close();
}

// COUNT: rank 0 posts that many multicasts of 4 KiB before the receivers post theirs.
void many_multicasts(Node& node) {
  const long count = argument(1);
  Collectives group(node.channel(1));
  Bytes tile(4096, 7), buffers(node.rank() ? 4096 * 64 : 0);
  Tally tally;
  if (!node.rank())
    for (long tag = 0; tag < count; ++tag)
      group.multicast(Sources::any(), tag, tile, [&](Completion done) { tally.add(done); });
  pause_for(1);
  (void)TRY(node.barrier(THEN));
  for (long tag = 0; node.rank() && tag < count && !tally.bad; ++tag) {
    if (tag % 64 == 0) within(80, [&] { return tally.ended() == tag; });
    group.receive_multicast(0, Sources::any(), tag,
                            std::span(buffers).subspan(tag % 64 * 4096, 4096),
                            [&](Completion done) { tally.add(done); });
  }
  if (node.rank()) return pause_for(90);
  // A refusal of single multicasts would do, if those that were accepted went on.
  within(70, [&] { return tally.ended() == count || (!tally.bad && tally.good >= 2000); });
  if (!tally.bad && tally.good < std::min(count, 2000L)) quit("too slow");
  judge(tally.good >= std::min(count, 2000L),
        "of %ld pending multicasts to %u ranks, %ld had succeeded and %ld failed %s", count,
        node.size() - 1, tally.good.load(), tally.bad.load(), tally.error().c_str());
  _exit(9);
}

// COUNT: every rank has that many allreduces of 8 bytes pending.
void many_allreduces(Node& node) {
  const long count = argument(1);
  Collectives group(node.channel(1));
  std::vector<std::vector<long>> values(count, {1});
  Tally tally;
  const auto post = [&] {
    for (auto& each : values)
      group.allreduce(each, Reduce::sum, [&](Completion done) { tally.add(done); });
  };
  const bool is_late = node.rank() == node.size() - 1;
  if (!is_late) post();
  meet(node);
  if (is_late) post();
  if (!within(80, [&] { return tally.ended() == count; })) quit("too slow");
  std::vector<double> most{resident_mib("VmHWM:")};
  AWAIT(node.collectives().allreduce(most, Reduce::max, THEN));
  if (!node.rank())
    judge(!tally.bad && most[0] <= 240,
          "with %ld allreduces of 8 bytes pending on %u ranks, a rank takes %.0f MiB, and %ld fail "
          "%s",
          count, node.size(), most[0], tally.bad.load(), tally.error().c_str());
  meet(node), (void)node.close();
}

int main(int, char** argv) {
  return run_case(argv, {{"multicast_rounds", multicast_rounds},
                         {"shrunk_view", shrunk_view},
                         {"many_multicasts", many_multicasts},
                         {"many_allreduces", many_allreduces}});
}
