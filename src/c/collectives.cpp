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

Combiner to_combiner(landfall_combine combine, void* context, std::size_t element_bytes,
                     const char* name) {
  required(combine, "the combining function");
  if (*required(name, "the reduction's name") == '\0') refuse("the reduction's name is empty");
  return {std::bind_front(combine, context), element_bytes, Combiner::identity_named(name)};
}

Combiner to_combiner(const landfall_combiner* given) {
  required(given, "the combiner");
  if (given->combine == nullptr && given->name == nullptr && given->element_bytes == 0)
    return to_combiner(given->type, given->how);
  Combiner own = to_combiner(given->combine, given->context, given->element_bytes, given->name);
  own.at_once = given->at_once;
  return own;
}

/// Of the array that is made of blocks with these numbers of elements.
std::size_t size_of(std::span<const std::size_t> counts, std::size_t element_bytes) {
  std::size_t size_bytes = 0;
  for (const std::size_t count : counts) {
    std::size_t block_bytes = 0;
    if (__builtin_mul_overflow(count, element_bytes, &block_bytes) ||
        __builtin_add_overflow(size_bytes, block_bytes, &size_bytes)) {
      refuse("the array's size overflows size_t");
    }
  }
  return size_bytes;
}

void allreduce(Collectives& collectives, void* values, const std::size_t count, Combiner combiner,
               Callback callback) {
  const MutableBuffer array = to_buffer(values, size_of({&count, 1}, combiner.element_bytes));
  collectives.allreduce_bytes(array, std::move(combiner), std::move(callback));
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

landfall_code landfall_collectives_set_priority(landfall_collectives* collectives,
                                                int32_t priority) {
  return guarded([&] { unwrap(collectives).set_priority(priority); });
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
    allreduce(unwrap(collectives), values, count,
              to_combiner(combine, context, element_bytes, name), to_callback(callback, context));
  });
}

landfall_code landfall_allreduce_by(landfall_collectives* collectives, void* values, size_t count,
                                    const landfall_combiner* combiner, landfall_callback callback,
                                    void* context) {
  return guarded([&] {
    allreduce(unwrap(collectives), values, count, to_combiner(combiner),
              to_callback(callback, context));
  });
}

landfall_code landfall_reduce_scatter(landfall_collectives* collectives, void* values,
                                      const size_t* counts, size_t members,
                                      const landfall_combiner* combiner, landfall_callback callback,
                                      void* context) {
  return guarded([&] {
    const std::span blocks(required(counts, "the list of counts"), members);
    Combiner how = to_combiner(combiner);
    const MutableBuffer array = to_buffer(values, size_of(blocks, how.element_bytes));
    unwrap(collectives)
        .reduce_scatter_bytes(array, blocks, std::move(how), to_callback(callback, context));
  });
}

landfall_code landfall_all_gather(landfall_collectives* collectives, void* values,
                                  const size_t* counts, size_t members, size_t element_bytes,
                                  landfall_callback callback, void* context) {
  return guarded([&] {
    const std::span blocks(required(counts, "the list of counts"), members);
    unwrap(collectives)
        .all_gather_bytes(to_buffer(values, size_of(blocks, element_bytes)), blocks, element_bytes,
                          to_callback(callback, context));
  });
}

landfall_code landfall_reduce_tile(landfall_collectives* collectives, landfall_ranks contributors,
                                   landfall_tag tag, void* tile, size_t count,
                                   const landfall_combiner* combiner, landfall_callback callback,
                                   void* context, const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras) {
    Combiner how = to_combiner(combiner);
    const MutableBuffer array = to_buffer(tile, size_of({&count, 1}, how.element_bytes));
    unwrap(collectives)
        .reduce_bytes(to_sources(contributors), tag, array, std::move(how),
                      to_callback(callback, context), post);
  });
}

landfall_code landfall_contribute(landfall_collectives* collectives, landfall_rank owner,
                                  landfall_tag tag, const void* values, size_t count,
                                  const landfall_combiner* combiner, landfall_callback callback,
                                  void* context, const landfall_post_options* options) {
  return posted(options, [&](PostOptions post, detail::Extras) {
    Combiner how = to_combiner(combiner);
    const ConstBuffer array = to_buffer(values, size_of({&count, 1}, how.element_bytes));
    unwrap(collectives)
        .contribute_bytes(owner, tag, array, std::move(how), to_callback(callback, context), post);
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
