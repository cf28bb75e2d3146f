#include "c/boundary.hpp"
#include "c/opaque.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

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
