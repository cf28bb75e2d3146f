#include "landfall/checkpoints.hpp"

#include <atomic>
#include <future>
#include <mutex>

#include "checkpoint/protocol.hpp"
#include "node/exit_turn.hpp"
#include "node/inner_posts.hpp"
#include "store/side_thread.hpp"

namespace landfall {

using checkpoint::Group;
using checkpoint::Protocol;

struct Checkpoints::State {
  State(Channel own_node, const CheckpointOptions& options)
      : node(std::move(own_node)), protocol(options) {}

  /// Runs `call` on the thread, and then `callback` on a worker.
  void post(Function<void(Restored&)> call, Function<void(Restored)> callback) {
    ++pending;
    thread.run_at({}, [this, call = std::move(call), callback = std::move(callback)]() mutable {
      Restored result;
      result.error = outcome_of([&] { call(result); });
      --pending;
      if (!callback) return;
      auto deliver = [result = std::move(result), callback = std::move(callback)]() mutable {
        const auto call_back = [&] { callback(std::move(result)); };
        result.ok() ? call_back() : detail::with_one_exit(call_back);
      };
      detail::push(node, *Job::from(std::move(deliver)));
    });
  }

  /// The same, for a call that gives nothing but its outcome.
  void post_plain(Function<void()> call, Callback callback) {
    post([call = std::move(call)](Restored&) mutable { call(); },
         [rank = node.rank(), callback = std::move(callback)](Restored result) mutable {
           if (callback)
             callback({.error = std::move(result.error), .peer = rank, .ready_at = Clock::now()});
         });
  }

  Error outcome_of(const std::function<void()>& call) {
    Error error;
    try {
      call();
    } catch (const Exception& failure) {
      error = {failure.code(), failure.what()};
    } catch (const std::exception& failure) {
      error = {ErrorCode::no_room, failure.what()};
    }
    // The other members may be waiting for this one's next step.
    if (error && !checkpoint::is_agreed(error.code) && view_in_use)
      view_in_use.channel(Group::collectives_channel).revoke(error.message);
    return error;
  }

  Channel node;
  std::atomic<unsigned> pending = 0;
  std::mutex mutex;
  View newest_view;  ///< Under `mutex`.

  // Only the thread uses these.
  Protocol protocol;
  View view_in_use;

  store::SideThread thread{"lf-checkpoint"};
};

Checkpoints::Checkpoints(const Channel& node, const CheckpointOptions& options)
    : state_(std::make_unique<State>(node, options)) {}

Checkpoints::Checkpoints(Checkpoints&& other) noexcept = default;

Checkpoints::~Checkpoints() {
  if (!state_ || state_->pending == 0) return;
  if (const View& view = state_->newest_view)
    view.channel(Group::collectives_channel).revoke("a member has destroyed its checkpoints");
  block_on<bool>([&](auto then) {
    state_->thread.run_at({}, [then = std::move(then)]() mutable { then(true); });
  });
}

void Checkpoints::restore(const View& view, std::vector<PartId> parts,
                          Function<void(Restored)> callback) {
  const std::scoped_lock lock(state_->mutex);
  if (view) state_->newest_view = view;
  state_->post(
      [&state = *state_, view, parts = std::move(parts)](Restored& result) mutable {
        if (!view) throw Exception(ErrorCode::invalid_argument, "the view to restore in is empty");
        state.view_in_use = view;
        result = state.protocol.restore(view, std::move(parts));
      },
      std::move(callback));
}

void Checkpoints::save(std::uint64_t step, std::vector<SavedBlock> blocks, Callback callback) {
  state_->post_plain(
      [&protocol = state_->protocol, step, blocks = std::move(blocks)]() mutable {
        protocol.save(step, std::move(blocks));
      },
      std::move(callback));
}

void Checkpoints::finish(Callback callback) {
  state_->post_plain([&protocol = state_->protocol] { protocol.finish(); }, std::move(callback));
}

std::vector<Rank> deal_parts(const View& view, PartId parts) {
  return checkpoint::deal(view.members(), parts);
}

}  // namespace landfall
