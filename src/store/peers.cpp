#include "store/peers.hpp"

#include <fmt/format.h>

#include <limits>

namespace landfall::store {

Error restated_for(std::string_view operation, const Error& error) {
  constexpr std::string_view separator = " failed: ";
  std::string_view cause = error.message.empty() ? meaning_of(error.code) : error.message;
  if (const auto at = cause.find(separator); at != std::string_view::npos)
    cause.remove_prefix(at + separator.size());
  return {error.code, fmt::format("{}{}{}", operation, separator, cause)};
}

struct Peers::Guard {
  explicit Guard(Host& own_host) : host(own_host) {}
  Guard(const Guard&) = delete;
  ~Guard() { host.cancel(operation); }

  Host& host;
  OperationId operation = OperationId::none;
};

Peers::Peers(Host& host, Identity self, LossHandler on_loss)
    : host_(host),
      self_(self),
      on_loss_(std::move(on_loss)),
      last_id_(std::uint64_t{self.generation} << 40U) {}

void Peers::tell(Rank rank, const Control& control, ConstBuffer payload, Callback sent) {
  auto header = std::make_unique<Header>(encode(control));
  const std::array pieces{ConstBuffer(header.get(), sizeof(Header)), payload};
  host_.send(rank, control_tag, std::span(pieces).first(payload.bytes().empty() ? 1 : 2),
             {std::numeric_limits<std::int32_t>::max()},
             [this, header = std::move(header), sent = std::move(sent)](Completion done) mutable {
               // The peer had no memory for it. Its session goes on, so it would wait for ever.
               if (done.error.code == ErrorCode::no_room) host_.revoke(done.error.message);
               if (sent) sent(std::move(done));
             });
}

void Peers::ask_at_once(Rank owner, const Ask& ask, Callback sent) {
  first_asks_.fetch_add(1, std::memory_order_relaxed);
  tell(owner, ask, {}, [this, sent = std::move(sent)](Completion done) mutable {
    first_asks_.fetch_sub(1, std::memory_order_relaxed);
    sent(std::move(done));
  });
}

void Peers::tell_in_turn(Rank rank, std::int32_t priority, InTurn message) {
  Line& line = lines_[rank];
  if (line.unconfirmed < most_unconfirmed) return send_from(line, rank, std::move(message));
  line.waiting.emplace(priority, std::move(message));
}

void Peers::send_from(Line& line, Rank rank, InTurn message) {
  ++line.unconfirmed;
  const Control control = message.control;
  const ConstBuffer payload = message.payload;
  tell(rank, control, payload,
       [this, &line, rank, message = std::move(message)](const Completion& sent) {
         // The block's memory is bad. The rank hears that cause when it tries to fetch the block.
         if (sent.error.code == ErrorCode::invalid_argument) tell(rank, message.control);
         --line.unconfirmed;
         while (!line.waiting.empty() && line.unconfirmed < most_unconfirmed) {
           InTurn next = std::move(line.waiting.extract(line.waiting.begin()).mapped());
           const Ask* const ask = std::get_if<Ask>(&next.control);
           if (ask == nullptr || is_wanted_(rank, *ask)) send_from(line, rank, std::move(next));
         }
       });
}

void Peers::drop_waiting() {
  for (auto& [rank, line] : lines_) line.waiting.clear();
}

bool Peers::is_silent(Rank rank) {
  const auto [probe, is_new] = probed_at_.try_emplace(rank, host_.now());
  if (is_new) tell(rank, Probe{}, {}, [this, rank](const Completion&) { probed_at_.erase(rank); });
  return host_.now() - probe->second > relay_timeout / 2;
}

Peers::Watch Peers::watch(Rank rank) {
  if (rank == self_.rank) return nullptr;
  std::weak_ptr<Guard>& current = guards_[rank];
  if (!current.expired()) return current.lock();
  auto guard = std::make_shared<Guard>(host_);
  current = guard;
  guard->operation =
      host_.guard(rank, tag_of(next_id(), 0), [this, rank, own = current](const Completion& ended) {
        if (own.expired()) return;
        guards_.erase(rank);
        on_loss_(rank, ended.error);
      });
  return guard;
}

}  // namespace landfall::store
