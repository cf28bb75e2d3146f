#pragma once

#include <absl/functional/any_invocable.h>

#include <vector>

#include "chaos/random.hpp"
#include "chaos/workload/block.hpp"
#include "chaos/workload/posters.hpp"
#include "chaos/workload/recorder.hpp"
#include "landfall/channel.hpp"

namespace landfall::chaos {

/// Posts sends and receives in every way that the interface has, records them, and inspects their
/// buffers. Each `Operation` says what to post and what should come of it.
class Transfers {
 public:
  Transfers(Channel node, Recorder& recorder, Posters& posters, Random random);

  /// These two return an id only for an operation that may be cancelled.
  OperationId send(Operation intent);
  /// `then` runs after the completion is recorded.
  OperationId receive(Operation intent, std::uint32_t capacity, Function<void()> then = {});
  void accept(Offer offer, Operation& operation, std::uint32_t capacity);
  /// Records what a subscription took.
  void take(const Message& message);
  void cancel(ChannelId channel, OperationId operation);

  /// Inspects the buffers of finished operations, as far as they are due by `time_us`.
  void inspect_finished(Micros time_us);
  /// Of sends that have not completed.
  [[nodiscard]] std::uint64_t bytes_towards(Rank peer) const { return pending_bytes_[peer]; }
  [[nodiscard]] std::uint32_t service_sends_towards(Rank peer) const {
    return pending_service_sends_[peer];
  }

 private:
  OperationId post(Operation& operation, absl::AnyInvocable<OperationId()> call);
  bool send_copy(Operation intent, const Block& block);
  void finish_send(Operation& operation, const Completion& completion);
  Callback receive_callback(Operation& operation, Block block, Function<void()> then);
  void retire(Block block, Operation& operation);
  Sources sources_of(RankSet peers);
  PostOptions draw_options();
  std::uint8_t draw_style();
  template <typename Buffer>
  std::vector<Buffer> pieces_of(const Block& block, std::uint8_t style);

  Channel node_;
  Recorder& recorder_;
  Posters& posters_;
  Random random_;
  std::vector<std::uint64_t> pending_bytes_;
  std::vector<std::uint32_t> pending_service_sends_;
  bool awaits_room_ = false;
  Quarantine succeeded_{100 * millisecond, 64 << 20};
  /// A failed operation's data may still be on its way, held up by a fault.
  Quarantine failed_{15 * second, 512 << 20};
};

}  // namespace landfall::chaos
