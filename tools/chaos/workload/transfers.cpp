#include "chaos/workload/transfers.hpp"

#include <bit>
#include <string>

#include "chaos/workload/c_calls.hpp"
#include "chaos/workload/payload.hpp"
#include "chaos/workload/plan.hpp"

namespace landfall::chaos {
namespace {

constexpr std::uint32_t largest_copy_bytes = 4 << 10;
constexpr std::uint32_t largest_record_bytes = 256 << 10;

Rank destination_of(const Operation& send) { return std::countr_zero(send.peers); }

void flag(Operation& operation, Flaw flaw, bool found) {
  if (found) operation.flaws |= flaw;
}

void inspect_completion(Operation& operation, const Completion& completion) {
  flag(operation, wrong_tag, completion.tag != operation.tag);
  flag(operation, wrong_size, completion.ok() && completion.size != operation.size);
  flag(operation, vague_error,
       completion.error.code == ErrorCode::too_large &&
           completion.error.message.find(std::to_string(operation.size)) == std::string::npos);
}

void inspect_buffer(Operation& operation, const Completion& completion, const Block& block) {
  std::size_t written = block.bytes().size();
  if (completion.error.code == ErrorCode::too_large) written = 0;
  if ((operation.style & standing) != 0) operation.size = completion.size;
  if (completion.ok()) {
    written = std::min<std::size_t>(written, completion.size);
    const auto bytes = block.bytes().first(written);
    if (operation.message == 0) operation.message = id_in(bytes);
    flag(operation, wrong_bytes, !holds(bytes, operation.message));
  }
  flag(operation, wrote_outside, !is_poisoned(block.whole().subspan(written)));
}

}  // namespace

Transfers::Transfers(Channel node, Recorder& recorder, Posters& posters, Random random)
    : node_(std::move(node)),
      recorder_(recorder),
      posters_(posters),
      random_(random),
      pending_bytes_(node_.size()),
      pending_service_sends_(node_.size()) {
  node_.channel(urgent_channel).make_urgent();
}

std::uint8_t Transfers::draw_style() {
  return (random_.one_in(5) ? in_pieces : 0) | (random_.one_in(5) ? through_c : 0);
}

PostOptions Transfers::draw_options() {
  if (random_.one_in(2)) return {};
  return {.priority = static_cast<std::int32_t>(random_.between(-3, 3)), .label = "chaos"};
}

Sources Transfers::sources_of(RankSet peers) {
  if (std::has_single_bit(peers)) return std::countr_zero(peers);
  const bool is_everyone = static_cast<Rank>(std::popcount(peers)) == node_.size();
  return is_everyone && !random_.one_in(3) ? Sources::any() : Sources::of(ranks_in(peers));
}

template <typename Buffer>
std::vector<Buffer> Transfers::pieces_of(const Block& block, std::uint8_t style) {
  std::vector<Buffer> pieces;
  std::span<std::byte> rest = block.bytes();
  for (auto cuts = (style & in_pieces) != 0 ? random_.spread(1, 256) : 0; cuts > 0; --cuts) {
    const std::size_t size = random_.between(0, std::ssize(rest) / (random_.one_in(2) ? 1 : cuts));
    pieces.emplace_back(rest.first(size));
    rest = rest.subspan(size);
  }
  pieces.emplace_back(rest);
  return pieces;
}

OperationId Transfers::post(Operation& operation, absl::AnyInvocable<OperationId()> call) {
  // The thread that posts may be late too.
  auto timed = [&operation, call = std::move(call)]() mutable {
    operation.posted_us = now_us();
    return call();
  };
  if (operation.tolerated == ErrorCode::cancelled) {
    posters_.catch_up(operation);
    return timed();
  }
  posters_.hand_over(operation, [timed = std::move(timed)]() mutable { timed(); });
  return OperationId::none;
}

OperationId Transfers::send(Operation intent) {
  intent.kind = Call::send;
  Block block(intent.size);
  fill(block.bytes(), intent.message);
  const Rank destination = destination_of(intent);
  pending_bytes_[destination] += intent.size;
  if (is_service(intent.tag)) ++pending_service_sends_[destination];
  if (intent.size <= largest_copy_bytes && intent.tolerated != ErrorCode::cancelled &&
      !awaits_room_ && random_.one_in(4) && send_copy(intent, block)) {
    poison(block.bytes());
    return OperationId::none;
  }

  intent.style |= draw_style();
  auto pieces = pieces_of<ConstBuffer>(block, intent.style);
  Operation& operation = recorder_.begin(intent);
  Callback callback = [this, &operation, block = std::move(block)](const Completion& done) mutable {
    finish_send(operation, done);
    retire(std::move(block), operation);
  };
  return post(operation, [intent, destination, channel = node_.channel(intent.channel),
                          options = draw_options(), pieces = std::move(pieces),
                          callback = std::move(callback)]() mutable {
    if ((intent.style & through_c) != 0) {
      return send_through_c(channel, destination, intent.tag, pieces, std::move(callback), options);
    }
    return pieces.size() == 1
               ? channel.send(destination, intent.tag, pieces[0], std::move(callback), options)
               : channel.send_gather(destination, intent.tag, pieces, std::move(callback), options);
  });
}

bool Transfers::send_copy(Operation intent, const Block& block) {
  intent.style |= copied;
  posters_.catch_up(intent);
  Operation& operation = recorder_.begin(intent);
  const ErrorCode refusal =
      node_.channel(intent.channel)
          .send_copy(
              destination_of(intent), intent.tag, block.bytes(),
              [this, &operation](const Completion& done) { finish_send(operation, done); },
              draw_options());
  if (refusal == ErrorCode::ok) return true;
  recorder_.refuse(operation);
  flag(operation, vague_error, refusal != ErrorCode::no_room);
  awaits_room_ = true;
  node_.on_room([this, &wait = recorder_.begin({.kind = Call::on_room})] {
    awaits_room_ = false;
    recorder_.finish(wait, {});
  });
  return false;
}

void Transfers::finish_send(Operation& operation, const Completion& completion) {
  pending_bytes_[destination_of(operation)] -= operation.size;
  if (is_service(operation.tag)) --pending_service_sends_[destination_of(operation)];
  inspect_completion(operation, completion);
  recorder_.finish(operation, completion);
}

OperationId Transfers::receive(Operation intent, std::uint32_t capacity, Function<void()> then) {
  intent.kind = Call::receive;
  intent.style |= draw_style();
  Block block(capacity);
  poison(block.bytes());
  if (intent.expected == ErrorCode::invalid_argument) {
    block.allow_writing(intent.size, false);
  } else if (intent.expected == ErrorCode::ok && intent.size > largest_record_bytes &&
             random_.one_in(4)) {
    block.evict_a_page(intent.size);
  }
  auto pieces = pieces_of<MutableBuffer>(block, intent.style);
  Operation& operation = recorder_.begin(intent);
  Callback callback = receive_callback(operation, std::move(block), std::move(then));
  Sources sources = sources_of(intent.peers);
  return post(operation, [intent, sources = std::move(sources),
                          channel = node_.channel(intent.channel), options = draw_options(),
                          pieces = std::move(pieces), callback = std::move(callback)]() mutable {
    if ((intent.style & through_c) != 0) {
      return receive_through_c(channel, sources, intent.tag, pieces, std::move(callback), options);
    }
    return pieces.size() == 1
               ? channel.receive(sources, intent.tag, pieces[0], std::move(callback), options)
               : channel.receive_scatter(sources, intent.tag, pieces, std::move(callback), options);
  });
}

void Transfers::accept(Offer offer, Operation& operation, std::uint32_t capacity) {
  Block block(capacity);
  const auto bytes = block.bytes();
  poison(bytes);
  offer.accept(bytes, receive_callback(operation, std::move(block), {}));
}

Callback Transfers::receive_callback(Operation& operation, Block block, Function<void()> then) {
  recorder_.growth_watch().watch(operation, block.bytes());
  return [this, &operation, block = std::move(block),
          then = std::move(then)](const Completion& done) mutable {
    recorder_.growth_watch().forget(operation);
    if (operation.expected == ErrorCode::invalid_argument)
      block.allow_writing(operation.size, true);
    inspect_buffer(operation, done, block);
    inspect_completion(operation, done);
    recorder_.finish(operation, done);
    retire(std::move(block), operation);
    if (then) then();
  };
}

void Transfers::take(const Message& message) {
  Operation& operation =
      recorder_.begin({.message = id_in(message.bytes()),
                       .tag = message.tag(),
                       .peers = only(message.source()),
                       .size = static_cast<std::uint32_t>(message.bytes().size()),
                       .style = subscribed,
                       .kind = Call::receive});
  flag(operation, wrong_bytes, !holds(message.bytes(), operation.message));
  Completion done;
  done.peer = message.source();
  recorder_.finish(operation, done);
}

void Transfers::cancel(ChannelId channel, OperationId operation) {
  if (random_.one_in(5)) return cancel_through_c(node_.channel(channel), operation);
  node_.channel(channel).cancel(operation);
}

void Transfers::retire(Block block, Operation& operation) {
  (operation.code == operation.expected ? succeeded_ : failed_).admit(std::move(block), operation);
}

void Transfers::inspect_finished(Micros time_us) {
  succeeded_.release(time_us);
  failed_.release(time_us);
}

}  // namespace landfall::chaos
