#include "c/boundary.hpp"
#include "landfall/report.hpp"
#include "node/inner_posts.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

static_assert(landfall_event_lost == static_cast<int>(PeerEvent::Kind::lost));
static_assert(landfall_event_left == static_cast<int>(PeerEvent::Kind::left));
static_assert(landfall_event_ready == static_cast<int>(PeerEvent::Kind::ready));
static_assert(landfall_event_readmitted == static_cast<int>(PeerEvent::Kind::readmitted));
static_assert(landfall_event_replaced == static_cast<int>(PeerEvent::Kind::replaced));

PeerEventHandler to_event_handler(landfall_event_handler handler, void* context) {
  if (handler == nullptr) return {};
  return [=](const PeerEvent& event) {
    const landfall_peer_event view{static_cast<landfall_event_kind>(event.kind), event.peer,
                                   event.generation, event.cause.c_str()};
    TaskGroups::call(handler, context, &view);
  };
}

}  // namespace

uint32_t landfall_generation(const landfall_node* node) {
  return node != nullptr ? unwrap(node).generation() : 0;
}

void landfall_note_work(const landfall_node* node, int64_t expected_ns, int64_t spent_ns,
                        const char* label) {
  using std::chrono::nanoseconds;
  if (node == nullptr) return;
  unwrap(node).note_work(nanoseconds(expected_ns), nanoseconds(spent_ns),
                         label != nullptr ? label : "");
}

const landfall_channel* landfall_node_channel(const landfall_node* node) {
  return node != nullptr ? c_channel(unwrap(node)) : nullptr;
}

landfall_collectives* landfall_node_collectives(const landfall_node* node) {
  return node != nullptr ? c_collectives(unwrap(node).collectives()) : nullptr;
}

landfall_code landfall_drain(const landfall_node* node, landfall_callback callback, void* context) {
  return guarded([&] { unwrap(node).drain(to_callback(callback, context)); });
}

landfall_code(landfall_close)(const landfall_node* node) {
  return guarded([&] {
    const Error error = unwrap(node).close();
    if (!error) return;
    // Without the macro, nothing tells whether the caller looks at the result.
    detail::log_warning(unwrap(node), "close returns an error: " + error.message);
    throw Exception(error.code, error.message);
  });
}

const landfall_node* landfall_close_unheard(const landfall_node* node) {
  guarded([&] { unwrap(node).close(); });
  return node;
}

landfall_code landfall_hear_close(const landfall_node* node) {
  return guarded([&] {
    if (const Error error = unwrap(node).close()) throw Exception(error.code, error.message);
  });
}

landfall_code landfall_on_peer_event(const landfall_node* node, landfall_event_handler handler,
                                     void* context) {
  return guarded([&] { unwrap(node).on_peer_event(to_event_handler(handler, context)); });
}

landfall_code landfall_watch(const landfall_node* node, landfall_ranks peers) {
  return guarded([&] { unwrap(node).watch(to_sources(peers)); });
}

landfall_code landfall_readmit(const landfall_node* node, landfall_rank peer,
                               landfall_callback callback, void* context) {
  return guarded([&] { unwrap(node).readmit(peer, to_callback(callback, context)); });
}

landfall_code landfall_inspect(const landfall_node* node, landfall_format format,
                               landfall_text_handler handler, void* context) {
  return guarded([&] {
    required(handler, "the handler");
    unwrap(node).inspect([=](const Snapshot& snapshot) {
      const std::string text =
          format == landfall_json ? to_json(snapshot) : to_prometheus(snapshot);
      TaskGroups::call(handler, context, text.c_str());
    });
  });
}
