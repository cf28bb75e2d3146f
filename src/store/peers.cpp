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
/// The lines share this much, and each may have a few parcels more.
constexpr std::size_t shared_charge = 32 << 20;
constexpr std::size_t charge_per_parcel = 1 << 10;
constexpr std::size_t least_charge = few_parcels * parcel_bytes;

/// The windows of all ranks add up to a number of grants that an owner can keep waiting.
std::size_t batches_in_a_window(Rank job_size) {
  constexpr std::size_t of_all_ranks = 1 << 18;
  constexpr std::size_t fewest = 256;
  constexpr std::size_t most = most_charge / charge_per_message;
  return std::clamp(of_all_ranks / job_size, fewest, most) / asks_in_a_batch;
}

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
    : host_(host),
      self_(self),
      on_loss_(std::move(on_loss)),
      batches_in_a_window_(batches_in_a_window(self.job_size)) {}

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

void Peers::ask_in_turn(Rank owner, const Ask& ask) {
  if (has_ended_) return;
  Line& line = lines_[owner];
  if (!line.asks.empty() || !has_room(line) || is_window_full(line))
    return void(line.asks.emplace(ask.priority, ask));
  add_ask(line, owner, ask);
}

void Peers::grant_in_turn(Rank rank, std::int32_t priority, const Grant& grant, Pinned payload) {
  if (has_ended_) return;
  Line& line = lines_[rank];
  if (line.grants.empty() && has_room(line))
    return add_in_turn(line, rank, priority, grant, std::move(payload));
  line.grants.emplace(priority, std::pair(grant, std::move(payload)));
  ++waiting_grants_;
}

void Peers::ask_again_in_turn(Rank rank, std::uint16_t bucket) {
  if (has_ended_) return;
  Line& line = lines_[rank];
  if (has_room(line)) return add_in_turn(line, rank, top_priority, AskAgain{bucket});
  line.buckets_to_ask_again.insert(bucket);
}

/// No line takes more than all of them leave, as in a switch's shared buffer. So ranks that have
/// stopped cannot keep it all.
bool Peers::has_room(const Line& line, std::size_t halves) const {
  const std::size_t own = line.charge + line.unconfirmed_parcels * charge_per_parcel;
  const std::size_t left_to_it = shared_charge - std::min(charge_ - own, shared_charge);
  return 2 * line.charge < halves * most_charge &&
         2 * own < halves * (least_charge + left_to_it / 2);
}

void Peers::add_in_turn(Line& line, Rank rank, std::int32_t priority, const Control& control,
                        Pinned payload) {
  const std::size_t charge = charge_per_message + payload.size();
  Parcel& parcel = add(line, rank, control, std::move(payload));
  parcel.priority = std::max(parcel.priority, priority);
  parcel.charge += charge;
  line.charge += charge;
  charge_ += charge;
}

/// At one priority, asks and grants take turns. So a stream of either starves neither.
bool Peers::is_turn_of_an_ask(Line& line) {
  if (line.grants.empty()) return true;
  const std::int32_t ask = line.asks.begin()->first;
  const std::int32_t grant = line.grants.begin()->first;
  return ask == grant ? ++line.ties % 2 == 1 : ask > grant;
}

/// A full window holds up no grant, or two ranks that ask each other would both wait.
void Peers::add_waiting(Line& line, Rank rank) {
  auto& buckets = line.buckets_to_ask_again;
  while (!buckets.empty() && has_room(line))
    add_in_turn(line, rank, top_priority, AskAgain{buckets.extract(buckets.begin()).value()});
  while (has_room(line)) {
    const bool may_ask = !line.asks.empty() && !is_window_full(line);
    if (may_ask && is_turn_of_an_ask(line)) {
      const Ask ask = line.asks.extract(line.asks.begin()).mapped();
      if (is_wanted_(rank, ask)) add_ask(line, rank, ask);
    } else if (!line.grants.empty()) {
      add_next_grant(line, rank);
    } else {
      return;
    }
  }
}

void Peers::add_ask(Line& line, Rank owner, const Ask& ask) {
  add_in_turn(line, owner, ask.priority, ask);
  count_ask(line, owner);
}

void Peers::add_next_grant(Line& line, Rank rank) {
  auto next = line.grants.extract(line.grants.begin());
  --waiting_grants_;
  add_in_turn(line, rank, next.key(), next.mapped().first, std::move(next.mapped().second));
  ++line.grants_since_answer;
  while (line.batches_owed > 0 &&
         (line.grants.empty() || line.grants_since_answer >= asks_in_a_batch)) {
    --line.batches_owed;
    line.grants_since_answer = 0;
    tell(rank, BatchDone{});
  }
}

void Peers::count_ask(Line& line, Rank owner) {
  if (owner == self_.rank || ++line.asks_in_batch < asks_in_a_batch) return;
  line.asks_in_batch = 0;
  set_open_batches(line, owner, line.open_batches + 1);
  tell(owner, BatchEnd{});
}

void Peers::set_open_batches(Line& line, Rank owner, std::size_t count) {
  const bool was_full = is_window_full(line);
  line.open_batches = count;
  if (is_window_full(line) != was_full) was_full ? --full_windows_ : ++full_windows_;
  line.watch = count > 0 ? watch(owner) : nullptr;
}

void Peers::handle(Rank source, const BatchEnd& /*end*/) {
  Line& line = lines_[source];
  if (line.grants.empty()) return tell(source, BatchDone{});
  if (line.batches_owed++ == 0) line.grants_since_answer = 0;
}

void Peers::handle(Rank source, const BatchDone& /*done*/) {
  Line& line = lines_[source];
  if (line.open_batches == 0) return;  // The batch was of an earlier session.
  set_open_batches(line, source, line.open_batches - 1);
  add_waiting(line, source);
}

Peers::Parcel& Peers::add(Line& line, Rank rank, const Control& control, Pinned payload) {
  const std::size_t bytes = sizeof(Header) + payload.size();
  // A bad block fails its whole parcel, and only answers may be sent again out of order.
  const bool is_grant =
      std::holds_alternative<Grant>(control) || std::holds_alternative<BatchDone>(control);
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
      .is_awaited = !has_room(line, /*halves=*/1)};
  ++line.unconfirmed_parcels;
  charge_ += charge_per_parcel;
  host_.send(rank, control_tag, pieces, precedence,
             [this, &line, rank, sent = std::move(line.open)](const Completion& done) {
               handle_sent(line, rank, *sent, done.error);
             });
}

void Peers::handle_sent(Line& line, Rank rank, Parcel& parcel, const Error& error) {
  --line.unconfirmed_parcels;
  line.charge -= parcel.charge;
  charge_ -= parcel.charge + charge_per_parcel;
  check_for_room(error);
  // A block's memory is bad. The rank hears that cause when it tries to fetch the block.
  if (error.code == ErrorCode::invalid_argument && !parcel.payloads.empty()) {
    for (const Header& header : parcel.headers) tell(rank, decode(header).value());
  }
  for (Function<void()>& sent : parcel.sent) sent();
  add_waiting(line, rank);
}

void Peers::drop_waiting() {
  has_ended_ = true;
  waiting_grants_ = 0;
  for (auto& [rank, line] : lines_) {
    line.asks.clear();
    line.grants.clear();
    line.buckets_to_ask_again.clear();
    line.watch = nullptr;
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
        // The gets of these asks fail now.
        lines_[rank].asks.clear();
        set_open_batches(lines_[rank], rank, 0);
        on_loss_(rank, ended.error);
      });
  return guard;
}

}  // namespace landfall::store
