#include "store/service.hpp"

#include <fmt/format.h>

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

/// What the services of one node share.
struct Services {
  std::map<ChannelId, std::weak_ptr<Service>> by_channel;
  std::weak_ptr<SideThread> side_thread;
};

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

std::shared_ptr<Service> Service::of(const Channel& channel) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<void>& state = detail::store_state_of(channel);
  if (!state) state = std::make_shared<Services>();
  auto& services = *static_cast<Services*>(state.get());
  if (auto service = services.by_channel[channel.id()].lock()) return service;
  // Each view has channels of its own.
  std::erase_if(services.by_channel, [](const auto& entry) { return entry.second.expired(); });

  std::shared_ptr<SideThread> side_thread = services.side_thread.lock();
  try {
    if (!side_thread) services.side_thread = side_thread = std::make_shared<SideThread>();
  } catch (const std::system_error& error) {
    throw Exception(ErrorCode::no_room,
                    fmt::format("cannot start the store's thread: {}", error.what()));
  }
  // With `make_shared`, the weak pointers of its timers would keep its memory.
  std::shared_ptr<Service> service = std::make_unique<Service>(channel, std::move(side_thread));
  service->subscribe();
  services.by_channel[channel.id()] = service;
  return service;
}

Service::Service(const Channel& channel, std::shared_ptr<SideThread> side_thread)
    : channel_(channel),
      side_thread_(std::move(side_thread)),
      steps_(OrderedQueue(*std::make_shared<RunAtOnce>()).shared_state()),
      machine_(*this, {channel.rank(), detail::generation_of(channel), detail::host_of(channel)}) {}

void Service::subscribe() {
  const auto self = shared_from_this();
  const auto on_message = [self](Message message) {
    self->defer([&machine = self->machine_, message = std::move(message)] {
      machine.handle_message(message.source(), message.bytes());
    });
  };
  detail::set_listed(channel_, self, true);
  detail::subscribe(channel_, {control_tag, control_tag}, {}, on_message,
                    as_step([this](const Completion& ended) { handle_end(ended.error); }),
                    {.is_inner = true});
}

void Service::handle_end(const Error& error) {
  has_ended_ = true;
  machine_.handle_end(error);
  detail::set_listed(channel_, shared_from_this(), false);
  // The program may free its buffers once `close` has returned.
  if (error.code != ErrorCode::closed) return;
  while (const std::uint32_t due = checksums_due_) checksums_due_.wait(due);
}

void Service::defer(Function<void()> step) {
  const std::shared_ptr<ReadyQueue> steps = steps_;  // The last step destroys the service.
  steps->push(Batch(Job::from([self = shared_from_this(), step = std::move(step)]() mutable {
    std::exchange(step, {})();  // What it has captured must go before the service can.
  })));
}

Callback Service::as_step(Callback callback) {
  return [self = shared_from_this(), callback = std::move(callback)](Completion done) mutable {
    self->defer([callback = std::move(callback), done = std::move(done)]() mutable {
      callback(std::move(done));
    });
  };
}

void Service::post(Function<void(Machine&)> step, bool can_wait) {
  auto work = [self = shared_from_this(), step = std::move(step)]() mutable {
    self->defer([&machine = self->machine_, step = std::move(step)]() mutable { step(machine); });
  };
  detail::run_inner(channel_, std::move(work), can_wait);
}

void Service::ask_and_post(BlockName block, std::int32_t priority,
                           Function<void(Machine&, std::uint64_t)> step) {
  if (!machine_.peers().may_ask_at_once())
    return post([step = std::move(step)](Machine& machine) mutable { step(machine, 0); });
  // The get may complete, and its callback destroy the store, before the send returns.
  const auto self = shared_from_this();
  const Ask ask{machine_.peers().next_id(), block.key, priority};
  post([ask, step = std::move(step)](Machine& machine) mutable { step(machine, ask.id); },
       /*can_wait=*/true);
  // The get is accepted by now, so nothing may be thrown.
  net::abort_on_exception([&] { machine_.gets().send_first_ask(block.owner, ask); });
}

void Service::deliver(Function<void()> callback, const Error& failure) {
  if (failure) callback = detail::telling_of(channel_, failure, std::move(callback));
  if (callbacks_.empty()) defer([this] { detail::push(channel_, std::move(callbacks_)); });
  callbacks_.push(Job::from(std::move(callback)));
}

std::shared_ptr<const void> Service::on_release(Function<void()> step,
                                                const std::atomic<bool>* is_urgent) {
  struct Token {
    ~Token() {
      net::abort_on_exception([this] {
        service->post([step = std::move(step)](Machine&) mutable { step(); }, is_urgent != nullptr);
        // A step that sets it after this look is followed by another look at the posts.
        if (is_urgent != nullptr && *is_urgent) service->post([](Machine&) {});
      });
    }
    std::shared_ptr<Service> service;
    Function<void()> step;
    const std::atomic<bool>* is_urgent = nullptr;
  };
  auto token = std::make_shared<Token>();
  token->service = shared_from_this();
  token->step = std::move(step);
  token->is_urgent = is_urgent;
  return token;
}

void Service::send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces, Precedence precedence,
                   Callback done) {
  detail::send(channel_, rank, tag, pieces, as_step(std::move(done)), {precedence.priority, label},
               {.is_inner = true, .is_patient = true, .block_bytes = precedence.block_bytes});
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
  auto post_step = [weak = weak_from_this(), step = std::move(step)]() mutable {
    const auto self = weak.lock();
    if (!self || self->has_ended_) return;
    self->post([step = std::move(step)](Machine&) mutable { step(); });
  };
  if (delay == Clock::duration::zero()) return post_step();
  side_thread_->run_at(Clock::now() + delay, std::move(post_step));
}

}  // namespace landfall::store
