#include "landfall/call.hpp"

#include <atomic>

namespace landfall {
namespace {

struct Halves {
  /// The one that ends last reports for both.
  void end_one() {
    if (--pending == 0) callback(sent.ok() ? std::move(answered) : std::move(sent));
  }

  Callback callback;
  Completion sent{};
  Completion answered{};
  std::atomic<int> pending = 2;
};

}  // namespace

void call(const Channel& channel, Rank rank, Tag tag, ConstBuffer request, MutableBuffer answer,
          Callback callback) {
  if (!callback) throw Exception(ErrorCode::invalid_argument, "a call needs a callback");
  static std::atomic<std::uint32_t> calls = 0;
  const std::uint32_t number = calls++;
  const auto halves = std::make_shared<Halves>();
  halves->callback = std::move(callback);
  // It comes first, or a subscription to a range of tags could take the reply.
  const OperationId receive =
      channel.receive(rank, first_reply_tag + number, answer, [halves](Completion done) {
        halves->answered = std::move(done);
        halves->end_one();
      });
  const auto end_send = [halves, channel, receive](Completion done) {
    if (!done.ok()) channel.cancel(receive);
    halves->sent = std::move(done);
    halves->end_one();
  };
  try {
    channel.send(rank, tag, request, end_send, {.header = number});
  } catch (const std::bad_alloc&) {
    end_send({.error = {ErrorCode::no_room, "out of memory"},
              .peer = rank,
              .tag = tag,
              .delivery = Delivery::not_delivered});
  }
}

ErrorCode reply(const Channel& channel, const Message& request, ConstBuffer answer) {
  return channel.send_copy(request.source(), first_reply_tag + request.header(), answer,
                           [](const Completion&) {});
}

}  // namespace landfall
