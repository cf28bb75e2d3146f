// OpenMP tasks sum the blocks that the previous rank's tasks fill.
// landfall run -n 2 -- build/release/bin/openmp_example
#include <atomic>
#include <cstdint>
#include <iostream>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <numeric>
#include <vector>

struct Block {
  std::vector<std::uint64_t> values = std::vector<std::uint64_t>(512);
  landfall::openmp::Transfer transfer;
};

int main() {
  constexpr landfall::Tag blocks = 100;
  std::vector<Block> outbox(blocks);
  std::vector<Block> inbox(blocks);
  std::atomic<std::uint64_t> sum = 0;
  std::atomic<int> failures = 0;

  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  const landfall::Rank next = (node.rank() + 1) % node.size();
  const landfall::Rank previous = (node.rank() + node.size() - 1) % node.size();

  const auto succeeded = [&](const landfall::Completion& done) {
    if (!done.ok() && failures++ == 0) std::cerr << done.error.message << '\n';
    return done.ok();
  };
  for (landfall::Tag tag = 0; tag < blocks; ++tag) {
    node.receive(previous, tag, inbox[tag].values, inbox[tag].transfer.callback());
  }
#pragma omp parallel
#pragma omp single
  {
    landfall::openmp::Throttle throttle;
    for (landfall::Tag tag = 0; tag < blocks; ++tag) {
      Block* const out = &outbox[tag];
      Block* const in = &inbox[tag];
      omp_event_handle_t sent{};
      omp_event_handle_t received{};
      const auto admitted = throttle.admit(3);
#pragma omp task detach(sent)
      {
        std::iota(out->values.begin(), out->values.end(), tag);
        node.send(next, tag, out->values, out->transfer.callback());
        out->transfer.fulfil_when_done(sent, admitted);
      }
#pragma omp task detach(received) depend(out : *in)
      in->transfer.fulfil_when_done(received, admitted);
#pragma omp task depend(in : *in)
      if (succeeded(in->transfer.completion())) {
        sum += std::reduce(in->values.begin(), in->values.end());
      }
    }
  }
  for (const Block& out : outbox) succeeded(out.transfer.completion());
  if (failures > 0) return 1;
  std::cout << "sum " << sum << '\n';
}
