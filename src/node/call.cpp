#include "landfall/call.hpp"

#include <atomic>

#include "landfall/unawaited.hpp"
#include "node/call_numbers.hpp"
#include "node/inner_posts.hpp"

namespace landfall {
namespace {

constinit CallNumbers<std::uint32_t, 2 * max_pending_operations> numbers;

struct Half {
  Completion done{};
  Function<void()> unheard{};  ///< It keeps a failure on record until the outcome has it.
};

struct Halves {
  Halves() = default;
  Halves(const Halves&) = delete;
  Halves& operator=(const Halves&) = delete;
  ~Halves() { numbers.give_back(number); }

  /// The one that ends last reports for both.
  void end(Half& half, Completion done) {
    if (!done.ok()) half.unheard = keep_unheard(done.error);
    half.done = std::move(done);
    if (--pending > 0) return;
    // The program asks this in order to know whether it may repeat the request.
    answered.done.delivery = sent.done.delivery;
    finish(std::move(sent.done.ok() ? answered.done : sent.done));
    sent = {};
    answered = {};
  }

  const std::uint32_t number = numbers.take();
  Callback finish;
  Half sent{};
  Half answered{};
  std::atomic<int> pending = 2;
};

template <typename F>
Callback without_a_worker(F callback) {
  return detail::Waking(detail::any_sleeper(), std::move(callback));
}

}  // namespace

void call(const Channel& channel, Rank rank, Tag tag, ConstBuffer request, MutableBuffer answer,
          Callback callback) {
  if (!callback) throw Exception(ErrorCode::invalid_argument, "a call needs a callback");
  const auto halves = std::make_shared<Halves>();
  const std::uint32_t number = halves->number;
  halves->finish = detail::begin_call(channel, std::move(callback));
  // A request that went out in a later session than its receive would get a reply for nobody.
  const std::uint32_t session = detail::session_with(channel, rank);
  // It comes first, or a subscription to a range of tags could take the reply.
  const OperationId receive = channel.receive(rank, first_reply_tag + number, answer,
                                              without_a_worker([halves](Completion done) {
                                                halves->end(halves->answered, std::move(done));
                                              }));
  const auto end_send = [halves, channel, receive](Completion done) {
    if (!done.ok()) channel.cancel(receive);
    halves->end(halves->sent, std::move(done));
  };
  try {
    detail::send(channel, rank, tag, {&request, 1}, without_a_worker(end_send), {.header = number},
                 {.session = session});
  } catch (const std::bad_alloc&) {
    end_send({.error = {ErrorCode::no_room, "out of memory"},
              .peer = rank,
              .tag = tag,
              .delivery = Delivery::not_delivered});
  }
}

ErrorCode reply(const Channel& channel, const Message& request, ConstBuffer answer) {
  // The callback hears of a failure, so that no drain or exit does.
  return detail::send_copy(channel, request.source(), first_reply_tag + request.header(), answer,
                           without_a_worker([](const Completion&) {}), {},
                           {.session = detail::session_of(request)});
}

}  // namespace landfall
