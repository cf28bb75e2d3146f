#include "landfall/checkpoints.hpp"

#include <atomic>
#include <cstdlib>
#include <mutex>

#include "bootstrap/held_signal.hpp"
#include "bootstrap/notes.hpp"
#include "checkpoint/own_node.hpp"
#include "checkpoint/own_output.hpp"
#include "checkpoint/protocol.hpp"
#include "landfall/block_on.hpp"
#include "node/exit_check.hpp"
#include "node/inner_posts.hpp"
#include "store/side_thread.hpp"

namespace landfall {

using checkpoint::Group;
using checkpoint::OwnNode;
using checkpoint::Protocol;

namespace {

/// For the others to end a last collective, in a job that is ending without `finish`.
constexpr std::chrono::seconds time_to_follow_a_departure{2};

/// The node itself closes only after static destructors, which may free buffers that are in use.
/// Exit handlers that run after this one may still save and finish.
void hand_over_at_exit() {
  const auto hand_over = [] {
    for (const auto& core : detail::living_cores()) core->prepare_to_leave();
  };
  std::atexit(hand_over);
  std::at_quick_exit(hand_over);
}

}  // namespace

void detail::shelter_copies(const Channel& node) {
  checkpoint::Handover::of(node)->serve();
  hand_over_at_exit();
}

struct Checkpoints::State {
  State(const Channel& own_node, const CheckpointOptions& options)
      : node(own_node),
        waiter([this](std::uint64_t view) {
          thread.run_at(Clock::now() + time_to_follow_a_departure,
                        [this, view] { handle_departure(view); });
        }),
        protocol(node, waiter, options) {}

  /// It needs `mutex`.
  [[nodiscard]] Channel newest_channel() const {
    return newest_view ? newest_view.channel() : node.channel(0);
  }

  /// Runs `call` on the thread, and then `callback` on a worker. It needs `mutex`.
  void post(Function<void()> call, Callback callback) {
    // A failure that nobody hears counts as a send's does, until a later view makes up for it.
    // Drains wait only for a call with no callback, since a save may overlap many steps.
    const bool has_callback = static_cast<bool>(callback);
    Callback done = detail::begin_work(newest_channel(), std::move(callback), !has_callback);
    ++pending;
    thread.run_at(
        {}, [this, has_callback, call = std::move(call), done = std::move(done)]() mutable {
          Completion end{
              .error = checkpoint::error_of(call), .peer = node.rank(), .ready_at = Clock::now()};
          // The other members may be waiting for this one's next step.
          if (end.error && !checkpoint::is_agreed(end.error.code)) end_view(end.error.message);
          if (end.error && !has_callback)
            detail::log_warning(node,
                                "a checkpoint call with no callback failed: " + end.error.message);
          --pending;
          done(std::move(end));
        });
  }

  /// The member may have failed to hand its copies over, and then only `restore` makes new ones.
  void handle_departure(std::uint64_t view) const {
    if (view != view_in_use.number() || !protocol.relies_on_copies()) return;
    // Once both copies of a part have left, a next view might fail the ranks that remain.
    const auto find_loss = [&](Callback done) {
      node.core().command(
          [pairs = protocol.pairs(), done = std::move(done)](protocol::Engine& engine) mutable {
            const bool is_lost = std::ranges::any_of(pairs, [&](const auto& pair) {
              return engine.peer(pair.first).has_left && engine.peer(pair.second).has_left;
            });
            done({.error = {is_lost ? ErrorCode::bad_checkpoint : ErrorCode::ok}});
          });
    };
    if (!checkpoint::error_of([&] { waiter.await(find_loss); }))
      end_view("a member has left before `finish`, with its copies of the checkpoint");
  }

  void end_view(std::string_view reason) const {
    if (view_in_use) view_in_use.channel(Group::collectives_channel).revoke(reason);
  }

  OwnNode node;
  checkpoint::Waiter waiter;
  std::atomic<unsigned> pending = 0;
  std::mutex mutex;
  View newest_view;  ///< Under `mutex`.

  // Only the thread uses these.
  Protocol protocol;
  View view_in_use;

  store::SideThread thread{"lf-checkpoint"};
};

Checkpoints::Checkpoints(const Channel& node, const CheckpointOptions& options)
    : state_(std::make_unique<State>(node, options)) {
  if (state_->node.core().has_checkpoints.exchange(true)) {
    throw Exception(ErrorCode::invalid_argument,
                    "a node can have only one `Checkpoints`, since the job's log has one series of "
                    "commits: keep the first, or run the further work as another stage");
  }
  if (options.folder.empty() || options.folder_every.count() > 0) {
    hand_over_at_exit();
    bootstrap::leave_note(bootstrap::Note::keeps_copies);
  }
  if (!options.folder.empty()) bootstrap::leave_note(bootstrap::Note::keeps_a_folder);
  bootstrap::heed_notices();
}

Checkpoints::Checkpoints(Checkpoints&& other) noexcept = default;

Checkpoints::~Checkpoints() {
  if (!state_) return;
  state_->waiter.stop();
  const View& view = state_->newest_view;
  if (!view) state_->node.core().has_checkpoints = false;
  const bool is_idle = state_->pending == 0;
  // A member that has failed is ending no last collective, so the others need not wait.
  if (view && (!is_idle || (std::uncaught_exceptions() > 0 && state_->protocol.relies_on_copies())))
    view.channel(Group::collectives_channel).revoke("a member has destroyed its checkpoints");
  if (!is_idle) {
    block_on<bool>([&](auto then) {
      state_->thread.run_at({}, [then = std::move(then)]() mutable { then(true); });
    });
  }
  if (view) state_->node.core().prepare_to_leave();
}

void Checkpoints::restore(const View& view, std::vector<PartId> parts,
                          Function<void(Restored)> callback) {
  const std::scoped_lock lock(state_->mutex);
  if (view) state_->newest_view = view;
  const auto result = std::make_shared<Restored>();
  Callback then;
  if (callback) {
    const std::thread::id sleeper = callback.sleeper();
    then =
        detail::Waking(sleeper, [result, callback = std::move(callback)](Completion done) mutable {
          result->error = std::move(done.error);
          callback(std::move(*result));
        });
  }
  state_->post(
      [&state = *state_, view, parts = std::move(parts), result] {
        if (!view) throw Exception(ErrorCode::invalid_argument, "the view to restore in is empty");
        state.view_in_use = view;
        const Error error =
            checkpoint::error_of([&] { *result = state.protocol.restore(view, parts); });
        result->may_start_again =
            error.code == ErrorCode::bad_checkpoint && state.protocol.is_last_lost();
        checkpoint::throw_if(error);
      },
      std::move(then));
}

void Checkpoints::save(std::uint64_t step, std::vector<SavedBlock> blocks, Callback callback,
                       SaveOptions options) {
  const std::scoped_lock lock(state_->mutex);
  if (options.released)
    options.released =
        detail::begin_work(state_->newest_channel(), std::move(options.released), false);
  auto call = [&state = *state_, step, blocks = std::move(blocks),
               options = std::move(options)]() mutable {
    const auto release = [&] {
      if (Callback released = std::move(options.released))
        released({.peer = state.node.rank(), .ready_at = Clock::now()});
    };
    const Error error = checkpoint::error_of([&] {
      state.protocol.save({step, std::move(blocks), options.to_folder, release});
    });
    release();
    checkpoint::throw_if(error);
  };
  state_->post(std::move(call), std::move(callback));
}

std::optional<std::uint64_t> Checkpoints::step_in_folder() const {
  return state_->protocol.step_in_folder();
}

void Checkpoints::finish(Callback callback) {
  checkpoint::flush_own_stream();
  const std::scoped_lock lock(state_->mutex);
  state_->post([&protocol = state_->protocol] { protocol.finish(); }, std::move(callback));
}

std::vector<Rank> deal_parts(const View& view, PartId parts) {
  return checkpoint::deal(view.members(), parts);
}

}  // namespace landfall
