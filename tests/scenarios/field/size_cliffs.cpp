// Times one kind of exchange at each power of two, and at eight bytes more.
// Usage: field_size_cliffs round_trip|stream|allreduce
#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

double time_stream(const Node& node, const Bytes& out, std::vector<Bytes>& inboxes) {
  std::latch over(inboxes.size());
  if (node.rank() == 1) {
    for (Bytes& inbox : inboxes) node.receive(0, 1, inbox, count_down(over));
  }
  meet(node);
  const double began = now();
  if (node.rank() == 0) {
    for (u64 left = inboxes.size(); left > 0; --left) node.send(1, 1, out, count_down(over));
  }
  over.wait();
  return now() - began;
}

double time_allreduce(const Node& node, Numbers& values) {
  std::latch over(1);
  const double began = now();
  node.collectives().allreduce(values, Reduce::sum, count_down(over));
  over.wait();
  return now() - began;
}

void add_times(const Node& node, std::string_view kind, u64 size, Numbers& times) {
  const Bytes out(size);
  Numbers values(size / sizeof(double));
  std::vector<Bytes> inboxes(kind == "stream" ? 32 : 1, out);
  for (int left = kind == "stream" ? 6 : 20; left > 0; --left) {
    times.push_back(kind == "stream"      ? time_stream(node, out, inboxes)
                    : kind == "allreduce" ? time_allreduce(node, values)
                                          : round_trip(node, out, inboxes[0]));
  }
}

void find_worst_cliff(const Node& node, std::string_view kind) {
  std::pair<double, u64> worst{};
  for (u64 edge = 4 * kib; edge <= mib; edge *= 2) {
    Numbers at_edge;
    Numbers beyond;
    for (int round = 0; round < 7; ++round) {
      add_times(node, kind, edge, at_edge);
      add_times(node, kind, edge + 8, beyond);
    }
    worst = std::max(worst, {median(beyond) / median(at_edge), edge / kib});
    if (node.rank() != 0) continue;
    log_line("{} KiB: {:.0f} us, and 8 bytes more {:.0f} us", edge / kib, median(at_edge) * 1e6,
             median(beyond) * 1e6);
  }
  if (node.rank() == 0)
    report(worst.first < 1.5, "{:.2f} times at {} KiB", worst.first, worst.second);
  meet(node);
}

}  // namespace

int main(int, char** argv) {
  return play([&](const Node& node) { find_worst_cliff(node, argv[1]); });
}
