#include "landfall/store.hpp"

#include <fmt/format.h>

#include <cstring>

#include "store/service.hpp"

namespace landfall {
namespace {

using store::Machine;
using store::Service;

/// Runs in a step, which the service outlives.
void start_get(Service& service, Machine& machine, GetId id, std::span<const BlockName> blocks,
               Store::GetAllCallback callback, GetOptions options, std::uint64_t sent_ask) {
  auto done = [&service, callback = std::move(callback)](Completion result,
                                                         std::vector<Pinned> pins) mutable {
    if (!callback) return;
    result.ready_at = Clock::now();
    const Error failure = result.error;
    const std::thread::id sleeper = callback.sleeper();
    service.deliver(detail::Waking(sleeper,
                                   [callback = std::move(callback), result = std::move(result),
                                    pins = std::move(pins)]() mutable {
                                     callback(std::move(result), std::move(pins));
                                   }),
                    failure);
  };
  const Rank size = service.channel().size();
  for (const BlockName& block : blocks) {
    if (machine.end()) return done(store::failure_of_get(block, machine.end()), {});
    if (block.owner < size) continue;
    const std::string cause = fmt::format("there is no rank {} in a job of {}", block.owner, size);
    return done(store::failure_of_get(block, {ErrorCode::invalid_argument, cause}), {});
  }
  machine.gets().start(id, blocks, options.priority, std::move(done), sent_ask);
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
  if (!callback) return get_all({{owner, key}}, {}, options);
  const std::thread::id sleeper = callback.sleeper();
  auto take_one = [callback = std::move(callback)](Completion done,
                                                   std::vector<Pinned> blocks) mutable {
    callback(std::move(done), blocks.empty() ? Pinned() : std::move(blocks.front()));
  };
  return get_all({{owner, key}}, detail::Waking(sleeper, std::move(take_one)), options);
}

GetId Store::get_all(std::vector<BlockName> blocks, GetAllCallback callback,
                     GetOptions options) const {
  const GetId id{service_->next_number()};
  // The C interface passes the address of a plain integer.
  if (options.id != nullptr) std::memcpy(options.id, &id, sizeof id);
  const Channel& channel = service_->channel();
  const BlockName lone = blocks.size() == 1 ? blocks.front() : BlockName{channel.rank()};
  auto start = [&service = *service_, id, blocks = std::move(blocks),
                callback = std::move(callback),
                options](Machine& machine, std::uint64_t sent_ask = 0) mutable {
    start_get(service, machine, id, blocks, std::move(callback), options, sent_ask);
  };
  if (lone.owner != channel.rank() && lone.owner < channel.size()) {
    service_->ask_and_post(lone, options.priority, std::move(start));
  } else {
    service_->post(std::move(start));
  }
  return id;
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
