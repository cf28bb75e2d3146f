#include <cstdlib>

#include "replay/graph/graph_file.hpp"
#include "replay/plan/plan.hpp"
#include "replay/resume/images.hpp"
#include "replay/run/cuts.hpp"
#include "tests/sim/choices.hpp"

namespace landfall::replay {
namespace {

Restored some_images(sim::Choices& script, const std::vector<PartId>& images, std::uint64_t step) {
  Restored restored{.state = Restored::State::saved, .step = step};
  for (const PartId image : images) {
    while (script.below(4) != 0) {
      const auto words = std::make_shared<std::vector<Rank>>(script.below(4));
      for (Rank& word : *words) word = script.mostly(script.below(4));
      const BlockKey key = script.one_in(4) ? digest_key : script.below(8);
      restored.blocks.push_back({image, key, Pinned(std::as_bytes(std::span(*words)), words)});
    }
  }
  return restored;
}

}  // namespace
}  // namespace landfall::replay

/// The input is the step and the blocks of a checkpoint whose checksums are sound. `landfall
/// replay` must give an error, or find a block for each task that the checkpoint stands for.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  using namespace landfall;
  using namespace landfall::replay;
  static const Graph graph = parse_graph(
      "task,rank,work_us,bytes,inputs\n0,2,1,8,\n1,0,1,8,0\n2,2,1,8,0 1\n3,1,1,8,1\n4,2,1,8,1 2 "
      "3\n");
  static const Plan plan(graph, {3});
  static const std::array parts{plan.part(0), plan.part(1), plan.part(2)};

  sim::Choices script({data, size});
  Layout layout({{{0}}, {{1}}, script.pick<Hands>({{{2}}, {{0}}, {{0, 1}, {1, 1}}})},
                [](Rank name) -> const Part& { return parts[name]; });
  const Rank rank = script.below(2);
  const auto step = script.mostly<std::uint64_t>(script.below(8));
  try {
    SavedState saved(layout, rank,
                     [&](const auto& images) { return some_images(script, images, step); });
    const Remainder rest = remainder_of(layout, rank, saved.cut());
    if (saved.blocks_for(rest).size() != rest.given) std::abort();
    const Cuts cuts(rest.part, saved.cut(), 2, 0);
  } catch (const Exception&) {
    return 0;
  }
  return 0;
}
