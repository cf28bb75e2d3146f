#include "c/boundary.hpp"
#include "c/opaque.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

const Store& store_of(const landfall_store* store) {
  return *reinterpret_cast<const Store*>(required(store, "the store"));
}

/// The views are allocated now, since a callback has no way to report a lack of memory.
Store::GetAllCallback to_get_callback(landfall_get_callback callback, void* context,
                                      std::size_t count) {
  if (callback == nullptr) return {};
  return [callback, context, views = std::vector<landfall_pinned>(count)](
             const Completion& done, std::vector<Pinned> blocks) mutable {
    std::ranges::transform(blocks, views.begin(), [](Pinned& block) {
      return holding(landfall_pinned{block.data(), block.size(), {}}, block);
    });
    const landfall_completion view = view_of(done);
    TaskGroups::call(callback, context, &view, views.data(), blocks.size());
  };
}

}  // namespace

landfall_code landfall_store_create(const landfall_channel* channel,
                                    const landfall_store_options* options, landfall_store** store) {
  return create<Store>(store, [&] {
    const landfall_store_options given = read_versioned(options);
    StoreOptions chosen;
    override_if_set(chosen.cache_bytes, given.cache_bytes);
    override_if_set(chosen.unpinned_bytes, given.unpinned_bytes);
    override_if_set(chosen.waiting_gets, given.waiting_gets);
    chosen.warm_bytes = given.warm_bytes;
    return new Store(unwrap(channel), chosen);
  });
}

void landfall_store_free(landfall_store* store) { delete reinterpret_cast<Store*>(store); }

landfall_code landfall_store_publish(const landfall_store* store, landfall_block_key key,
                                     const void* data, size_t size, landfall_callback released,
                                     void* context) {
  return guarded(
      [&] { store_of(store).publish(key, to_buffer(data, size), to_callback(released, context)); });
}

landfall_code landfall_store_withdraw(const landfall_store* store, landfall_block_key key) {
  return guarded([&] { store_of(store).withdraw(key); });
}

landfall_code landfall_store_get(const landfall_store* store, const landfall_block_name* blocks,
                                 size_t count, landfall_get_callback callback, void* context,
                                 const landfall_get_options* options) {
  return guarded([&] {
    const landfall_get_options given = read_versioned(options);
    std::vector<BlockName> names;
    for (const landfall_block_name& name : to_span(blocks, count))
      names.push_back({name.owner, name.key});
    store_of(store).get_all(std::move(names), to_get_callback(callback, context, count),
                            {.priority = given.priority, .id = reinterpret_cast<GetId*>(given.id)});
  });
}

landfall_code landfall_store_cancel(const landfall_store* store, landfall_get_id get) {
  return guarded([&] { store_of(store).cancel(GetId{get}); });
}

void landfall_unpin(landfall_pinned* block) {
  guarded([&] { take_from<Pinned>(block); });
}
