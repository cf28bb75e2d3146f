#pragma once

#include <memory>

#include "landfall/ready_queue.hpp"

namespace landfall {

/// Runs callbacks one at a time and in completion order, on a queue that would reorder them.
class LANDFALL_API OrderedQueue final : public ReadyQueue {
 public:
  /// A callback's right to run alone. It is for a queue below this one that keeps a callback's
  /// thread after the callback has returned.
  class LANDFALL_API Turn {
   public:
    /// It is set as each callback starts.
    static Turn*& of_this_thread();

    /// Lets later callbacks start. Any thread may call it while the callback's own waits.
    virtual void pass_on() = 0;
    /// Must follow `pass_on`, on the callback's thread. It waits until no other callback runs.
    virtual void take_back() = 0;

   protected:
    ~Turn() = default;
  };

  explicit OrderedQueue(ReadyQueue& workers);

  void push(Batch batch) noexcept override;
  /// That of `workers`.
  [[nodiscard]] std::size_t backlog() const noexcept override;
  void confine_workers(std::span<const unsigned> cores) override;
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override;

 private:
  class Strand;
  std::shared_ptr<Strand> strand_;
};

}  // namespace landfall
