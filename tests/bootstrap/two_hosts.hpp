#pragma once

#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"

namespace landfall::test {

inline constexpr const char* dead_end_bridge = R"(link add docker0 type bridge
link add inner type veth peer name outer
link set outer master docker0 up
link set inner up
link set docker0 up
addr add 172.17.0.1/16 dev docker0
)";

/// Two hosts with one working link. Each has interfaces that look just as good, and come first.
struct TwoHosts {
  TwoHosts() {
    for (const Host* host : {&a, &b}) host->ip(dead_end_bridge);
    a.ip("addr add 192.168.7.1/24 dev inner");
    b.ip("addr add 192.168.7.2/24 dev inner");
    a.connect(b, "cable");
  }

  void use_ipv4() const {
    a.ip("addr add 10.9.0.1/24 dev cable");
    b.ip("addr add 10.9.0.2/24 dev cable");
  }

  /// `layout` has the letter of each rank's host.
  template <typename MakeOptions>
  std::vector<Joining> start(std::string_view layout, MakeOptions make_options) const {
    std::vector<Joining> joinings;
    for (Rank rank = 0; rank < layout.size(); ++rank) {
      const Options options = make_options(rank, static_cast<Rank>(layout.size()));
      joinings.push_back(
          (layout[rank] == 'a' ? a : b).start([options] { return bootstrap::join(options); }));
    }
    return joinings;
  }

  [[nodiscard]] std::vector<Joining> start_by_folder(std::string_view layout,
                                                     const std::string& interface = "") const {
    return start(layout, [&](Rank rank, Rank size) {
      Options options = files.by_folder(rank, size);
      options.interface = interface;
      return options;
    });
  }

  Host a;
  Host b;
  JobFiles files;
};

/// The third host has a link only to the first.
struct ThreeHosts : TwoHosts {
  ThreeHosts() {
    use_ipv4();
    a.connect(c, "second");
    a.ip("addr add 10.9.1.1/24 dev second");
    c.ip("addr add 10.9.1.3/24 dev second");
  }

  Host c;
};

}  // namespace landfall::test
