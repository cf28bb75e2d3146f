#include "bench/harness/system.hpp"

#include <future>

#include "runtime/messaging/landfall_messenger.hpp"

namespace landfall::bench {
namespace {

std::string host_of(runtime::Messenger& messenger) {
  std::promise<std::string> promise;
  std::future<std::string> future = promise.get_future();
  static_cast<runtime::LandfallMessenger&>(messenger).node().inspect(
      [promise = std::move(promise)](const Snapshot& snapshot) mutable {
        promise.set_value(snapshot.peers.at(snapshot.rank).address);
      });
  std::string address = future.get();
  address.erase(address.rfind(':'));
  std::erase_if(address, [](char c) { return c == '[' || c == ']'; });
  return address;
}

}  // namespace

System landfall_system() {
  return {
      .name = "landfall",
      .join = [](ReadyQueue& queue) { return std::make_unique<runtime::LandfallMessenger>(queue); },
      .host = host_of};
}

}  // namespace landfall::bench
