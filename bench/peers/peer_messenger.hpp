#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/peers/lane.hpp"
#include "replay/messenger.hpp"

namespace landfall::bench {

/// A rank of a peer's job, with one transport for each lane of the set-up.
struct Endpoint {
  Rank rank = 0;
  Rank size = 1;
  std::string host{};
  std::vector<std::unique_ptr<Transport>> transports{};
};

Endpoint join_mpi(const Setup& setup);
Endpoint join_ucx(const Setup& setup);
Endpoint join_zeromq(const Setup& setup);

/// Both ends choose a message's lane by its size, so a buffer must have the exact size.
class PeerMessenger final : public replay::Messenger {
 public:
  PeerMessenger(Endpoint endpoint, const Setup& setup, ReadyQueue& queue);

  [[nodiscard]] Rank rank() const override { return endpoint_.rank; }
  [[nodiscard]] Rank size() const override { return endpoint_.size; }
  [[nodiscard]] std::string host() override { return endpoint_.host; }

  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override;
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override;

 private:
  void post(Operation& operation, std::int32_t priority, Callback callback);

  Endpoint endpoint_;
  const Setup& setup_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace landfall::bench
