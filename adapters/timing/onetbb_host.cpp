#include "hosts.hpp"
#include "landfall/adapters/onetbb.hpp"

namespace landfall::timing {
namespace {

class OneTbb : public PlainPosts {
 public:
  explicit OneTbb(int workers) : arena_(workers + 1), queue_(arena_) {}

  ReadyQueue& queue() { return queue_; }

 private:
  tbb::task_arena arena_;
  onetbb::ArenaQueue queue_;
};

}  // namespace

std::unique_ptr<replay::Messenger> join_on_onetbb(int workers) {
  return std::make_unique<Hosted<OneTbb>>(workers);
}

}  // namespace landfall::timing
