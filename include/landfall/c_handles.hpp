#pragma once

#include "landfall/collectives.hpp"
#include "landfall/landfall.h"
#include "landfall/node.hpp"
#include "landfall/store.hpp"

/// For programs that are part C++ and part C. A C handle is the C++ object's address, so these lend
/// the object: it must outlive the handle, and C must not free it.
namespace landfall {

inline const landfall_node* c_node(const Node& node) {
  return reinterpret_cast<const landfall_node*>(&node);
}
inline const landfall_channel* c_channel(const Channel& channel) {
  return reinterpret_cast<const landfall_channel*>(&channel);
}
inline landfall_collectives* c_collectives(Collectives& collectives) {
  return reinterpret_cast<landfall_collectives*>(&collectives);
}
inline const landfall_store* c_store(const Store& store) {
  return reinterpret_cast<const landfall_store*>(&store);
}
inline landfall_queue* c_queue(ReadyQueue& queue) {
  return reinterpret_cast<landfall_queue*>(&queue);
}

}  // namespace landfall
