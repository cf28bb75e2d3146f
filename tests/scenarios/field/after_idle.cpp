// Times a round trip of 1 MiB after 1 s and 7 s of quiet. The baseline follows 20 ms of quiet, so
// that it too starts on sleeping cores.
#include <map>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

int main() {
  return play([](const Node& node) {
    const Bytes out(mib);
    Bytes in(mib);
    const auto keep_busy = [&](int round_trips) {
      for (; round_trips > 0; --round_trips) round_trip(node, out, in);
    };
    keep_busy(60);
    std::map<int, Numbers> times;
    for (int round = 0; round < 3; ++round) {
      for (const int quiet_ms : {20, 1000, 20, 1000, 20, 7000}) {
        if (node.rank() == 0) sleep_for(quiet_ms / 1e3);
        times[quiet_ms].push_back(round_trip(node, out, in));
        keep_busy(10);
      }
    }
    const double baseline = median(times[20]);
    const double after_one = median(times[1000]) / baseline;
    const double after_seven = median(times[7000]) / baseline;
    if (node.rank() == 0) {
      report(std::max(after_one, after_seven) < 2,
             "{:.1f} times {:.1f} ms after 1 s, {:.1f} times after 7 s", after_one, baseline * 1e3,
             after_seven);
    }
    meet(node);
  });
}
