#pragma once

#include <cstdint>
#include <cstdlib>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "landfall/buffer.hpp"
#include "landfall/completion.hpp"
#include "landfall/idle_wait.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall {
class Channel;
}

namespace landfall::replay {

/// The little that the graph runner and the benchmarks need from a messaging system, so that the
/// same code drives Landfall and its peers. Any thread may post. Callbacks go to the ready queue.
class Messenger {
 public:
  /// Leaves the job.
  virtual ~Messenger() = default;

  [[nodiscard]] virtual Rank rank() const = 0;
  [[nodiscard]] virtual Rank size() const = 0;

  virtual void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
                    Callback callback) = 0;
  virtual void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
                       Callback callback) = 0;

  // The rest is optional: a system that detects no failures leaves it out.

  /// Runs `handler` on the ready queue when any rank is lost or aborts, perhaps more than once.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps the handler
  virtual void on_failure(std::function<void(const Error&)> /*handler*/) {}
  /// Gives up and tells the other ranks why. Afterwards no buffer is touched and no callback is
  /// queued. A system that cannot promise that ends the process, as MPI_Abort does.
  virtual void abort(std::string_view reason) {
    fmt::print(stderr, "rank {}: {}\n", rank(), reason);
    std::_Exit(EXIT_FAILURE);
  }
  /// From now on, records with `urgent_priority` take the system's fastest way. All ranks call it.
  virtual void open_urgent_channel() {}
  /// As `Node::note_work`.
  virtual void note_work(std::chrono::nanoseconds /*expected*/,
                         std::chrono::nanoseconds /*spent*/) {}
  /// Where one idle worker may sleep on the system's sockets, or null if it has no such place.
  [[nodiscard]] virtual std::unique_ptr<IdleWait> make_idle_wait() { return nullptr; }
  /// A channel for a store that relays popular blocks, or null if they must be sent to each
  /// consumer.
  [[nodiscard]] virtual const Channel* store_channel() { return nullptr; }
  /// The most sockets held at once, or 0 if the system does not count them. It may block.
  [[nodiscard]] virtual std::uint32_t peak_sockets() { return 0; }
  /// This rank's numeric address as the others reach it, or nothing. It may block.
  [[nodiscard]] virtual std::string host() { return {}; }
};

/// Joins the job that the environment describes.
using MessengerFactory = std::function<std::unique_ptr<Messenger>(ReadyQueue&)>;

}  // namespace landfall::replay
