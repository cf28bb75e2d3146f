#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "landfall/buffer.hpp"
#include "landfall/completion.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::runtime {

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
};

/// Joins the job that the environment describes.
using MessengerFactory = std::function<std::unique_ptr<Messenger>(ReadyQueue&)>;

}  // namespace landfall::runtime
