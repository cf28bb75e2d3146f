// Rank 1 floods ranks 2 and up with records. Each receiver notes when the library called its ready
// queue's `push`. For each incarnation that its input names, it logs the last such time.
#include <iostream>
#include <map>

#include "harness/program.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

const u64 incarnation = setting("INCARNATION", 0);
ThreadPool* pool;
const Node* node;
double batch_pushed_at;
std::map<u64, double> last_push_by_sender;

struct DatingQueue final : ReadyQueue {
  void push(Batch batch) noexcept override {
    pool->submit([time = now(), jobs = std::move(batch)]() mutable {
      batch_pushed_at = time;
      jobs.run_all();
    });
  }
};

void keep_sending(Rank peer) {
  node->send(peer, 1, ConstBuffer(&incarnation, sizeof incarnation), [peer](Completion done) {
    if (done.ok()) keep_sending(peer);
  });
}

void keep_receiving(u64& sender) {
  node->receive(1, 1, MutableBuffer(&sender, sizeof sender), [&sender](Completion done) {
    if (!done.ok()) return;
    last_push_by_sender[sender] = batch_pushed_at;
    keep_receiving(sender);
  });
}

}  // namespace

int main() {
  pool = new ThreadPool(1);
  DatingQueue queue;
  node = join_or_exit(queue);
  pool->submit([] {
    static std::array<u64, 512> inboxes;
    const bool floods = node->rank() == 1 && node->generation() == 0;
    for (u64& inbox : inboxes) {
      if (node->rank() > 1) keep_receiving(inbox);
      for (Rank peer = 2; floods && peer < node->size(); ++peer) keep_sending(peer);
    }
  });
  for (u64 sender = 0; std::cin >> sender;) {
    pool->submit([sender] { log_line("last {:.6f}", last_push_by_sender[sender]); });
  }
  ::_exit(0);
}
