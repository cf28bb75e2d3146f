#include "scheduling/open_node.hpp"

#include <atomic>
#include <cstdlib>
#include <new>

#include "landfall/ready_queue.hpp"

namespace landfall {
namespace {

std::atomic<std::size_t> open_nodes = 0;
std::atomic<bool> is_exiting = false;

}  // namespace

scheduling::OpenNode::OpenNode() {
  // The node's queue exists by now, so exit() calls this before it destroys that queue.
  if (std::atexit([] { is_exiting = true; }) != 0) throw std::bad_alloc();
  ++open_nodes;
}

scheduling::OpenNode::~OpenNode() { --open_nodes; }

bool ReadyQueue::exits_under_a_node() noexcept { return is_exiting && open_nodes > 0; }

}  // namespace landfall
