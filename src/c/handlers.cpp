#include <memory>
#include <new>

#include "c/boundary.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

// A `Message` or `Offer` lives inside the C struct, so that handing one over allocates nothing. C
// moves it by copying its bytes, which suits both: neither holds a pointer into itself.

/// The struct's last word says whether it holds an object, so that giving it up twice is harmless.
template <typename View>
std::uint64_t& occupied(View& view) {
  return std::span(view.opaque).back();
}

template <typename View, typename Object>
View holding(View view, Object& object) {
  static_assert(sizeof(Object) < sizeof(view.opaque) && alignof(Object) <= alignof(std::uint64_t));
  ::new (view.opaque) Object(std::move(object));
  occupied(view) = 1;
  return view;
}

template <typename Object, typename View>
Object take_from(View* view) {
  if (view == nullptr || std::exchange(occupied(*view), 0) == 0) {
    refuse("the message or offer is null, or has been given up already");
  }
  Object* const held = std::launder(reinterpret_cast<Object*>(view->opaque));
  Object object = std::move(*held);
  std::destroy_at(held);
  return object;
}

SubscriptionLimits to_limits(const landfall_subscription_limits& given) {
  SubscriptionLimits limits;
  override_if_set(limits.bytes, given.bytes);
  override_if_set(limits.messages, given.messages);
  return limits;
}

}  // namespace

landfall_code landfall_subscribe(const landfall_channel* channel, landfall_tag tag,
                                 const landfall_subscription_limits* limits,
                                 landfall_message_handler handler, landfall_callback ended,
                                 void* context, landfall_operation* operation) {
  const auto hand_over = [handler, context](Message message) {
    const auto bytes = message.bytes();
    handler(context, holding(landfall_message{message.source(),
                                              message.tag(),
                                              bytes.data(),
                                              bytes.size(),
                                              to_nanoseconds(message.ready_at()),
                                              {}},
                             message));
  };
  return guarded([&] {
    required(handler, "the handler");
    detail::subscribe(unwrap(channel), tag, to_limits(read_versioned(limits)), hand_over,
                      to_callback(ended, context), id_into(operation));
  });
}

void landfall_message_release(landfall_message* message) {
  guarded([&] { take_from<Message>(message); });
}

landfall_code landfall_on_offer(const landfall_channel* channel, landfall_tag first_tag,
                                landfall_tag last_tag, landfall_offer_handler handler,
                                landfall_callback ended, void* context,
                                landfall_operation* operation) {
  const auto hand_over = [handler, context](Offer offer) {
    handler(context, holding(landfall_offer{offer.source(), offer.tag(), offer.size(), {}}, offer));
  };
  return guarded([&] {
    required(handler, "the handler");
    detail::on_offer(unwrap(channel), {first_tag, last_tag}, hand_over, to_callback(ended, context),
                     id_into(operation));
  });
}

landfall_code landfall_offer_accept(landfall_offer* offer, void* data, size_t size,
                                    landfall_callback callback, void* context) {
  return guarded([&] {
    take_from<Offer>(offer).accept(to_buffer(data, size), to_callback(callback, context));
  });
}

void landfall_offer_reject(landfall_offer* offer) {
  guarded([&] { take_from<Offer>(offer).reject(); });
}
