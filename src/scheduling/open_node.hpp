#pragma once

namespace landfall::scheduling {

/// Lasts while a node may push, so that `ReadyQueue::exits_under_a_node` can tell.
class OpenNode {
 public:
  OpenNode();
  OpenNode(const OpenNode&) = delete;
  OpenNode& operator=(const OpenNode&) = delete;
  ~OpenNode();
};

}  // namespace landfall::scheduling
