// Streams between two hosts that share two networks, and with `cut` takes the busier one down.
// Usage: field_two_networks [cut]
#include <fstream>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

double bytes_received_on(const std::string& device) {
  double bytes = 0;
  std::ifstream table("/proc/self/net/dev");
  for (std::string word; table >> word;) {
    if (word == device + ':') table >> bytes;
  }
  return bytes;
}

void stream(const Node& node, bool cuts) {
  const bool judges = node.rank() == 0;
  const double rate = stream_gbit(node, 4 * mib, 8, 1, 2);
  const double on_second =
      bytes_received_on("eth1") / (bytes_received_on("eth0") + bytes_received_on("eth1"));
  if (judges && !cuts) {
    report(rate > 1.8, "{:.2f} Gbit/s over two links of 1, with {:.0f}% on the second", rate,
           100 * on_second);
  }
  if (!cuts) return;
  const std::jthread cutter([&] {
    if (!judges) return;
    sleep_for(0.5);
    on_second > 0.5 ? shell("ip link set eth1 down") : on_the_switch("ip link set v0 down");
  });
  const double after = stream_gbit(node, 4 * mib, 8, 11, 1);
  if (judges) report(after > 0.5, "{:.2f} Gbit/s on the link that is left", after);
}

}  // namespace

int main(int argc, char**) {
  return play([&](const Node& node) { stream(node, argc > 1); });
}
