#include <optional>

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

landfall_post_options reporting_to(landfall_operation* operation) {
  landfall_post_options options{};
  options.struct_size = sizeof options;
  options.operation = operation;
  return options;
}

}  // namespace

landfall_code landfall_subscribe(const landfall_channel* channel, landfall_tag tag,
                                 const landfall_subscription_limits* limits,
                                 landfall_message_handler handler, landfall_callback ended,
                                 void* context, landfall_operation* operation) {
  const landfall_post_options options = reporting_to(operation);
  return landfall_subscribe_range(channel, tag, tag, limits, handler, ended, context, &options);
}

landfall_code landfall_subscribe_range(const landfall_channel* channel, landfall_tag first_tag,
                                       landfall_tag last_tag,
                                       const landfall_subscription_limits* limits,
                                       landfall_message_handler handler, landfall_callback ended,
                                       void* context, const landfall_post_options* options) {
  const auto hand_over = [handler, context](Message message) {
    const auto bytes = message.bytes();
    handler(context, holding(landfall_message{message.source(),
                                              message.tag(),
                                              bytes.data(),
                                              bytes.size(),
                                              to_nanoseconds(message.ready_at()),
                                              message.header(),
                                              {}},
                             message));
  };
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    required(handler, "the handler");
    detail::subscribe(unwrap(channel), {first_tag, last_tag}, to_limits(read_versioned(limits)),
                      hand_over, to_callback(ended, context), extras, {.at_once = post.at_once});
  });
}

void landfall_message_release(landfall_message* message) {
  guarded([&] { take_from<Message>(message); });
}

landfall_code landfall_on_offer(const landfall_channel* channel, landfall_tag first_tag,
                                landfall_tag last_tag, landfall_offer_handler handler,
                                landfall_callback ended, void* context,
                                landfall_operation* operation) {
  const landfall_post_options options = reporting_to(operation);
  return landfall_on_offer_with(channel, first_tag, last_tag, handler, ended, context, &options);
}

landfall_code landfall_on_offer_with(const landfall_channel* channel, landfall_tag first_tag,
                                     landfall_tag last_tag, landfall_offer_handler handler,
                                     landfall_callback ended, void* context,
                                     const landfall_post_options* options) {
  const auto hand_over = [handler, context](Offer offer) {
    handler(context,
            holding(landfall_offer{offer.source(), offer.tag(), offer.size(), offer.header(), {}},
                    offer));
  };
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    required(handler, "the handler");
    detail::on_offer(unwrap(channel), {first_tag, last_tag}, hand_over, to_callback(ended, context),
                     extras, {.at_once = post.at_once});
  });
}

landfall_code landfall_offer_accept(landfall_offer* offer, void* data, size_t size,
                                    landfall_callback callback, void* context) {
  return guarded([&] {
    take_from<Offer>(offer).accept(to_buffer(data, size), to_callback(callback, context));
  });
}

landfall_code landfall_offer_accept_scatter(landfall_offer* offer, const landfall_piece* pieces,
                                            size_t count, landfall_callback callback, void* context,
                                            const landfall_post_options* options) {
  std::optional<Offer> taken;  // First, so that options which are not valid reject it too.
  if (const landfall_code code = guarded([&] { taken = take_from<Offer>(offer); })) return code;
  return posted(options, [&](PostOptions post, detail::Extras) {
    taken->accept_scatter(to_buffers(pieces, count), to_callback(callback, context), post);
  });
}

void landfall_offer_reject(landfall_offer* offer) {
  guarded([&] { take_from<Offer>(offer).reject(); });
}
