#include "net/urgent_readers.hpp"

#include <pthread.h>

#include "memory/guarded.hpp"
#include "net/hand_out.hpp"
#include "net/progress_thread.hpp"
#include "net/seat.hpp"
#include "os/affinity.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {

using namespace std::chrono_literals;
using protocol::UrgentLane;

UrgentReaders::UrgentReaders(Network& network, ReadyQueue& queue, const protocol::Usher& usher,
                             Cores cores)
    : queue_(queue),
      usher_(usher),
      cores_(std::move(cores)),
      pollers_(network.make_urgent_pollers(2)) {}

void UrgentReaders::start() {
  if (is_stopping_) return;
  threads_.reserve(pollers_.size());
  for (unsigned index = 0; index < pollers_.size(); ++index)
    threads_.push_back(start_spare_thread([this, index] { run(pollers_[index], index); }));
}

void UrgentReaders::stop() {
  if (is_stopping_.exchange(true)) return;
  for (Poller& poller : pollers_) poller.wake();
  for (os::Thread& thread : threads_) thread.join();
}

void UrgentReaders::run(Poller& poller, unsigned index) {
  take_role(protocol::control_loop, {});
  pthread_setname_np(pthread_self(), "lf-urgent");
  const auto scratch = std::make_unique<UrgentLane::Scratch>();
  for (protocol::Time seated_at{}; !is_stopping_;) {
    if (const protocol::Time now = os::ElapsedClock::now(); now - seated_at >= 50ms) {
      seated_at = now;
      if (const std::vector<unsigned> cores = cores_(); !cores.empty())
        os::confine_this_thread(part_of(cores, index, pollers_.size(), /*avoided=*/~0U));
    }
    for (const epoll_event& event : poller.wait(true)) read(event.data.u64, *scratch);
  }
}

void UrgentReaders::read(protocol::Token token, UrgentLane::Scratch& scratch) {
  UrgentLane& lane = *usher_.lane();
  const memory::GuardedTurn turn;
  for (bool has_more = true; has_more;) {
    UrgentLane::Harvest harvest = lane.read(token, scratch);
    has_more = harvest.has_more;
    if (harvest.jobs.empty()) continue;
    protocol::UrgentReport::ReaderScope scope;  // NOLINT(misc-const-correctness): jobs change it
    hand_out(std::move(harvest.jobs), queue_);
    lane.note_pushed(harvest, !scope.has_declined);
  }
}

}  // namespace landfall::net
