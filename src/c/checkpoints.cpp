#include "landfall/checkpoints.hpp"

#include <atomic>

#include "c/boundary.hpp"
#include "c/opaque.hpp"
#include "c/view.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

Checkpoints& checkpoints_of(landfall_checkpoints* checkpoints) {
  return *reinterpret_cast<Checkpoints*>(required(checkpoints, "the checkpoints"));
}

void hand_over(landfall_restore_callback callback, void* context, Restored restored) {
  std::vector<landfall_restored_block> blocks;
  try {
    blocks.reserve(restored.blocks.size());
  } catch (const std::bad_alloc&) {
    restored = {.error = {ErrorCode::no_room, "out of memory"}};
  }
  for (auto& [part, key, bytes] : restored.blocks)
    blocks.push_back({part, key, holding(landfall_pinned{bytes.data(), bytes.size(), {}}, bytes)});
  const landfall_restored result{static_cast<landfall_restored_state>(restored.state),
                                 restored.step,
                                 blocks.data(),
                                 blocks.size(),
                                 restored.has_fallen_back,
                                 restored.may_start_again};
  const Completion done{.error = std::move(restored.error)};
  const landfall_completion completion = view_of(done);
  TaskGroups::call(callback, context, &completion, &result);
}

/// Two workers may run a save's two callbacks at once, and in C they share a context. So the save's
/// own, which may well free that, runs after `released`, in whichever job ends last.
void run_in_order(Callback& released, Callback& saved) {
  if (!released || !saved) return;
  struct Meeting {
    void arrive() {
      if (has_one_come.exchange(true)) then(std::move(outcome));
    }
    Callback then;
    Completion outcome{};
    std::atomic<bool> has_one_come = false;
  };
  const auto meeting = std::make_shared<Meeting>();
  meeting->then = std::move(saved);
  released = [meeting, first = std::move(released)](Completion done) mutable {
    first(std::move(done));
    meeting->arrive();
  };
  saved = [meeting](Completion done) {
    meeting->outcome = std::move(done);
    meeting->arrive();
  };
}

}  // namespace

landfall_code landfall_checkpoints_create(const landfall_channel* node,
                                          const landfall_checkpoint_options* options,
                                          landfall_checkpoints** checkpoints) {
  return create<Checkpoints>(checkpoints, [&] {
    const landfall_checkpoint_options given = read_versioned(options);
    CheckpointOptions chosen;
    override_if_set(chosen.folder, given.folder);
    override_if_set(chosen.subject, given.subject);
    override_if_set(chosen.folder_every, std::min<std::uint64_t>(given.folder_every_ms, INT64_MAX));
    return new Checkpoints(unwrap(node), chosen);
  });
}

void landfall_checkpoints_free(landfall_checkpoints* checkpoints) {
  delete reinterpret_cast<Checkpoints*>(checkpoints);
}

landfall_code landfall_checkpoints_restore(landfall_checkpoints* checkpoints,
                                           const landfall_view* view, const landfall_part* parts,
                                           size_t count, landfall_restore_callback callback,
                                           void* context) {
  return guarded([&] {
    const std::span wanted = to_span(parts, count);
    Function<void(Restored)> then;
    if (callback != nullptr)
      then = [=](Restored restored) { hand_over(callback, context, std::move(restored)); };
    checkpoints_of(checkpoints)
        .restore(unwrap(view), {wanted.begin(), wanted.end()}, std::move(then));
  });
}

landfall_code landfall_checkpoints_save(landfall_checkpoints* checkpoints, uint64_t step,
                                        const landfall_saved_block* blocks, size_t count,
                                        landfall_callback callback, void* context) {
  return landfall_checkpoints_save_with(checkpoints, step, blocks, count, callback, context,
                                        nullptr);
}

landfall_code landfall_checkpoints_save_with(landfall_checkpoints* checkpoints, uint64_t step,
                                             const landfall_saved_block* blocks, size_t count,
                                             landfall_callback callback, void* context,
                                             const landfall_save_options* options) {
  return guarded([&] {
    const landfall_save_options given = read_versioned(options);
    std::vector<SavedBlock> saved;
    for (const landfall_saved_block& block : to_span(blocks, count)) {
      Pinned pin = given.pins != nullptr ? copy_from<Pinned>(given.pins[saved.size()]) : Pinned();
      saved.push_back({block.part, block.key, {block.data, block.size}, std::move(pin)});
    }
    Callback released = to_callback(given.released, context);
    Callback then = to_callback(callback, context);
    run_in_order(released, then);
    checkpoints_of(checkpoints)
        .save(step, std::move(saved), std::move(then), {std::move(released), given.to_folder});
  });
}

bool landfall_checkpoints_step_in_folder(landfall_checkpoints* checkpoints, uint64_t* step) {
  std::optional<std::uint64_t> found;
  const landfall_code code = guarded([&] {
    found = checkpoints_of(checkpoints).step_in_folder();
    if (found) *required(step, "the place for the step") = *found;
  });
  return code == landfall_ok && found;
}

landfall_code landfall_pin(const void* data, size_t size, void (*release)(void* context),
                           void* context, landfall_pinned* block) {
  return guarded([&] {
    struct Release {
      Release() = default;
      Release(const Release&) = delete;
      ~Release() {
        if (function != nullptr) function(context);
      }
      void (*function)(void*) = nullptr;
      void* context = nullptr;
    };
    required(block, "the place for the pin");
    const auto owner = std::make_shared<Release>();
    Pinned pin(to_buffer(data, size).bytes(), owner);
    // Only now, since a call that fails leaves the memory with its caller.
    owner->function = release;
    owner->context = context;
    *block = holding(landfall_pinned{data, size, {}}, pin);
  });
}

landfall_code landfall_checkpoints_finish(landfall_checkpoints* checkpoints,
                                          landfall_callback callback, void* context) {
  return guarded([&] { checkpoints_of(checkpoints).finish(to_callback(callback, context)); });
}

landfall_code landfall_deal_parts(const landfall_view* view, landfall_rank* owners,
                                  landfall_part count) {
  return guarded([&] {
    const std::vector<Rank> dealt = deal_parts(unwrap(view), count);
    if (count != 0) std::ranges::copy(dealt, required(owners, "the place for the owners"));
  });
}
