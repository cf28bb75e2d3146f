#include "landfall/store.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <cstring>

#include "store/service.hpp"

namespace landfall {
namespace {

using store::Machine;
using store::Service;

/// A get, from its post to its callback. It has one of the two.
struct Request final : Job {
  void run() noexcept override { std::unique_ptr<Request>(this)->call_back(); }
  [[nodiscard]] std::thread::id sleeper() const override {
    return take_one ? take_one.sleeper() : take_all.sleeper();
  }
  void call_back() {
    take_one ? take_one(std::move(result), std::move(pin))
             : take_all(std::move(result), std::move(pins));
  }

  absl::InlinedVector<BlockName, 1> blocks;
  Store::GetCallback take_one;
  Store::GetAllCallback take_all;
  Completion result;
  Pinned pin;
  std::vector<Pinned> pins;
};

void complete(Service& service, std::unique_ptr<Request> request, Completion result,
              std::vector<Pinned> pins) {
  if (!request->take_one && !request->take_all) return;
  result.ready_at = Clock::now();
  request->result = std::move(result);
  if (request->take_all) {
    request->pins = std::move(pins);
  } else if (!pins.empty()) {
    request->pin = std::move(pins.front());
  }
  if (request->result.ok()) return service.deliver(*request.release());
  const Error failure = request->result.error;
  const std::thread::id sleeper = request->sleeper();
  service.deliver(detail::Waking(sleeper, [request = std::move(request)] { request->call_back(); }),
                  failure);
}

/// Runs in a step, which the service outlives.
void start_get(Service& service, Machine& machine, GetId id, std::unique_ptr<Request> request,
               std::int32_t priority, std::uint64_t sent_ask) {
  const auto blocks = std::move(request->blocks);
  auto done = [&service, request = std::move(request)](Completion result,
                                                       std::vector<Pinned> pins) mutable {
    complete(service, std::move(request), std::move(result), std::move(pins));
  };
  const Rank size = service.channel().size();
  for (const BlockName& block : blocks) {
    if (machine.end()) return done(store::failure_of_get(block, machine.end()), {});
    if (block.owner < size) continue;
    const std::string cause = fmt::format("there is no rank {} in a job of {}", block.owner, size);
    return done(store::failure_of_get(block, {ErrorCode::invalid_argument, cause}), {});
  }
  machine.gets().start(id, blocks, priority, std::move(done), sent_ask);
}

GetId post_get(Service& service, std::unique_ptr<Request> request, GetOptions options) {
  const GetId id{service.next_number()};
  // The C interface passes the address of a plain integer.
  if (options.id != nullptr) std::memcpy(options.id, &id, sizeof id);
  const Channel& channel = service.channel();
  const BlockName lone =
      request->blocks.size() == 1 ? request->blocks.front() : BlockName{channel.rank()};
  auto start = [&service, id, request = std::move(request), priority = options.priority](
                   Machine& machine, std::uint64_t sent_ask = 0) mutable {
    start_get(service, machine, id, std::move(request), priority, sent_ask);
  };
  if (lone.owner != channel.rank() && lone.owner < channel.size()) {
    service.ask_and_post(lone, options.priority, std::move(start));
  } else {
    service.post(std::move(start));
  }
  return id;
}

/// Empty if there is nothing wrong.
std::string fault_in(Machine& machine, BlockKey key, std::span<const std::byte> block) {
  if (block.data() == nullptr && !block.empty()) return "the buffer is a null pointer";
  if (block.size() > max_message_bytes)
    return fmt::format("the largest block has {} bytes", max_message_bytes);
  return machine.directory().contains(key) ? "the key is in use; withdraw it first" : "";
}

}  // namespace

Store::Store(const Channel& channel, StoreOptions options) : service_(Service::of(channel)) {
  auto pool = store::Cache::make_pool(options);
  if (service_->has_store.exchange(true)) {
    throw Exception(ErrorCode::invalid_argument,
                    fmt::format("channel {} has a store already", channel.id()));
  }
  service_->post([options, pool](Machine& machine) { machine.open(options, pool); });
}

Store::~Store() {
  if (!service_) return;
  service_->post([](Machine& machine) {
    machine.close({ErrorCode::cancelled, "the store was destroyed"});
  });
  service_->has_store = false;
}

void Store::publish(BlockKey key, ConstBuffer block, Callback released) const {
  service_->post([&service = *service_, key, bytes = block.bytes(),
                  released = std::move(released)](Machine& machine) mutable {
    Completion result{.peer = service.channel().rank(), .tag = key, .size = bytes.size()};
    if (const std::string fault = fault_in(machine, key, bytes); !fault.empty()) {
      result.error = {ErrorCode::invalid_argument,
                      fmt::format("publishing key {} failed: {}", key, fault)};
      // Nobody would hear of it, and gets would be given the key's old block for the new one.
      if (!released) service.channel().revoke(result.error.message);
    }
    const bool is_accepted = result.ok() && !machine.end();
    auto pin = service.on_release(
        [&service, &machine, result = std::move(result), released = std::move(released)]() mutable {
          if (!released) return;
          result.ready_at = Clock::now();
          // A service that has been idle for long is ended by a cancel, which is no failure.
          if (result.ok() && machine.end().code != ErrorCode::cancelled)
            result.error = machine.end();
          if (!result.ok()) result.delivery = Delivery::not_delivered;
          const std::thread::id sleeper = released.sleeper();
          auto tell = [result, released = std::move(released)]() mutable { released(result); };
          service.deliver(detail::Waking(sleeper, std::move(tell)), result.error);
        },
        nullptr);
    if (is_accepted)
      machine.directory().publish(key, service.next_number(), {bytes, std::move(pin)});
  });
}

void Store::withdraw(BlockKey key) const {
  service_->post([key](Machine& machine) { machine.directory().withdraw(key); });
}

GetId Store::get(Rank owner, BlockKey key, GetCallback callback, GetOptions options) const {
  auto request = std::make_unique<Request>();
  request->blocks.push_back({owner, key});
  request->take_one = std::move(callback);
  return post_get(*service_, std::move(request), options);
}

GetId Store::get_all(std::vector<BlockName> blocks, GetAllCallback callback,
                     GetOptions options) const {
  auto request = std::make_unique<Request>();
  request->blocks.assign(blocks.begin(), blocks.end());
  request->take_all = std::move(callback);
  return post_get(*service_, std::move(request), options);
}

void Store::cancel(GetId get) const {
  service_->post([get](Machine& machine) { machine.gets().cancel(get); });
}

void Store::inspect(Function<void(StoreSnapshot)> callback) const {
  if (!callback) return;
  service_->post([&service = *service_, callback = std::move(callback)](Machine& machine) mutable {
    const std::thread::id sleeper = callback.sleeper();
    auto tell = [snapshot = machine.snapshot(), callback = std::move(callback)]() mutable {
      callback(snapshot);
    };
    service.deliver(detail::Waking(sleeper, std::move(tell)), {});
  });
}

}  // namespace landfall
