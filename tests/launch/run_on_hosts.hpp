#pragma once

#include "tests/launch/fixture.hpp"

namespace landfall::launch {

/// A hosts file means fixed ports, so a job that joins gets a loopback of its own. Root takes no
/// user namespace, in which its pipes would be small whenever other tests hold many.
inline constexpr const char* isolate = R"(unshare --net true 2>/dev/null || as_root=--map-root-user
    set -- unshare $as_root --net \
    sh -c '/sbin/ip link set lo up && exec "$@"' sh "$@")";

/// Starts ranks through a stand-in for ssh, which like ssh passes on neither the environment nor
/// the working folder. It logs its arguments.
class RunOnHosts : public RunCommand {
 protected:
  RunOnHosts() {
    std::ofstream(file("hosts"))
        << "\xef\xbb\xbf# Saved on Windows\r\n127.0.0.2 slots=2\r\n127.0.0.3\r\n";
    std::ofstream(file("remote")) << R"(printf '%s\n' "$*" >>"$WORK/calls"; cd /
        exec env -i PATH="$PATH" WORK="$WORK" TMPDIR="$TMPDIR" HOST="$1" sh -c "$2")";
  }

  [[nodiscard]] Command on_hosts(const Command& rest) const {
    return wrapped({"--hosts", file("hosts"), "--remote-start", "sh " + file("remote").string()},
                   rest);
  }
};

}  // namespace landfall::launch
