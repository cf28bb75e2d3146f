#include "c/view.hpp"

#include <memory>

#include "landfall/recovery.hpp"
#include "protocol/base/allocation.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

/// For a job, from which an exception would end the process.
landfall_view* wrap(const View& view) {
  if (!view) return nullptr;
  const protocol::AllocationScope scope(true);
  auto handle = std::make_unique<landfall_view>();
  handle->view = view;
  for (unsigned i = 0; i < View::channel_count; ++i) handle->channels.push_back(view.channel(i));
  if (const std::optional<Commit>& commit = view.committed())
    handle->committed = {commit->number, commit->note.data(), commit->note.size()};
  return handle.release();
}

/// What `get` returns for the view, or else a zero.
template <typename Get>
auto read(const landfall_view* view, Get get) {
  decltype(get(view->view)) result{};
  guarded([&] { result = get(unwrap(view)); });
  return result;
}

Commit commit_of(const landfall_commit& commit) {
  const auto note = to_span(static_cast<const char*>(commit.note), commit.note_size);
  return {commit.number, {note.begin(), note.end()}};
}

Callback listener_of(bool at_once, landfall_callback callback, void* context) {
  Callback then = to_callback(required(callback, "the callback"), context);
  return at_once ? Callback(AtOnce(std::move(then))) : std::move(then);
}

}  // namespace

landfall_code landfall_next_view(const landfall_node* node, landfall_view_handler handler,
                                 void* context) {
  return guarded([&] {
    required(handler, "the handler");
    unwrap(node).next_view([=](NextView next) {
      const Completion done{std::move(next.error)};
      const landfall_completion result = view_of(done);
      TaskGroups::call(handler, context, &result, wrap(next.view));
    });
  });
}

bool landfall_calls_for_next_view(landfall_code code) {
  return calls_for_next_view(static_cast<ErrorCode>(code));
}

landfall_code landfall_run_in_views(const landfall_node* node, landfall_view_work work,
                                    void* context, const landfall_recovery_options* options) {
  return guarded([&] {
    required(work, "the work");
    const landfall_recovery_options given = read_versioned(options);
    RecoveryOptions chosen;
    override_if_set(chosen.time_for_keeper,
                    std::min<std::uint64_t>(given.time_for_keeper_ms, INT64_MAX));
    if (given.on_setback != nullptr) {
      chosen.on_setback = [tell = to_callback(given.on_setback, context)](
                              const Error& error) mutable { tell({.error = error}); };
    }
    const auto work_or_throw = [=](const View& view) {
      const std::unique_ptr<landfall_view> handle(wrap(view));
      const landfall_code code = work(context, handle.get());
      if (code != landfall_ok)
        throw Exception(static_cast<ErrorCode>(code), landfall_code_meaning(code));
    };
    run_in_views(unwrap(node), work_or_throw, std::move(chosen));
  });
}

landfall_code landfall_view_on_end(const landfall_view* view, bool at_once,
                                   landfall_callback callback, void* context) {
  return guarded([&] { unwrap(view).on_end(listener_of(at_once, callback, context)); });
}

landfall_code landfall_view_on_notice(const landfall_view* view, bool at_once,
                                      landfall_callback callback, void* context) {
  return guarded([&] { unwrap(view).on_notice(listener_of(at_once, callback, context)); });
}

const landfall_notice* landfall_view_notice(const landfall_view* view) {
  return read(view, [=](const View& known) -> const landfall_notice* {
    Notice notice = known.notice();
    if (!notice) return nullptr;
    const std::scoped_lock lock(view->mutex);
    if (view->notices.empty() || view->notices.back().first != notice) {
      auto& [kept, shown] = view->notices.emplace_back(std::move(notice), landfall_notice{});
      const bool has_deadline = kept.deadline != Notice().deadline;
      const std::uint64_t since_1970 =
          kept.deadline.time_since_epoch() / std::chrono::milliseconds(1);
      shown = {kept.leaving.data(), kept.leaving.size(), kept.coming.data(), kept.coming.size(),
               has_deadline ? since_1970 : UINT64_MAX};
    }
    return &view->notices.back().second;
  });
}

void landfall_view_free(landfall_view* view) { delete view; }

uint64_t landfall_view_number(const landfall_view* view) {
  return read(view, std::mem_fn(&View::number));
}

size_t landfall_view_size(const landfall_view* view) {
  return read(view, std::mem_fn(&View::members)).size();
}

const landfall_rank* landfall_view_members(const landfall_view* view) {
  return read(view, std::mem_fn(&View::members)).data();
}

uint32_t landfall_view_generation_of(const landfall_view* view, landfall_rank member) {
  return read(view, [=](const View& known) { return known.generation_of(member); });
}

landfall_rank landfall_view_host_of(const landfall_view* view, landfall_rank member) {
  return read(view, [=](const View& known) { return known.host_of(member); });
}

const landfall_channel* landfall_view_channel(const landfall_view* view, unsigned index) {
  return read(view, [=](const View& known) {
    std::ignore = known.channel(index);  // It names a wrong index.
    return c_channel(view->channels[index]);
  });
}

landfall_collectives* landfall_view_collectives(const landfall_view* view) {
  return read(view, [](const View& known) { return c_collectives(known.collectives()); });
}

const landfall_commit* landfall_view_committed(const landfall_view* view) {
  return read(view,
              [=](const View& known) { return known.committed() ? &view->committed : nullptr; });
}

landfall_code landfall_view_commit(const landfall_view* view, landfall_commit commit,
                                   landfall_callback callback, void* context) {
  return guarded([&] { unwrap(view).commit(commit_of(commit), to_callback(callback, context)); });
}

landfall_code landfall_view_commit_with_notice(const landfall_view* view, landfall_commit commit,
                                               const landfall_notice* notice,
                                               landfall_callback callback, void* context) {
  return guarded([&] {
    const landfall_notice& given = *required(notice, "the notice");
    const auto leaving = to_span(given.leaving, given.leaving_count);
    unwrap(view).commit(commit_of(commit), {.leaving = {leaving.begin(), leaving.end()}},
                        to_callback(callback, context));
  });
}

landfall_code landfall_abort(const landfall_node* node, int code, const char* cause) {
  return guarded([&] { unwrap(node).abort(code, cause != nullptr ? cause : ""); });
}
