#include "landfall/ready_queue.hpp"

namespace landfall {
namespace {

class FunctionJob final : public Job {
 public:
  explicit FunctionJob(Function<void()> function) : function_(std::move(function)) {}

  void run() noexcept override {
    if (function_) function_();
    delete this;
  }
  [[nodiscard]] std::thread::id sleeper() const override { return function_.sleeper(); }

 private:
  Function<void()> function_;
};

}  // namespace

Job* Job::from(Function<void()> function) { return new FunctionJob(std::move(function)); }

}  // namespace landfall
