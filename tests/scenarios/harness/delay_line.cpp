// Delays and loses the packets of the TUN device slow0. Its input is a series of `Path` values.
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cstring>
#include <deque>

#include "harness/program.hpp"

using namespace landfall::scenario;

struct Path {
  double one_way_seconds;
  double loss_percent;
};

int main() {
  const int device = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  std::strcpy(request.ifr_name, "slow0");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (::ioctl(device, TUNSETIFF, &request) != 0) return 1;
  log_line("up");

  Path path{};
  std::deque<std::pair<double, std::string>> held;
  for (std::array<char, 65536> packet{};;) {
    std::array<pollfd, 2> files{{{device, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}}};
    ::poll(files.data(), files.size(), held.empty() ? -1 : 1);
    if (files[1].revents != 0 && ::read(STDIN_FILENO, &path, sizeof path) <= 0) return 0;
    for (int left = 256; left > 0; --left) {
      const ssize_t size = ::read(device, packet.data(), packet.size());
      if (size <= 0) break;
      if (::drand48() * 100 < path.loss_percent) continue;
      held.emplace_back(now() + path.one_way_seconds, std::string(packet.data(), size));
    }
    for (const double time = now(); !held.empty() && held.front().first <= time; held.pop_front()) {
      const std::string& due = held.front().second;
      [[maybe_unused]] const ssize_t written = ::write(device, due.data(), due.size());
    }
  }
}
