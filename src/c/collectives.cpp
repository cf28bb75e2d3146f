#include <functional>

#include "c/boundary.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

static_assert(landfall_sum == static_cast<int>(Reduce::sum));
static_assert(landfall_min == static_cast<int>(Reduce::min));
static_assert(landfall_max == static_cast<int>(Reduce::max));

Combiner to_combiner(landfall_type type, landfall_reduce reduce) {
  if (reduce > landfall_max) refuse("the operation is not a landfall_reduce");
  const auto how = static_cast<Reduce>(reduce);
  switch (type) {
    case landfall_int32:
      return Combiner::of<std::int32_t>(how);
    case landfall_int64:
      return Combiner::of<std::int64_t>(how);
    case landfall_uint32:
      return Combiner::of<std::uint32_t>(how);
    case landfall_uint64:
      return Combiner::of<std::uint64_t>(how);
    case landfall_float:
      return Combiner::of<float>(how);
    case landfall_double:
      return Combiner::of<double>(how);
  }
  refuse("the type is not a landfall_type");
}

void allreduce(Collectives& collectives, void* values, std::size_t count, Combiner combiner,
               Callback callback) {
  std::size_t size_bytes = 0;
  if (__builtin_mul_overflow(count, combiner.element_bytes, &size_bytes)) {
    refuse("the array's size overflows size_t");
  }
  collectives.allreduce_bytes(to_buffer(values, size_bytes), std::move(combiner),
                              std::move(callback));
}

}  // namespace

landfall_code landfall_collectives_create(const landfall_channel* channel, landfall_ranks members,
                                          landfall_collectives** collectives) {
  return create<Collectives>(collectives,
                             [&] { return new Collectives(unwrap(channel), to_sources(members)); });
}

void landfall_collectives_free(landfall_collectives* collectives) {
  delete reinterpret_cast<Collectives*>(collectives);
}

landfall_code landfall_barrier(landfall_collectives* collectives, landfall_callback callback,
                               void* context) {
  return guarded([&] { unwrap(collectives).barrier(to_callback(callback, context)); });
}

landfall_code landfall_allreduce(landfall_collectives* collectives, void* values, size_t count,
                                 landfall_type type, landfall_reduce how,
                                 landfall_callback callback, void* context) {
  return guarded([&] {
    allreduce(unwrap(collectives), values, count, to_combiner(type, how),
              to_callback(callback, context));
  });
}

landfall_code landfall_allreduce_with(landfall_collectives* collectives, void* values, size_t count,
                                      size_t element_bytes, const char* name,
                                      landfall_combine combine, landfall_callback callback,
                                      void* context) {
  return guarded([&] {
    required(combine, "the combining function");
    if (*required(name, "the reduction's name") == '\0') refuse("the reduction's name is empty");
    allreduce(unwrap(collectives), values, count,
              {std::bind_front(combine, context), element_bytes, Combiner::identity_named(name)},
              to_callback(callback, context));
  });
}

landfall_code landfall_multicast(landfall_collectives* collectives, landfall_ranks receivers,
                                 landfall_tag tag, const void* data, size_t size,
                                 landfall_callback callback, void* context,
                                 const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras) {
    unwrap(collectives)
        .multicast(to_sources(receivers), tag, to_buffer(data, size),
                   to_callback(callback, context), post);
  });
}

landfall_code landfall_receive_multicast(landfall_collectives* collectives, landfall_rank root,
                                         landfall_ranks receivers, landfall_tag tag, void* data,
                                         size_t size, landfall_callback callback, void* context,
                                         const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras) {
    unwrap(collectives)
        .receive_multicast(root, to_sources(receivers), tag, to_buffer(data, size),
                           to_callback(callback, context), post);
  });
}
