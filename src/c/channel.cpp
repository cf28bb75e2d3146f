#include "c/boundary.hpp"

using namespace landfall;
using namespace landfall::c;

landfall_code landfall_channel_create(const landfall_channel* sibling, uint32_t id,
                                      landfall_channel** channel) {
  return create<Channel>(channel, [&] { return new Channel(unwrap(sibling).channel(id)); });
}

void landfall_channel_free(landfall_channel* channel) {
  delete reinterpret_cast<Channel*>(channel);
}

landfall_rank landfall_own_rank(const landfall_channel* channel) {
  return channel != nullptr ? unwrap(channel).rank() : 0;
}

landfall_rank landfall_size(const landfall_channel* channel) {
  return channel != nullptr ? unwrap(channel).size() : 0;
}

landfall_code landfall_hold_drains(const landfall_channel* channel, landfall_drain_hold** hold) {
  return create<DrainHold>(hold, [&] { return new DrainHold(unwrap(channel).hold_drains()); });
}

void landfall_drain_hold_release(landfall_drain_hold* hold) {
  delete reinterpret_cast<DrainHold*>(hold);
}

landfall_code landfall_revoke(const landfall_channel* channel, const char* reason) {
  return guarded([&] { unwrap(channel).revoke(reason != nullptr ? reason : ""); });
}

static_assert(LANDFALL_MAX_URGENT_BYTES == max_urgent_bytes);

landfall_code landfall_make_urgent(const landfall_channel* channel) {
  return guarded([&] { unwrap(channel).make_urgent(); });
}

landfall_code landfall_send(const landfall_channel* channel, landfall_rank destination,
                            landfall_tag tag, const void* data, size_t size,
                            landfall_callback callback, void* context,
                            const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    const ConstBuffer block = to_buffer(data, size);
    detail::send(unwrap(channel), destination, tag, {&block, 1}, to_callback(callback, context),
                 post, extras);
  });
}

landfall_code landfall_send_gather(const landfall_channel* channel, landfall_rank destination,
                                   landfall_tag tag, const landfall_const_piece* pieces,
                                   size_t count, landfall_callback callback, void* context,
                                   const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    detail::send(unwrap(channel), destination, tag, to_buffers(pieces, count),
                 to_callback(callback, context), post, extras);
  });
}

landfall_code landfall_send_copy(const landfall_channel* channel, landfall_rank destination,
                                 landfall_tag tag, const void* data, size_t size,
                                 landfall_callback callback, void* context,
                                 const landfall_post_options* options) {
  ErrorCode refusal = ErrorCode::ok;  // A full budget is routine, so it costs no exception.
  const landfall_code code = posted(options, [&](PostOptions post, detail::Extras) {
    refusal = unwrap(channel).send_copy(destination, tag, to_buffer(data, size),
                                        to_callback(callback, context), post);
  });
  return refusal == ErrorCode::ok ? code : record(refusal, meaning_of(refusal));
}

landfall_code landfall_on_room(const landfall_channel* channel, landfall_task task, void* context) {
  return guarded([&] {
    required(task, "the task");
    unwrap(channel).on_room([task, context] { task(context); });
  });
}

landfall_code landfall_receive(const landfall_channel* channel, landfall_ranks sources,
                               landfall_tag tag, void* data, size_t size,
                               landfall_callback callback, void* context,
                               const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    const MutableBuffer buffer = to_buffer(data, size);
    detail::receive(unwrap(channel), to_sources(sources), tag, {&buffer, 1},
                    to_callback(callback, context), post, extras);
  });
}

landfall_code landfall_receive_scatter(const landfall_channel* channel, landfall_ranks sources,
                                       landfall_tag tag, const landfall_piece* pieces, size_t count,
                                       landfall_callback callback, void* context,
                                       const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras extras) {
    detail::receive(unwrap(channel), to_sources(sources), tag, to_buffers(pieces, count),
                    to_callback(callback, context), post, extras);
  });
}

landfall_code landfall_cancel(const landfall_channel* channel, landfall_operation operation) {
  return guarded([&] { unwrap(channel).cancel(static_cast<OperationId>(operation)); });
}
