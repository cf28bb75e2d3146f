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
struct Request {
  absl::InlinedVector<BlockName, 1> blocks;
  Store::GetCallback take_one{};
  Store::GetAllCallback take_all{};
  Completion result{};
  std::vector<Pinned> pins{};

  void call_back() {
    if (take_all) return take_all(std::move(result), std::move(pins));
    take_one(std::move(result), pins.empty() ? Pinned() : std::move(pins.front()));
  }
};

/// Runs in a step, which the service outlives.
void start_get(Service& service, Machine& machine, GetId id, std::unique_ptr<Request> request,
               std::int32_t priority, std::uint64_t sent_ask) {
  const auto blocks = std::move(request->blocks);
  auto done = [&service, request = std::move(request)](Completion result,
                                                       std::vector<Pinned> pins) mutable {
    if (!request->take_one && !request->take_all) return;
    const std::thread::id sleeper =
        request->take_one ? request->take_one.sleeper() : request->take_all.sleeper();
    result.ready_at = Clock::now();
    const Error failure = result.error;
    request->result = std::move(result);
    request->pins = std::move(pins);
    service.deliver(
        detail::Waking(sleeper, [request = std::move(request)] { request->call_back(); }), failure);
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

GetId post_get(Service& service, Request request, GetOptions options) {
  const GetId id{service.next_number()};
  // The C interface passes the address of a plain integer.
  if (options.id != nullptr) std::memcpy(options.id, &id, sizeof id);
  const Channel& channel = service.channel();
  const BlockName lone =
      request.blocks.size() == 1 ? request.blocks.front() : BlockName{channel.rank()};
  auto start = [&service, id, request = std::make_unique<Request>(std::move(request)),
                priority = options.priority](Machine& machine, std::uint64_t sent_ask = 0) mutable {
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
          if (result.ok()) result.error = machine.end();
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
  return post_get(*service_, {.blocks = {{owner, key}}, .take_one = std::move(callback)}, options);
}

GetId Store::get_all(std::vector<BlockName> blocks, GetAllCallback callback,
                     GetOptions options) const {
  return post_get(*service_,
                  {.blocks = {blocks.begin(), blocks.end()}, .take_all = std::move(callback)},
                  options);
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
