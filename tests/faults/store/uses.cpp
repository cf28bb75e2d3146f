// A model-made test of collectives as a program uses them. The first argument names the case.
#include "common.hpp"

// The owner keeps two reductions pending on one tag, and each callback posts the next. In its
// reduction number N every contributor gives {N, -N}, so the maximum is {N, -N} for some N, in
// whichever order the owner's posts count.
static void reduce_from_callbacks(Node& node) {
  constexpr long rounds = 20000;
  Collectives& all = node.collectives();
  std::vector<std::array<long, 2>> tiles(rounds, {-rounds, -rounds});
  Tally tally;
  std::atomic<long> posted = 0;
  std::mutex posting;
  std::function<void()> post = [&] {
    std::unique_lock lock(posting, std::defer_lock);
    if (control) lock.lock();
    if (const long n = posted++; n < rounds)
      all.reduce(Sources::any(), 7, tiles[n], Reduce::max,
                 [&](Completion done) { post(), tally.add(done); });
  };
  for (long n = 0; n < rounds && node.rank() != 0; ++n) {
    tiles[n] = {n, -n};
    all.contribute(0, 7, tiles[n], Reduce::max, [&](Completion done) { tally.add(done); });
  }
  meet(node);
  if (node.rank() == 0) post(), post();
  if (!within(30, [&] { return tally.good == rounds; }))
    quit("not all succeeded: " + tally.error());
  const auto is_mixed = [](const auto& tile) { return tile[0] != -tile[1]; };
  const auto first = std::ranges::find_if(tiles, is_mixed);
  if (node.rank() == 0 && first == tiles.end())
    judge(true, "each of %ld results is that of one reduction", rounds);
  if (node.rank() == 0 && first != tiles.end())
    judge(false, "%ld of %ld successful results mix two reductions, as of numbers %ld and %ld",
          std::ranges::count_if(tiles, is_mixed), rounds, -(*first)[1], (*first)[0]);
  meet(node);
  node.close();
}

// The same for a root that keeps two multicasts pending. All receivers must get the tiles in one
// order.
static void multicast_from_callbacks(Node& node) {
  constexpr long rounds = 20000;
  Collectives& all = node.collectives();
  std::vector<long> tiles(rounds);
  Tally tally;
  std::atomic<long> posted = 0;
  std::mutex posting;
  std::function<void()> post = [&] {
    std::unique_lock lock(posting, std::defer_lock);
    if (control) lock.lock();
    if (const long n = posted++; n < rounds)
      all.multicast(Sources::any(), 7, {&(tiles[n] = n), sizeof n},
                    [&](Completion done) { post(), tally.add(done); });
  };
  for (long n = 0; n < rounds && node.rank() != 0; ++n)
    all.receive_multicast(0, Sources::any(), 7, {&tiles[n], sizeof n},
                          [&](Completion done) { tally.add(done); });
  meet(node);
  if (node.rank() == 0) post(), post();
  if (!within(30, [&] { return tally.good == rounds; }))
    quit("not all succeeded: " + tally.error());
  if (node.rank() == node.size() - 1) AWAIT(node.send(1, 0, tiles, THEN));
  if (node.rank() == 1) {
    std::vector<long> theirs(rounds);
    AWAIT(node.receive(node.size() - 1, 0, theirs, THEN));
    const long differing = std::inner_product(tiles.begin(), tiles.end(), theirs.begin(), 0L,
                                              std::plus(), std::not_equal_to());
    judge(differing == 0, "two receivers got different tiles in %ld of %ld successful multicasts",
          differing, rounds);
  }
  meet(node);
  node.close();
}

// Rank 0 gathers floats and rank 1 integers of the same size. The control reduces them instead.
static void gather_other_types(Node& node) {
  const std::array<std::size_t, 2> counts{1, 1};
  std::array<float, 2> floats{1, 0};
  std::array<int, 2> integers{0, 2};
  const auto post = [&](auto& values) {
    return control ? TRY(node.collectives().allreduce(values, Reduce::sum, THEN))
                   : TRY(node.collectives().all_gather(values, counts, THEN));
  };
  const Completion done = node.rank() == 0 ? post(floats) : post(integers);
  if (node.rank() == 0 && done.ok())
    judge(false, "it succeeded, and rank 1's value 2 came as %g", floats[1]);
  if (node.rank() == 0 && !done.ok()) judge(true, "%s", done.error.message.c_str());
  node.close();
}

// Rank 1 contributes or multicasts with no callback, after rank 0 has left. The control sends
// instead.
static void without_callback(Node& node) {
  static std::array<long, 1> value{5};
  if (node.rank() == 0) return void(node.close());
  if (TRY(node.receive(0, 9, {}, THEN)).error.code != ErrorCode::peer_left)
    quit("rank 0 did not leave");
  if (control) {
    node.send(0, 7, value, {});
  } else if (argument(1) == 0) {
    node.collectives().contribute(0, 7, value, Reduce::sum, {});
  } else {
    node.collectives().multicast(0, 7, value, {});
  }
  pause_for(1);
  const Error error = node.close();
  judge(bool(error), "rank 0 never got the value, and close returned %s",
        error ? error.message.c_str() : "no error");
}

int main(int, char** argv) {
  const std::map<std::string, void (*)(Node&)> cases{
      {"reduce_from_callbacks", reduce_from_callbacks},
      {"multicast_from_callbacks", multicast_from_callbacks},
      {"gather_other_types", gather_other_types},
      {"without_callback", without_callback}};
  arguments = argv;
  ThreadPool pool(2);
  Node node = Node::join(Options::from_environment(), pool);
  cases.at(argv[1])(node);
}
