#pragma once

#include <memory>

#include "landfall/ready_queue.hpp"

namespace landfall {

/// Runs callbacks one at a time and in completion order, on a queue that would reorder them.
class LANDFALL_API OrderedQueue final : public ReadyQueue {
 public:
  explicit OrderedQueue(ReadyQueue& workers);

  void push(Batch batch) noexcept override;
  /// That of `workers`.
  [[nodiscard]] std::size_t backlog() const noexcept override;
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override;
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override;
  void confine_workers(std::span<const unsigned> cores) override;
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override;

 private:
  class Strand;
  std::shared_ptr<Strand> strand_;
};

}  // namespace landfall
