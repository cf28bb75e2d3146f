#include "store/service.hpp"

#include <fmt/format.h>

#include <deque>
#include <system_error>

#include "landfall/ordered_queue.hpp"
#include "memory/guarded.hpp"
#include "memory/pages.hpp"
#include "net/progress_thread.hpp"
#include "node/inner_posts.hpp"
#include "wire/checksum.hpp"

namespace landfall::store {
namespace {

constexpr std::string_view label = "store";

/// So many may idle. A program that cycles through a few groups then starts none again, and the
/// last messages about a block find the service that they are meant for.
constexpr std::size_t most_unvisited = 64;
/// It takes two visits to end one, so with any fewer their number could grow.
constexpr std::size_t visits_per_start = 3;

class RunAtOnce final : public ReadyQueue, public std::enable_shared_from_this<RunAtOnce> {
 public:
  void push(Batch batch) noexcept override {
    net::abort_on_exception([&] { batch.run_all(); });
  }
  std::shared_ptr<ReadyQueue> shared_state() override { return shared_from_this(); }
};

/// Empty if the program's memory is bad.
std::optional<std::uint32_t> guarded_checksum(std::span<const std::byte> bytes) {
  std::uint32_t checksum = 0;
  const bool is_good = memory::guarded([&](memory::Guard& guard) {
    guard.cover(bytes);
    checksum = wire::checksum(bytes);
  });
  return is_good ? std::optional(checksum) : std::nullopt;
}

bool is_resident(std::span<const std::byte> bytes) {
  const iovec memory{const_cast<std::byte*>(bytes.data()), bytes.size()};
  return memory::is_resident({&memory, 1});
}

}  // namespace

/// What the services of one node share.
struct Services {
  std::mutex mutex;
  std::map<ChannelId, std::weak_ptr<Service>> by_channel;
  std::deque<ChannelId> to_visit;  ///< The same channels, in turn.
  std::weak_ptr<SideThread> side_thread;
  std::atomic<std::uint64_t> last_number = 0;
};

namespace {

std::shared_ptr<Services> services_of(const Channel& channel) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<void>& state = detail::store_state_of(channel);
  if (!state) state = std::make_shared<Services>();
  return std::static_pointer_cast<Services>(state);
}

std::shared_ptr<SideThread> side_thread_of(Services& all) {
  std::shared_ptr<SideThread> side_thread = all.side_thread.lock();
  try {
    if (!side_thread) all.side_thread = side_thread = std::make_shared<SideThread>();
  } catch (const std::system_error& error) {
    throw Exception(ErrorCode::no_room,
                    fmt::format("cannot start the store's thread: {}", error.what()));
  }
  return side_thread;
}

}  // namespace

std::shared_ptr<Service> Service::of(const Channel& channel) {
  const std::shared_ptr<Services> all = services_of(channel);
  std::vector<std::shared_ptr<Service>> visited;
  std::unique_lock lock(all->mutex);
  if (!all->by_channel.contains(channel.id())) {
    visited = next_to_visit(*all);
    all->to_visit.push_back(channel.id());
  }
  std::weak_ptr<Service>& entry = all->by_channel[channel.id()];
  std::shared_ptr<Service> service = entry.lock();
  if (!service) {
    // With `make_shared`, the weak pointers of its timers would keep its memory.
    service = std::make_unique<Service>(channel, all, side_thread_of(*all));
    detail::set_listed(channel, service, true);
    service->subscribe();
    entry = service;
  }
  ++service->users_;
  service->was_used_ = true;
  lock.unlock();
  // The deleter must let go of the service, which the last weak pointer would do too late.
  std::shared_ptr<Service> use(
      service.get(), [service](Service*) mutable { --std::exchange(service, {})->users_; });
  for (const auto& other : visited)
    other->post([&other = *other](Machine&) { other.retire_if_unused(); });
  return use;
}

std::vector<std::shared_ptr<Service>> Service::next_to_visit(Services& all) {
  std::vector<std::shared_ptr<Service>> next;
  for (std::size_t visit = 0; visit < visits_per_start && all.to_visit.size() > most_unvisited;
       ++visit) {
    const ChannelId channel = all.to_visit.front();
    if (auto service = all.by_channel[channel].lock()) {
      next.push_back(std::move(service));
      all.to_visit.push_back(channel);
    } else {
      all.by_channel.erase(channel);
    }
    all.to_visit.pop_front();
  }
  return next;
}

Service::Service(const Channel& channel, std::shared_ptr<Services> all,
                 std::shared_ptr<SideThread> side_thread)
    : channel_(channel),
      all_(std::move(all)),
      side_thread_(std::move(side_thread)),
      steps_(OrderedQueue(*std::make_shared<RunAtOnce>()).shared_state()),
      machine_(*this, {channel.rank(), detail::generation_of(channel), detail::site_of(channel),
                       channel.size()}) {}

std::uint64_t Service::next_number() { return ++all_->last_number; }

void Service::subscribe() {
  const auto on_message = [self = shared_from_this()](Message message) {
    self->was_used_.store(true, std::memory_order_relaxed);
    self->take(*self->step_for([message = std::move(message)](Machine& machine) {
                      machine.handle_message(message.source(), message.bytes());
                    })
                    .release());
  };
  detail::subscribe(channel_, {control_tag, control_tag}, {}, on_message,
                    as_step([this](const Completion& ended) { handle_unsubscribed(ended.error); }),
                    {.id = &subscription_, .is_inner = true});
}

void Service::retire_if_unused() {
  if (was_used_.exchange(false) || users_ > 0 || has_ended_ || !machine_.is_idle()) return;
  channel_.cancel(OperationId{subscription_});
}

/// Messages that come from now on wait for the channel's next service, as before its first.
bool Service::leave_if_unused() {
  // The control thread must not wait for a thread of the program's.
  const std::unique_lock lock(all_->mutex, std::try_to_lock);
  if (!lock || was_used_ || users_ > 0 || !machine_.is_idle()) return false;
  all_->by_channel[channel_.id()].reset();
  return true;
}

/// A message or a user may have come while it was being retired.
void Service::handle_unsubscribed(const Error& error) {
  error.code == ErrorCode::cancelled && !leave_if_unused() ? subscribe() : handle_end(error);
}

void Service::handle_end(const Error& error) {
  has_ended_ = true;
  machine_.handle_end(error);
  defer([this] { push_callbacks(); });
  detail::set_listed(channel_, shared_from_this(), false);
  // The program may free its buffers once `close` has returned.
  if (error.code != ErrorCode::closed) return;
  while (const std::uint32_t due = checksums_due_) checksums_due_.wait(due);
}

void Service::take(Job& step) {
  const std::shared_ptr<ReadyQueue> steps = steps_;  // The last step destroys the service.
  steps->push(Batch(&step));
}

void Service::defer(Function<void()> step) {
  take(*step_for([step = std::move(step)](Machine&) mutable { step(); }).release());
}

Callback Service::as_step(Callback callback) {
  struct Work {
    void operator()(Machine& /*machine*/) { callback(std::move(done)); }
    Callback callback;
    Completion done{};
  };
  return [step = step_for(Work{std::move(callback)})](Completion done) mutable {
    step->work.done = std::move(done);
    Service& service = *step->service;
    service.take(*step.release());
  };
}

void Service::deliver(Function<void()> callback, const Error& failure) {
  if (failure) callback = detail::telling_of(channel_, failure, std::move(callback));
  deliver(*Job::from(std::move(callback)));
}

void Service::deliver(Job& job) {
  if (callbacks_.empty()) {
    // Waking a worker costs as much as a small get, so in a burst a whole turn shares one.
    constexpr std::chrono::microseconds burst_gap{20};
    if (Clock::now() - pushed_at_ < burst_gap && !has_ended_) {
      detail::run_after_turn(channel_,
                             step_for([this](Machine&) { push_callbacks(); }).release()->arrival);
    } else {
      defer([this] { push_callbacks(); });
    }
  }
  callbacks_.push(&job);
}

void Service::push_callbacks() {
  detail::push(channel_, std::move(callbacks_));
  pushed_at_ = Clock::now();
}

std::shared_ptr<const void> Service::on_release(Function<void()> step,
                                                const std::atomic<bool>* is_urgent) {
  auto released = step_for([step = std::move(step)](Machine&) mutable { step(); });
  auto post_it = [released = std::move(released), is_urgent](const void*) mutable {
    net::abort_on_exception([&] {
      const std::shared_ptr<Service> self = released->service;
      detail::run_inner(self->channel_, released.release()->arrival, is_urgent != nullptr);
      // A step that sets it after this look is followed by another look at the posts.
      if (is_urgent != nullptr && *is_urgent) self->post([](Machine&) {});
    });
  };
  return {static_cast<const void*>(this), std::move(post_it)};
}

void Service::send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces, Precedence precedence,
                   Callback done) {
  detail::send(channel_, rank, tag, pieces, as_step(std::move(done)), {precedence.priority, label},
               {.is_inner = true,
                .is_patient = !precedence.is_awaited,
                .block_bytes = precedence.block_bytes});
}

OperationId Service::receive(Rank rank, Tag tag, MutableBuffer buffer, Precedence precedence,
                             Callback done) {
  return detail::receive(channel_, rank, tag, {&buffer, 1}, as_step(std::move(done)),
                         {precedence.priority, label},
                         {.is_inner = true, .block_bytes = precedence.block_bytes});
}

OperationId Service::guard(Rank rank, Tag tag, Callback ended) {
  return detail::receive(channel_, rank, tag, {}, as_step(std::move(ended)), {.label = label},
                         {.is_guard = true, .is_inner = true});
}

bool Service::has_session_with(Rank rank) const { return detail::has_session_with(channel_, rank); }

void Service::abandon(OperationId receive) { detail::abandon(channel_, receive); }

void Service::hurry(OperationId receive, std::int32_t priority) {
  detail::hurry(channel_, receive, priority);
}

void Service::checksum(std::span<const std::byte> bytes, bool is_programs,
                       Function<void(std::optional<std::uint32_t>)> done) {
  ++checksums_due_;
  auto work = [self = shared_from_this(), bytes, is_programs, done = std::move(done)]() mutable {
    std::optional<std::uint32_t> result;
    if (!self->has_ended_) result = is_programs ? guarded_checksum(bytes) : wire::checksum(bytes);
    self->post([done = std::move(done), result](Machine&) mutable { done(result); });
    if (--self->checksums_due_ == 0) self->checksums_due_.notify_all();
  };
  side_thread_->run_at(Clock::now(), [&thread = *side_thread_, bytes, is_programs,
                                      work = std::move(work)]() mutable {
    // A page fault must not hold up the timers, or the checksums of other blocks.
    is_programs && !is_resident(bytes) ? thread.run_aside(std::move(work)) : work();
  });
}

void Service::if_paged_out(std::span<const std::byte> bytes, Function<void()>&& step) {
  side_thread_->run_at(Clock::now(),
                       [weak = weak_from_this(), bytes, step = std::move(step)]() mutable {
                         if (is_resident(bytes)) return;
                         if (const auto self = weak.lock(); self && !self->has_ended_)
                           self->post([step = std::move(step)](Machine&) mutable { step(); });
                       });
}

std::vector<PendingOperation> Service::oldest(std::size_t most) const {
  std::vector<PendingOperation> gets = machine_.gets().oldest(most);
  for (PendingOperation& get : gets) get.channel = channel_.id();
  return gets;
}

void Service::add_awaited(std::set<Rank>& ranks, std::size_t most) const {
  machine_.gets().add_awaited(ranks, most);
}

std::optional<std::chrono::milliseconds> Service::quiet_for() const {
  return machine_.gets().quiet_for();
}

void Service::warn(std::string text) { detail::log_warning(channel_, std::move(text)); }

Clock::duration Service::warn_after() const { return detail::warn_after_of(channel_); }

void Service::after(Clock::duration delay, Function<void()> step) {
  if (delay == Clock::duration::zero()) {
    if (!has_ended_) post([step = std::move(step)](Machine&) mutable { step(); });
    return;
  }
  auto post_step = [weak = weak_from_this(), step = std::move(step)]() mutable {
    const auto self = weak.lock();
    if (!self || self->has_ended_) return;
    self->post([step = std::move(step)](Machine&) mutable { step(); });
  };
  side_thread_->run_at(Clock::now() + delay, std::move(post_step));
}

}  // namespace landfall::store
