#include "hosts.hpp"
#include "landfall/adapters/onetbb.hpp"

namespace landfall::timing {
namespace {

class OneTbb {
 public:
  explicit OneTbb(int workers) : arena_(workers + 1), queue_(arena_) {}

  ReadyQueue& queue() { return queue_; }

  static void send(const Channel& channel, Rank destination, Tag tag, ConstBuffer block,
                   std::int32_t priority, Callback callback) {
    channel.send(destination, tag, block, std::move(callback), {.priority = priority});
  }
  static void receive(const Channel& channel, Rank source, Tag tag, MutableBuffer buffer,
                      std::int32_t priority, Callback callback) {
    channel.receive(source, tag, buffer, std::move(callback), {.priority = priority});
  }

 private:
  tbb::task_arena arena_;
  onetbb::ArenaQueue queue_;
};

}  // namespace

std::unique_ptr<replay::Messenger> join_on_onetbb(int workers) {
  return std::make_unique<Hosted<OneTbb>>(workers);
}

}  // namespace landfall::timing
