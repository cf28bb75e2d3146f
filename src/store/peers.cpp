#include "store/peers.hpp"

#include <fmt/format.h>

#include <limits>

#include "landfall/collectives.hpp"

namespace landfall::store {
namespace {

constexpr std::int32_t top_priority = std::numeric_limits<std::int32_t>::max();
/// A message of this size is always sent at once, so it never holds up those behind it.
constexpr std::size_t parcel_bytes = 8 << 10;
constexpr std::size_t few_parcels = 8;
/// What may be unconfirmed covers a long path, and is all that an urgent get waits for.
constexpr std::size_t charge_per_message = 512;
constexpr std::size_t most_charge = 512 * (charge_per_message + (4 << 10));

}  // namespace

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
    : host_(host), self_(self), on_loss_(std::move(on_loss)) {}

void Peers::ask_at_once(Rank owner, const Ask& ask, Callback sent) {
  first_asks_.fetch_add(1, std::memory_order_relaxed);
  auto header = std::make_unique<Header>(encode(ask));
  const ConstBuffer bytes(header.get(), sizeof(Header));
  host_.send(owner, control_tag, {&bytes, 1}, {top_priority},
             [this, header = std::move(header), sent = std::move(sent)](Completion done) mutable {
               first_asks_.fetch_sub(1, std::memory_order_relaxed);
               check_for_room(done.error);
               sent(std::move(done));
             });
}

/// If the peer had no memory for a message, its session goes on, so it would wait for ever.
void Peers::check_for_room(const Error& error) {
  if (error.code == ErrorCode::no_room) host_.revoke(error.message);
}

void Peers::tell(Rank rank, const Control& control, Function<void()> sent) {
  if (has_ended_) return;
  Parcel& parcel = add(lines_[rank], rank, control, {});
  if (sent) parcel.sent.push_back(std::move(sent));
}

void Peers::tell_in_turn(Rank rank, std::int32_t priority, InTurn message) {
  if (has_ended_) return;
  Line& line = lines_[rank];
  if (line.charge < most_charge) return add_in_turn(line, rank, priority, std::move(message));
  line.waiting.emplace(priority, std::move(message));
}

void Peers::add_in_turn(Line& line, Rank rank, std::int32_t priority, InTurn message) {
  const std::size_t charge = charge_per_message + message.payload.size();
  Parcel& parcel = add(line, rank, message.control, std::move(message.payload));
  parcel.priority = std::max(parcel.priority, priority);
  parcel.charge += charge;
  line.charge += charge;
}

Peers::Parcel& Peers::add(Line& line, Rank rank, const Control& control, Pinned payload) {
  const std::size_t bytes = sizeof(Header) + payload.size();
  // A bad block fails its whole parcel, and only grants may be sent again out of order.
  const bool is_grant = std::holds_alternative<Grant>(control);
  if (line.open && (line.open->has_grants != is_grant || line.open->bytes + bytes > parcel_bytes))
    flush(line, rank);
  if (!line.open) line.open = std::make_unique<Parcel>();
  Parcel& parcel = *line.open;
  parcel.has_grants = is_grant;
  parcel.bytes += bytes;
  parcel.headers.emplace_back(encode(control)).payload_bytes = payload.size();
  if (payload.size() > 0) parcel.payloads.push_back(std::move(payload));
  if (!std::exchange(line.is_flush_due, true)) {
    auto send = [this, &line, rank] {
      line.is_flush_due = false;
      flush(line, rank);
    };
    // On a busy line, the steps that are already waiting may well add to the parcel.
    line.unconfirmed_parcels < few_parcels ? host_.defer(send) : host_.after({}, send);
  }
  return parcel;
}

void Peers::flush(Rank rank) { flush(lines_[rank], rank); }

void Peers::flush(Line& line, Rank rank) {
  if (!line.open) return;
  const Parcel& parcel = *line.open;
  absl::InlinedVector<ConstBuffer, 4> pieces;
  const Header* first = parcel.headers.begin();
  for (const Pinned* payload = parcel.payloads.begin(); const Header& header : parcel.headers) {
    if (header.payload_bytes == 0 && &header != &parcel.headers.back()) continue;
    pieces.emplace_back(first, (&header + 1 - first) * sizeof(Header));
    first = &header + 1;
    if (header.payload_bytes > 0) pieces.emplace_back(*payload++);
  }
  // A stream of small blocks must not keep a barrier or a sum waiting.
  const bool is_in_stream = !parcel.payloads.empty() && line.unconfirmed_parcels >= few_parcels;
  const Precedence precedence{
      .priority =
          is_in_stream ? std::max(parcel.priority, default_collective_priority - 1) : top_priority,
      .is_awaited = line.charge > most_charge / 2};
  ++line.unconfirmed_parcels;
  host_.send(rank, control_tag, pieces, precedence,
             [this, &line, rank, sent = std::move(line.open)](const Completion& done) {
               handle_sent(line, rank, *sent, done.error);
             });
}

void Peers::handle_sent(Line& line, Rank rank, Parcel& parcel, const Error& error) {
  --line.unconfirmed_parcels;
  line.charge -= parcel.charge;
  check_for_room(error);
  // A block's memory is bad. The rank hears that cause when it tries to fetch the block.
  if (error.code == ErrorCode::invalid_argument && !parcel.payloads.empty()) {
    for (const Header& header : parcel.headers) tell(rank, decode(header).value());
  }
  for (Function<void()>& sent : parcel.sent) sent();
  while (!line.waiting.empty() && line.charge < most_charge) {
    auto next = line.waiting.extract(line.waiting.begin());
    const Ask* const ask = std::get_if<Ask>(&next.mapped().control);
    if (ask == nullptr || is_wanted_(rank, *ask))
      add_in_turn(line, rank, next.key(), std::move(next.mapped()));
  }
}

void Peers::drop_waiting() {
  has_ended_ = true;
  for (auto& [rank, line] : lines_) {
    line.waiting.clear();
    line.open = nullptr;
  }
}

bool Peers::is_idle() const {
  const auto is_empty = [](const Line& line) {
    return !line.open && line.unconfirmed_parcels == 0;
  };
  return first_asks_ == 0 &&
         std::ranges::all_of(lines_, is_empty, &decltype(lines_)::value_type::second) &&
         std::ranges::all_of(guards_, [](const auto& each) { return each.second.expired(); });
}

bool Peers::is_silent(Rank rank) {
  const auto [probe, is_new] = probed_at_.try_emplace(rank, host_.now());
  if (is_new) tell(rank, Probe{}, [this, rank] { probed_at_.erase(rank); });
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
