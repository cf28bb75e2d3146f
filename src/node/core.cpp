#include "node/core.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include "bootstrap/environment.hpp"

#include <filesystem>

#include "bootstrap/check_options.hpp"
#include "bootstrap/notes.hpp"
#include "landfall/report.hpp"
#include "membership/join.hpp"
#include "membership/storage.hpp"
#include "memory/guarded.hpp"
#include "net/hand_out.hpp"
#include "net/progress_thread.hpp"
#include "node/abort.hpp"
#include "node/exit_check.hpp"
#include "node/exit_turn.hpp"
#include "node/keeper_relays.hpp"
#include "node/unawaited.hpp"
#include "os/affinity.hpp"
#include "os/elapsed_clock.hpp"
#include "protocol/base/forwarder.hpp"
#include "protocol/base/resumer.hpp"
#include "protocol/health/socket_shares.hpp"
#include "scheduling/open_node.hpp"
#include "scheduling/watched_queue.hpp"

namespace landfall::detail {
namespace {

using protocol::Operation;

/// Three quarters of the descriptors that Landfall's threads and the standard streams leave.
std::uint32_t default_max_sockets(std::uint32_t fewest, unsigned progress_threads) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // Each loop's poller has three, and ThreadUsage one for each thread. One more is for /proc.
  const rlim_t others = 3 + 4 * (progress_threads + 1) + net::HealthLoop::reserved_descriptors;
  if (limit.rlim_cur < others + fewest) {
    throw Exception(ErrorCode::join_failed,
                    fmt::format("the descriptor limit (ulimit -n) is {}, but this job needs {} to "
                                "notice failures in time",
                                limit.rlim_cur, others + fewest));
  }
  return std::max<rlim_t>((std::min<rlim_t>(limit.rlim_cur, 1 << 20) - others) * 3 / 4, fewest);
}

/// The engine copies the sink for each line, and must not run the program's copy constructors.
LogSink shared_copy_of(const LogSink& sink) {
  if (!sink) return {};
  return [shared = std::make_shared<LogSink>(sink)](LogLevel level, std::string_view text) {
    (*shared)(level, text);
  };
}

long ranks_on_host_of(Rank self, std::span<const wire::Member> roster) {
  return std::ranges::count_if(roster, [&](const wire::Member& member) {
    return member.endpoint.address == roster[self].endpoint.address;
  });
}

/// As in a test of a large job on one host. By default Linux allows 1,024 threads for each core,
/// and counts 32 cores at least.
bool is_host_packed(long ranks_here) {
  constexpr long most_ranks_for_a_core = 32;
  return ranks_here > most_ranks_for_a_core * std::max(sysconf(_SC_NPROCESSORS_ONLN), 32L);
}

unsigned progress_threads_for(const Options& options, long ranks_here) {
  if (options.progress_threads != 0) return options.progress_threads;
  if (is_host_packed(ranks_here) && options.reserved_cores == 0) return 2;
  const std::size_t cores = os::rank_cores().size();
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  // A fourth mover needs a core to run on, and descriptors that no socket needs more.
  const bool has_room = cores >= 8 && options.reserved_cores < 2 && descriptors.rlim_cur >= 1024;
  // Beside a busy worker each carries under 10 Gbit/s, and hosts with more cores have faster links.
  const std::size_t wanted = std::cmp_greater(ranks_here, cores) ? 0 : 1 + cores / 3;
  return has_room ? std::clamp<unsigned>(wanted, 5, 16) : std::clamp<unsigned>(cores, 2, 4);
}

/// They sleep unless the control thread is overloaded. A program that places the progress threads
/// has left no cores for them.
unsigned shards_for(const Options& options, Rank job_size, bool is_packed) {
  constexpr std::size_t cores_for_a_shard = 4;
  // Two would gain little over one thread with bundles, which they have to do without.
  constexpr std::size_t fewest = 3;
  const std::size_t afforded = os::rank_cores().size() / cores_for_a_shard;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  if (is_packed || options.reserved_cores > 0 || !options.progress_cores.empty() ||
      descriptors.rlim_cur < 1024)
    return 0;
  return std::min<std::size_t>(afforded < 2 ? 0 : std::max(afforded, fewest), job_size - 1);
}

net::Placement placement_for(const Options& options) {
  if (options.reserved_cores == 0) return net::pinned_to(options.progress_cores);
  const std::vector<unsigned> cores = os::rank_cores();
  // The process may have lost some since they were checked.
  if (cores.size() <= options.reserved_cores) return {};
  return net::reserving(cores, options.reserved_cores, progress_threads_for(options, 1) - 1);
}

/// Throws if there are too few sockets for a job of these members.
protocol::Config config_for(const Options& options, std::span<const wire::Member> roster,
                            long ranks_here) {
  const unsigned threads = progress_threads_for(options, ranks_here);
  const unsigned forced_shards = bootstrap::shards_from_environment();
  const unsigned shards = forced_shards != 0
                              ? forced_shards
                              : shards_for(options, roster.size(), is_host_packed(ranks_here));
  protocol::Config config{.rank = options.rank,
                          .log_level = options.log_level,
                          .log_sink = shared_copy_of(options.log_sink),
                          .early_budget_bytes = options.early_budget_bytes,
                          .eager_bytes = options.eager_bytes,
                          .movers = threads - 1,
                          .shards = shards > 1 ? shards : 0,
                          .always_splits = forced_shards > 1,
                          .peer_timeout = options.peer_timeout,
                          .warn_after = options.warn_after};
  const std::uint32_t fewest = protocol::fewest_sockets(config, roster);
  const std::uint32_t by_default = default_max_sockets(fewest, threads + config.shards);
  config.max_sockets = options.max_sockets != 0 ? options.max_sockets : by_default;
  if (config.max_sockets < fewest) {
    throw Exception(
        ErrorCode::invalid_argument,
        fmt::format("max_sockets (LANDFALL_MAX_SOCKETS) is {}, but this job needs {} to "
                    "notice failures in time",
                    config.max_sockets, fewest));
  }
  return protocol::divide_sockets(std::move(config), roster);
}

net::ControlLoop::Setup setup_for(const Options& options, bootstrap::Membership membership,
                                  ViewAgent& views) {
  const long ranks_here = ranks_on_host_of(membership.rank, membership.roster);
  protocol::Config config = config_for(options, membership.roster, ranks_here);
  config.rank = membership.rank;
  config.secret = membership.secret;
  config.on_abort = exit_for_abort;
  config.needs_a_majority = membership::has_log(options) && options.size > 1;
  config.join_began = membership.join_began;
  config.ask_keeper = [&views] { views.ask_for_lease(); };
  config.revoked_before_joining =
      membership.revoked_channels & ~protocol::Revocations::are_all_flooded;
  return {.config = std::move(config),
          .listeners = std::move(membership.listeners),
          .roster = std::move(membership.roster),
          .cores = placement_for(options),
          .status_report =
              [timeout = options.peer_timeout, &views](const Snapshot& snapshot) {
                // The launcher must know how long a pause the program allows.
                return to_json(snapshot).insert(
                    1, fmt::format(R"("peer_timeout_ms":{},"awaits_view":{},)", timeout.count(),
                                   views.awaits_view()));
              },
          .congestion_control = options.congestion_control,
          .detours = std::move(membership.detours),
          .urgent_dscp = options.urgent_dscp,
          .is_host_packed = is_host_packed(ranks_here)};
}

/// The rest of the options may hold the program's own objects, which must not be kept.
Options way_to_keeper(const Options& options) {
  Options job{.secret_file = options.secret_file,
              .job_id = options.job_id,
              .peer_timeout = options.peer_timeout};
  // The program may change its working folder.
  if (membership::uses_folder(options)) job.job_dir = std::filesystem::absolute(options.job_dir);
  if (membership::has_log(options)) job.keeper = options.keeper;
  return job;
}

std::string fault_in(const Operation& operation, Rank job_size) {
  const auto ranks = operation.sources.ranks();
  if (!operation.sources.is_any() && ranks.empty()) return "the set of sources is empty";
  if (!ranks.empty() && ranks.back() >= job_size) {
    return fmt::format("there is no rank {} in a job of {}", ranks.back(), job_size);
  }
  if (operation.size > max_message_bytes) {
    return fmt::format("the message is larger than the limit of {} bytes", max_message_bytes);
  }
  const auto is_null = [](auto piece) { return piece.data() == nullptr && !piece.empty(); };
  return std::ranges::any_of(operation.pieces, is_null) ? "the buffer is a null pointer" : "";
}

}  // namespace

std::shared_ptr<Core> Core::start(const Options& options, ReadyQueue& queue) {
  // Checked before joining too, so that the others do not start with a rank that will give up.
  bootstrap::check_options(options);
  config_for(options, std::vector<wire::Member>(options.size), /*ranks_here=*/1);
  if (options.reserved_cores > 0) queue.confine_workers(options.worker_cores());
  // Otherwise a dial would do it later, and hold up every record meanwhile.
  constexpr std::size_t sockets_per_peer = 10;
  os::grow_descriptor_table(sockets_per_peer * (options.size + 2));
  const os::Descriptor metrics_listener = listen_for_scrapes(options);
  bootstrap::Membership membership = membership::join(options);
  bootstrap::begin_notes(membership.roster[membership.rank].life, options);
  try {
    const std::optional<wire::Endpoint> keeper = membership.keeper;
    const bool owes_a_pledge = membership.owes_a_pledge;
    auto core = std::make_shared<Core>(options, std::move(membership), queue);
    auto chain = core->anchors_.drop(core);
    core->observers_.start(options, metrics_listener);
    check_at_exit(core);
    core->thread_ =
        net::start_progress_thread(protocol::control_loop, placement_for(options),
                                   [core, chain = std::move(chain),
                                    open = std::make_unique<scheduling::OpenNode>()]() mutable {
                                     core->loop.run();
                                     core->observers_.stop();
                                     open.reset();
                                   });
    core->loop.await_threads();
    if (keeper) relay_to_keeper(*core, *keeper);
    if (owes_a_pledge) core->views.pledge(keeper);
    return core;
  } catch (const std::system_error& error) {
    throw Exception(ErrorCode::join_failed,
                    fmt::format("cannot start the progress threads: {}", error.what()));
  }
}

Core::Core(const Options& options, bootstrap::Membership membership, ReadyQueue& queue)
    : rank(membership.rank),
      size(static_cast<Rank>(membership.roster.size())),
      generation(membership.roster[rank].generation),
      endpoint(membership.roster[rank].endpoint),
      rack(membership.rack),
      earlier(membership.earlier),
      warn_after(options.warn_after),
      users_queue(queue),
      queue(scheduling::watched_if_needed(queue.shared_state())),
      copy_budget(std::make_shared<CopyBudget>(options.copy_budget_bytes, this->queue)),
      views(*this, way_to_keeper(options), membership.secret, membership.roster[rank],
            std::move(membership.entries)),
      loop(setup_for(options, std::move(membership), views), *this->queue) {
  memory::catch_faults();
  loop.set_gap_observer(refusals_);
}

Core::~Core() {
  insist_on_no_unheard_failure();  // A channel may have outlived its node, and been sent on.
  if (thread_.joinable())
    thread_.detach();  // It was closed from its own thread, which is this one.
}

// A completion can have the node destroyed while the thread that caused it is still in its call. So
// each call that can lead to one holds the core until it returns.

void Core::close() {
  const auto alive = shared_from_this();
  const Clock::time_point began = Clock::now();
  prepare_to_leave();
  views.stop();
  if (!closing_.exchange(true)) {
    loop.stop_overtaking();
    close_request_.size = (Clock::now() - began).count();
    loop.post(close_request_, [](Operation& request) {
      request.engine->sessions().begin_closing(Clock::duration(request.size));
    });
  }
  // A ready queue that runs callbacks inside `push` gets here on the control thread.
  if (loop.is_own_thread()) return;
  std::call_once(joined_, [this] { thread_.join(); });
  sum_threads.stop();
}

void Core::before_leaving(Function<void()> work) {
  const std::lock_guard lock(leaving_mutex_);
  before_leaving_ = std::move(work);
}

void Core::prepare_to_leave() {
  if (loop.is_own_thread()) return;
  const std::lock_guard lock(leaving_mutex_);
  if (before_leaving_) before_leaving_();
}

void Core::note_alarms() {
  struct Note final : net::Command {
    void apply(protocol::Engine& engine) override { engine.ledger().note_alarms(); }
  } note;
  loop.post_notice(
      static_cast<net::Command&>(note));  // The loop has ended, so it runs inside the call.
}

Sources Core::members() {
  const std::lock_guard lock(members_mutex_);
  return members_;
}

void Core::set_members(const std::vector<Rank>& members) {
  const std::lock_guard lock(members_mutex_);
  members_ = members.size() == size ? Sources::any() : Sources::of(members);
}

void Core::insist_on_no_unheard_failure() {
  end_process_over(loop.unheard_failures()->take(), rank);
}

void Core::refuse(Callback callback, Completion result, ErrorCode code, std::string message,
                  Operation::Kind kind) {
  if (!callback) {
    return command([cause = protocol::make_cause(code, "a post was refused: " + message),
                    kind](protocol::Engine& engine) { engine.ledger().note_refusal(cause, kind); });
  }
  const auto alive = shared_from_this();
  const protocol::CauseRef cause = protocol::make_cause(code, message);
  const bool is_send = kind == Operation::Kind::send;
  const bool is_receive = kind == Operation::Kind::receive;
  const auto awaited = protocol::Resumer::state_of(callback);
  if (awaited) {
    const bool must_be_heard = is_send || protocol::is_more_than_an_ended_wait(code, 0);
    protocol::Untold held(loop.unheard_failures(), must_be_heard ? cause : nullptr);
    awaited->keep(std::move(held).keep(
        cause, {{is_send || is_receive ? 1U : 0U, cause, is_receive ? 1U : 0U}}));
  }
  const bool is_forwarded =
      protocol::Forwarder::may_be_in(callback, protocol::Forwarder::note_post(callback));
  if (is_forwarded) refuse({}, {}, code, message, kind);
  LeftTo left_to = is_send ? LeftTo::the_end_as_a_send : LeftTo::a_drain;
  if (is_receive) left_to = LeftTo::the_end_as_a_receive;
  protocol::Untold untold(loop.unheard_failures(), cause);
  result.error = {code, std::move(message)};
  result.delivery = Delivery::not_delivered;
  result.ready_at = Clock::now();
  const std::thread::id sleeper = callback.sleeper();
  auto tell = [callback = std::move(callback), result = std::move(result),
               untold = std::move(untold), is_kept = awaited || is_forwarded, left_to]() mutable {
    if (is_kept) untold = {};
    tell_of_failure(std::move(untold), left_to, 0, [&] { callback(std::move(result)); });
  };
  net::hand_out(Batch(Job::from(Waking(sleeper, std::move(tell)))), *queue);
}

Draft Core::allocate(Operation::Kind kind, Callback& callback) {
  Draft operation(Operation::allocate(kind));
  if (operation == nullptr) {
    operation.reset(Operation::allocate_beyond_limit(kind));
    operation->failure = protocol::make_cause(
        ErrorCode::no_room,
        fmt::format("this process has reached its limit of {} pending operations",
                    max_pending_operations));
  }
  operation->callback = std::move(callback);
  operation->on_completion = &call_back_with_one_exit;
  return operation;
}

void Core::check_if_urgent(Operation& operation) {
  if (operation.kind != Operation::Kind::send || operation.size <= max_urgent_bytes ||
      operation.is_inner || operation.is_in_collective() || !loop.is_urgent(operation.channel))
    return;
  operation.failure = protocol::make_cause(
      ErrorCode::too_large,
      fmt::format("the message has {} bytes, and an urgent channel takes at most {}",
                  operation.size, max_urgent_bytes));
}

bool Core::validate(Draft& operation, bool has_matched) {
  // The end of a standing receive also destroys the program's handler.
  const bool is_standing = operation->kind == Operation::Kind::standing;
  operation->is_unattended = !is_standing && !operation->callback;
  operation->needs_a_worker =
      is_standing || (operation->callback && operation->callback.sleeper() == std::thread::id());
  check_if_urgent(*operation);
  if (std::string fault = fault_in(*operation, size); !fault.empty())
    operation->failure = protocol::make_cause(ErrorCode::invalid_argument, std::move(fault));
  if (const std::uint64_t newest = protocol::Forwarder::note_post(operation->callback))
    operation->newest_forwarder = newest;
  if (!has_matched) refusals_.note_post(*operation, size);
  if (!operation->failure) return true;
  if (operation->kind != Operation::Kind::send && operation->kind != Operation::Kind::receive) {
    refuse(std::move(operation->callback),
           {.peer = operation->names_one_peer() ? operation->peer() : 0, .tag = operation->tag},
           operation->failure->code, operation->failure->text);
    return false;
  }
  loop.post(*operation.release(),
            [](Operation& refused) { refused.engine->ledger().refuse(refused); });
  return false;
}

void Core::supply_buffer(OperationId id, Draft carrier) {
  if (std::string fault = fault_in(*carrier, size); !fault.empty())
    carrier->failure = protocol::make_cause(ErrorCode::invalid_argument, std::move(fault));
  command([id, carrier = std::move(carrier)](protocol::Engine& engine) {
    engine.messaging().supply_buffer(static_cast<std::uint64_t>(id), *carrier);
  });
}

void Core::command(Function<void(protocol::Engine&)> work) {
  const auto alive = shared_from_this();
  loop.post(std::move(work));
}

OperationId Core::post(Draft operation) {
  const auto alive = hold();
  const OperationId id{operation->id};
  if (!validate(operation)) return id;
  loop.post(*operation);
  std::ignore = operation.release();
  return id;
}

}  // namespace landfall::detail
