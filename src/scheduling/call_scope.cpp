#include "landfall/call_scope.hpp"

#include "landfall/ready_queue.hpp"

namespace landfall {

constinit std::atomic<bool> CallScope::shares_closures_ = false;
constinit thread_local CallScope* CallScope::innermost_ = nullptr;

void CallScope::run_part(const Job* whole, Job* part) {
  innermost_ == nullptr ? part->run() : innermost_->handle_part(whole, part);
}

}  // namespace landfall
