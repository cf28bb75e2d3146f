#include "c/boundary.hpp"
#include "landfall/thread_pool.hpp"

using namespace landfall;
using namespace landfall::c;

landfall_code landfall_idle_wait_create(const landfall_node* node, landfall_idle_wait** wait) {
  return create<IdleWait>(wait, [&] { return unwrap(node).make_idle_wait().release(); });
}

void landfall_idle_sleep(landfall_idle_wait* wait) { reinterpret_cast<IdleWait*>(wait)->sleep(); }

bool landfall_idle_wake(landfall_idle_wait* wait) {
  return reinterpret_cast<IdleWait*>(wait)->wake();
}

void landfall_idle_wait_free(landfall_idle_wait* wait) { delete reinterpret_cast<IdleWait*>(wait); }

landfall_code landfall_pool_cooperate(landfall_queue* pool, const landfall_node* node) {
  return guarded([&] {
    auto* const workers = dynamic_cast<ThreadPool*>(&unwrap(pool));
    if (workers == nullptr) refuse("the queue is not from landfall_pool_create");
    workers->cooperate([&] { return unwrap(node).make_idle_wait(); });
  });
}
