#include "landfall/node.hpp"

#include <fmt/format.h>

#include <limits>
#include <system_error>

#include "landfall/collectives.hpp"
#include "node/core.hpp"
#include "node/exit_turn.hpp"

namespace landfall {

using protocol::Engine;
using protocol::Operation;

namespace {

/// For a job, from which an exception would end the process.
Snapshot copy_of(const Snapshot& snapshot) {
  const protocol::AllocationScope scope(true);
  return snapshot;
}

}  // namespace

Node Node::join(const Options& options, ReadyQueue& queue) {
  // A whole node first, so that its destructor stops the threads if the next line throws.
  Node node(detail::Core::start(options, queue));
  node.collectives_ =
      std::make_unique<Collectives>(node.channel(std::numeric_limits<ChannelId>::max()));
  if (node.generation() > 0) detail::shelter_copies(node);
  return node;
}

Node::Node(std::shared_ptr<detail::Core> core) : Channel(std::move(core), 0) {}

Node::Node(Node&& other) noexcept = default;

Node::~Node() {
  if (!core_) return;
  core_->close();
  core_->handler_gate->shut();
  core_->insist_on_no_unheard_failure();
}

std::uint32_t Node::generation() const { return core_->generation; }

void Node::barrier(Callback callback) const { collectives_->barrier(std::move(callback)); }

Collectives& Node::collectives() const { return *collectives_; }

void Node::on_peer_event(PeerEventHandler handler) const {
  if (handler) {
    auto inner = std::make_shared<const PeerEventHandler>(std::move(handler));
    core_->handler_gate->prefer(inner);
    handler = [gate = core_->handler_gate, inner = std::move(inner)](const PeerEvent& event) {
      detail::with_one_exit([&] { gate->pass(event, inner); });
    };
  }
  core_->command([handler = std::move(handler)](Engine& engine) mutable {
    engine.sessions().set_handler(std::move(handler));
  });
}

void Node::watch(Sources peers) const {
  core_->command([peers = std::move(peers)](Engine& engine) { engine.watch(peers); });
}

void Node::readmit(Rank peer, Callback callback) const {
  detail::Draft operation = detail::Core::allocate(Operation::Kind::readmit, callback);
  operation->sources = peer;
  core_->post(std::move(operation));
}

void Node::drain(Callback callback) const {
  if (!callback) return;  // It would take an error that the next drain should have.
  core_->post(detail::Core::allocate(Operation::Kind::drain, callback));
}

void Node::inspect(Function<void(Snapshot)> callback) const {
  if (!callback) return;
  core_->command(
      [callback = std::move(callback), in_turn = core_->inspections](Engine& engine) mutable {
        engine.messaging().inspections().ask([&engine, callback = std::move(callback),
                                              in_turn = std::move(in_turn)](auto snapshot) mutable {
          const std::thread::id sleeper = callback.sleeper();
          auto tell = [callback = std::move(callback), snapshot = std::move(snapshot)]() mutable {
            callback(copy_of(*snapshot));
          };
          if (sleeper != std::thread::id())
            return engine.ledger().add_job(detail::Waking(sleeper, std::move(tell)));
          Job* const job = Job::from(std::move(tell));
          engine.ledger().add_job([in_turn, job] { in_turn->push(Batch(job)); });
        });
      });
}

void Node::note_work(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent,
                     std::string_view label) const noexcept {
  core_->work.add(expected, spent);
  if (!label.empty()) core_->trace_task(label, spent);
}

std::unique_ptr<IdleWait> Node::make_idle_wait() const {
  try {
    return core_->loop.make_idle_wait();
  } catch (const std::system_error& error) {
    throw Exception(ErrorCode::no_room, std::string("cannot make an idle wait: ") + error.what());
  }
}

Closed Node::close() const {
  const auto core = core_;  // One of the last callbacks may destroy this node.
  core->close();
  if (!core->loop.is_own_thread()) core->note_alarms();
  const protocol::AllocationScope scope(true);  // The failures would be lost with an exception.
  const auto& unheard = core->loop.unheard_failures();
  const protocol::UnheardFailures::Tally failures = unheard->take();
  if (failures.count == 0) {
    Closed closed;
    if (!core->loop.is_own_thread() && core->error_of_leaving) closed = core->error_of_leaving;
    return closed;
  }
  Error error{failures.first->code, failures.first->text};
  if (failures.count > 1)
    error.message +=
        fmt::format(" (the first of {} {} that failed)", failures.count, failures.kinds());
  return Closed(std::make_shared<detail::ErrorOfClose>(
      std::move(error),
      protocol::Untold(unheard, failures.first).keep(failures.first, {failures})));
}

}  // namespace landfall
