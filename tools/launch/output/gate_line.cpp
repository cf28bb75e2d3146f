#include "launch/output/gate_line.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <set>

#include "launch/process/system.hpp"

// The keeper sends a `FinishingView`, and gets it back if that may finish.
namespace landfall::launch {
namespace {

bool receive(int line, FinishingView& view, int flags) {
  return TEMP_FAILURE_RETRY(::recv(line, &view, sizeof view, flags)) == sizeof view;
}

void send(int line, const FinishingView& view) {
  ::send(line, &view, sizeof view, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

GateServer::GateServer(std::shared_ptr<LocalGate> gate) {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
          "connect to the keeper");
  own_end_ = os::Descriptor(ends[0]);
  keepers_end_ = os::Descriptor(ends[1]);
  thread_ = std::jthread([gate = std::move(gate), line = ends[0]] {
    for (FinishingView view; receive(line, view, 0);) {
      if (gate->may_finish(view)) send(line, view);
    }
  });
}

GateServer::~GateServer() { ::shutdown(own_end_.get(), SHUT_RDWR); }

membership::MayFinish gate_of_launcher() {
  return [cleared = std::make_shared<std::set<FinishingView>>()](const membership::Job& stage) {
    for (FinishingView view; receive(STDIN_FILENO, view, MSG_DONTWAIT);) cleared->insert(view);
    if (cleared->contains(FinishingView::of(stage))) return true;
    send(STDIN_FILENO, FinishingView::of(stage));
    return false;
  };
}

}  // namespace landfall::launch
