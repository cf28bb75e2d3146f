#include "protocol/bulk/window.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "wire/frame.hpp"

namespace landfall::protocol {
namespace {

/// The queue that keeps the link busy between two acknowledgements.
constexpr Duration wire_slack = 80us;
/// What the socket buffers hold while threads sleep.
constexpr Duration window_slack = 1000us;
/// A chunk's wake-up and grant cost as much as copying 400 KB, so this nearly halves a tile's cost.
constexpr Duration relaxed_window_slack = 4ms;
/// What they hold while threads wait for a tick of the kernel's.
constexpr Duration late_window_slack = 8ms;
/// The most that is allowed for jitter, and so the most delay that it can add.
constexpr Duration max_headroom = 4ms;
/// Headroom shrinks while the rate keeps above this part of the estimate, and grows below it.
constexpr double steady_part = 0.95;
constexpr Duration shortest_long_round_trip = 4 * wire_slack;
constexpr std::uint64_t max_window_bytes = 64 << 20;
constexpr double first_guess_bytes_per_second = 1e7;

/// A host whose threads wake late must have this long in the window, or it would dwindle.
constexpr Duration least_window_time = 6ms;

/// A chunk that took this long from a sender with many receivers came outside its receiver's turn.
constexpr Duration longest_time_in_turn = 100ms;
/// Each of its three chunks is over a jumbo frame, so a path that drops full packets still shows.
constexpr std::uint64_t least_waiting_window_bytes = 30 << 10;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Window Window::of_a_sender(std::uint64_t min_bytes) {
  Window window(min_bytes);
  window.is_senders_ = true;
  return window;
}

std::uint64_t Window::bytes_in(Duration duration) const {
  const double bytes = bytes_per_second_ * seconds(duration);
  return std::clamp(static_cast<std::uint64_t>(bytes), min_bytes_, max_window_bytes);
}

Duration Window::time_for(std::uint64_t bytes) const {
  const double rate = bytes_per_second_ > 0 ? bytes_per_second_ : first_guess_bytes_per_second;
  return std::chrono::duration_cast<Duration>(static_cast<double>(bytes) / rate * 1s);
}

/// A sender that serves others makes queues of its own.
Duration Window::foreign_delay(const Share& share) const {
  return share.rivals > 0 ? Duration::zero() : std::min(foreign_.delay(), share.wait);
}

/// Whether the link would run dry while a mover waits for the kernel's next tick.
/// Where either end has other peers, those fill the gaps, and a longer window would only blur
/// order.
bool Window::is_late(const Share& share) const {
  return is_crowded_ && share.rivals == 0 && peers(share) == 1;
}

wire::Holding Window::holding(const Share& share) const {
  if (foreign_delay(share) > Duration::zero()) return wire::Holding::deep;
  if (!is_late(share)) return is_relaxed() ? wire::Holding::deep : wire::Holding::shallow;
  return share.round_trip <= longest_short_round_trip ? wire::Holding::deep_and_paced
                                                      : wire::Holding::deep;
}

/// A peer's round trip may have been measured through our own queue, so that much is discounted.
Duration Window::empty_wire_time(const Share& share) const {
  const Duration least = std::min(least_round_trip_, share.round_trip);
  const Duration base = std::max(least, share.round_trip - (2 * least + wire_slack));
  // On a long path, doubling the round trip is too much if it is steady, and too little if not.
  const Duration near = std::min(base, wire_slack);
  const Duration far = base - near;
  const auto headroom =
      std::chrono::duration_cast<Duration>(headroom_ * std::min(12 * far, max_headroom));
  return wire_slack + 2 * near + 3 * far / 2 + headroom;
}

/// With twice the delay, two nodes behind one port would keep each other's queues up for ever.
Duration Window::wire_time(const Share& share) const {
  const Duration delay = foreign_delay(share);
  const Duration usual = empty_wire_time(share);
  return delay == Duration::zero() ? usual : std::max(usual, 9 * (share.round_trip + delay) / 5);
}

Duration Window::window_time() const {
  const bool is_late = is_crowded_ && std::max(demand_.waiting_peers, counted_shares_) <= 1;
  const Duration slack = is_relaxed() ? relaxed_window_slack : window_slack;
  return 3 * usual_wire_time_ / 2 + (is_late ? late_window_slack : slack);
}

/// The first rates of a long path are those of a slow start, which a limit would only prolong.
std::uint64_t Window::wire_limit_bytes(const Share& share) const {
  const bool is_starting =
      share.round_trip > shortest_long_round_trip && arrived_bytes_ < 4 * window_bytes(share);
  return std::max(bytes_in(wire_time(share)), is_starting ? window_bytes(share) : 0);
}

std::uint64_t Window::peers(const Share& share) const {
  return std::max(demand_.waiting_peers, counted_shares_ + (share.counted_flights == 0 ? 1 : 0));
}

/// Whether both ends have others to serve, as in an all-to-all.
bool Window::is_contested(const Share& share) const { return share.rivals > 0 && peers(share) > 1; }

/// A lone peer's flows come in sets of one for each mover, or a mover with two would be the
/// slowest. But each flow's packets queue ahead of a chain's records, and each mover takes a core.
/// So beside a chain, no flows come that a trial has not asked for.
std::uint64_t Window::flows_for(std::uint64_t count, const Share& share) const {
  const bool in_sets = count > 1 && share.links == 1 && peers(share) == 1 && !has_chain_;
  return std::min<std::uint64_t>(in_sets ? count / 2 * flows_in_a_set_ : count * share.links,
                                 most_spread);
}

/// Where both ends have others to serve, a further flow would only take from those.
std::uint64_t Window::flows(const Share& share) const {
  if (share.is_relayed || share.waiting_window_bytes > 0) return 1;
  if (is_contested(share)) return flows_for(1, share);
  // A mover beside a busy worker gets only half of a core.
  return flows_for(std::max<std::uint64_t>(flows_.count(), is_late(share) ? 2 : 1), share);
}

/// On a very slow link a trial takes seconds, and so would undoing one that was misled.
std::uint64_t Window::most_paths(const Share& share) const {
  return std::min(
      {std::max(peers(share), demand_.busy_peers), Breadth::most, bytes_in(50ms) / min_bytes_});
}

std::uint64_t Window::spread(const Share& share) const {
  // Each peer that is served has a few packets on the wire, so more of them would only queue.
  const std::uint64_t most_for_rivals = 5 * bytes_in(usual_wire_time_) / min_bytes_;
  const std::uint64_t for_rivals = std::min(std::uint64_t{1} + share.rivals, most_for_rivals);
  // The last few of many slow peers could not fill the link, so they do not wait for the others.
  const bool serves_all = demand_.has_one_priority && paths_.is_wide() && !paths_.is_trying() &&
                          most_paths(share) <= 2 * paths_.count();
  return std::max(serves_all ? most_paths(share) : std::min(paths_.count(), most_paths(share)),
                  std::min({for_rivals, peers(share), std::uint64_t{most_spread}}));
}

std::uint64_t Window::window_bytes(const Share& share) const {
  const auto least =
      static_cast<std::uint64_t>(12 * static_cast<double>(min_bytes_) * std::sqrt(share.flows));
  const std::uint64_t wanted =
      std::max(bytes_in(window_time()), std::min(bytes_in(least_window_time), least));
  // A shaper lets the first bytes through at any speed, so a rate is trusted only as it lasts.
  const std::uint64_t trusted =
      std::min(wanted, min_bytes_ + arrived_bytes_ - arrived_at_collapse_);
  // What a peer with rivals delivers says little of the link, and a window that followed it down
  // would lose to theirs for good.
  return std::max<std::uint64_t>(
      trusted,
      std::min(least, min_bytes_ * std::min<std::uint64_t>(share.rivals, peers(share) - 1)));
}

/// Spread over n peers, one window would make small chunks, and a window each a long queue. So each
/// may have a window over the root of n, and its bytes are charged at as much less.
std::uint64_t Window::scaled(std::uint64_t bytes, const Share& share) const {
  return static_cast<std::uint64_t>(static_cast<double>(bytes) / std::sqrt(spread(share)));
}

std::uint64_t Window::peers_window_bytes(const Share& share) const {
  return share.waiting_window_bytes > 0 ? share.waiting_window_bytes
                                        : scaled(window_bytes(share), share);
}

/// Each flow needs a second chunk on its way while its first arrives. A short window uses fewer
/// flows instead, since tiny chunks would cost their sender more than the flows gain.
std::uint64_t Window::chunk_bytes(const Share& share) const {
  if (foreign_.is_probing()) return ForeignQueue::probe_bytes;
  const std::uint64_t bytes = peers_window_bytes(share) / (is_contested(share) ? 2 : 1);
  return std::clamp<std::uint64_t>(
      std::max(bytes / (2 * share.flows + 1), std::min(bytes / 3, min_bytes_)), 1,
      longest_chunk_bytes());
}

std::uint64_t Window::longest_chunk_bytes() const {
  return is_relaxed() ? wire::long_chunk_bytes : wire::max_chunk_bytes;
}

void Window::note_round_trip(Share& share, Duration round_trip) {
  share.round_trip = round_trip;
  if (round_trip >= least_round_trip_) return;
  const Duration before = std::exchange(least_round_trip_, round_trip);
  if (before == Duration::max()) usual_wire_time_ = wire_time(share);
  // Only on a long path are trials so slow that too few peers and flows cost more than too many.
  if (before > shortest_long_round_trip && round_trip <= shortest_long_round_trip) {
    paths_ = Breadth(1);
    flows_ = Trials(1);
  }
}

void Window::note_wait(Share& share, Duration wait, Time now) {
  share.wait = wait;
  // A probe's pause would spoil what growth and trials are measuring, unless the queue has.
  const bool is_measuring =
      is_growing_ || (wait < share.round_trip / 2 && (paths_.is_trying() || flows_.is_trying()));
  if (share.rivals == 0 && demand_.waiting_peers > 0 && !is_measuring)
    foreign_.note_wait(wait, now);
}

std::uint16_t Window::choose_flows(Share& share, std::uint64_t streams) const {
  share.flows = std::min(flows(share), streams);
  return peers(share) > 1 ? flows_.count() : 0;
}

/// One of several receivers gets more or less as its turn comes and goes, and its trials would take
/// that for their own effect. Only the sender sees what its link carries.
void Window::note_rivals(Share& share, std::uint32_t rivals, std::uint64_t chosen_flows) {
  share.rivals = rivals;
  if (chosen_flows > 0 && peers(share) == 1)
    flows_ = Trials(std::bit_floor(std::min<std::uint64_t>(chosen_flows, most_spread)));
}

/// Peers that take turns each seem alone for a moment.
void Window::note_crowding(const Share& share, bool is_crowded, Time now) {
  constexpr Duration shortest_stream = 20ms;
  if (std::exchange(last_share_, &share) != &share) alone_since_ = now;
  note_late_movers(is_crowded);
  is_crowded_ = is_crowded && now - alone_since_ >= shortest_stream;
}

void Window::expire(Time now) {
  while (deadline() <= now) uncount(counted_.front());
}

Time Window::deadline() const {
  return counted_.empty() ? never : counted_.front().overdue_at + excused_;
}

/// A sender does not choose the size of its chunks, and needs a second on its way however large.
bool Window::allows(const Share& share) const {
  return share.outstanding_bytes < peers_window_bytes(share) || share.flights == 1;
}

/// A peer that starts may send a whole wire limit at once, since a limit that it has been told
/// cannot be taken back. After that, TCP still needs a few packets on the wire from each.
bool Window::has_room_for(const Share& share, bool overdraw) const {
  if (foreign_.is_probing()) return counted_.empty();
  const std::uint64_t factor = overdraw ? 2 : 1;
  const std::uint64_t wire_bytes = factor * bytes_in(usual_wire_time_);
  const bool may_start = opening_bytes_ + min_bytes_ / 2 <= 2 * wire_bytes &&
                         counted_shares_ < 12 * wire_bytes / min_bytes_;
  // Each of the peers that it takes to fill the link is held only by its own limit.
  if (counted_shares_ - (share.counted_flights > 0 ? 1 : 0) < spread(share)) return true;
  return charged_bytes_ + scaled(chunk_bytes(share), share) / 2 <= factor * window_bytes(share) &&
         (share.counted_flights > 0 || may_start);
}

bool Window::is_used_only_by(const Share& share) const {
  return counted_shares_ == (share.counted_flights > 0 ? 1 : 0);
}

void Window::issue(Flight& flight, Share& share, std::uint64_t bytes, Time now) {
  // Two bursts may have different peers, so their rates cannot be compared.
  if (counted_.empty() && demand_.waiting_peers <= 1) paths_.abandon_trial(now);
  usual_wire_time_ += (wire_time(share) - usual_wire_time_) / 8;
  flight.share = &share;
  flight.bytes = bytes;
  flight.arrived_before = arrived_bytes_;
  flight.peers_arrived_before = share.arrived_bytes;
  flight.is_probe = foreign_.is_probing() && flights_ == 0;
  if (foreign_.is_probing() && !flight.is_probe) foreign_.note_company(now);
  flight.issued_at = now;
  flight.charged_bytes = scaled(bytes, share);
  charged_bytes_ += flight.charged_bytes;
  const std::uint64_t wire_bytes = bytes_in(usual_wire_time_);
  flight.opening_bytes =
      std::min(bytes, wire_bytes - std::min(wire_bytes, share.outstanding_bytes));
  opening_bytes_ += flight.opening_bytes;
  const Duration due_in =
      std::max(window_time(), time_for(std::max(window_bytes(share), charged_bytes_)));
  flight.overdue_at =
      now - excused_ + std::chrono::duration_cast<Duration>(2 * due_in * std::sqrt(spread(share)));
  if (foreign_.is_probing()) flight.overdue_at += 2 * share.wait;
  ++flights_;
  share.outstanding_bytes += bytes;
  ++share.flights;
  if (share.counted_flights++ == 0) ++counted_shares_;
  counted_.push_back(flight);
}

void Window::leave(Flight& flight) {
  if (!flight.counted.is_linked()) return;
  uncount(flight);
  flight.has_left = true;
}

void Window::arrive(Flight& flight, Time now) {
  if (flight.share == nullptr) return;
  Share& share = *flight.share;
  const std::uint64_t window = window_bytes(share);
  if (!flight.counted.is_linked() && !flight.has_left) excused_ += 2 * time_for(flight.bytes);
  arrived_bytes_ += flight.bytes;
  if (flight.is_probe) note_probe(flight, now);
  abandon(flight);

  const RateSample sample{.chunk_bytes = flight.bytes,
                          .arrived_bytes = arrived_bytes_ - flight.arrived_before,
                          .elapsed = now - flight.issued_at};
  note_peers_rate(share, flight, sample.elapsed);
  if (!is_senders_) note_turn(share, sample.elapsed);
  // It says little if demand was the limit, or if a shaper's burst could have carried it.
  const Duration stretched = std::max(sample.elapsed, least_window_time / 2);
  const bool is_telling = 3 * sample.arrived_bytes >= window &&
                          (sample.arrived_bytes > min_bytes_ || sample.elapsed == stretched);
  if (is_growing_ || !is_telling) {
    // However short a burst, the next of its size need not wait for the window.
    bytes_per_second_ =
        std::max(bytes_per_second_, static_cast<double>(sample.arrived_bytes) / seconds(stretched));
  }
  if (is_telling) estimate_rate(sample);
  if (is_contested(share) || share.is_relayed) return paths_.note_contest();
  const Breadth::Arrival arrival{.sample = sample,
                                 .served_peers = counted_shares_,
                                 .available_peers = most_paths(share),
                                 .estimated_bytes_per_second = bytes_per_second_,
                                 .lacks_cores = has_backlog_ || are_movers_late_,
                                 .at = now};
  // Slow peers can keep others waiting with a small part of a window that fast ones have earned.
  const bool held_others_up =
      sample.elapsed == stretched && demand_.waiting_peers > counted_shares_ + 1;
  if (is_telling || held_others_up) leap_if_short(share, arrival);
  // A rate that is still growing would bear out any change.
  if (!is_telling || is_growing_) return;
  is_senders_ ? run_senders_trials(share, arrival) : run_trials(share, arrival);
}

void Window::note_peers_rate(Share& share, const Flight& flight, Duration elapsed) const {
  share.arrived_bytes += flight.bytes;
  const std::uint64_t bytes = share.arrived_bytes - flight.peers_arrived_before;
  if (3 * bytes < peers_window_bytes(share)) return;  // Demand was the limit.
  share.lately.fade();
  share.lately.add({flight.bytes, bytes, elapsed});
}

/// A sender answers each stream several times a second, whoever's turn it is. With whole chunks
/// for each of a hundred receivers, those answers alone would fill its link.
void Window::note_turn(Share& share, Duration elapsed) const {
  std::uint64_t& bytes = share.waiting_window_bytes;
  if (share.rivals >= most_spread && elapsed >= longest_time_in_turn) {
    bytes = least_waiting_window_bytes;
  } else {
    bytes = 2 * bytes < min_bytes_ ? 2 * bytes : 0;
  }
}

void Window::note_probe(const Flight& flight, Time now) {
  const Share& share = *flight.share;
  const Duration before = foreign_.delay();
  const Duration wait = now - flight.issued_at - share.round_trip - time_for(flight.bytes);
  foreign_.note_probe(wait, now);
  if (foreign_.delay() > 2 * before) is_growing_ = true;
  paths_.abandon_trial(now);
  flows_.abandon_trial();
}

/// Not where the window itself may be too short, as for a long path or another program's queue.
void Window::leap_if_short(const Share& share, const Breadth::Arrival& arrival) {
  if ((is_growing_ && arrival.sample.elapsed < 4 * share.round_trip) || foreign_.is_probing() ||
      foreign_.delay() > Duration::zero() || flows_.is_trying_fewer())
    return;
  if (!paths_.falls_short(arrival) || may_lack_flows(share, arrival)) return;
  flows_.abandon_trial();
  paths_.leap(arrival);
}

/// With enough flows, a sender's most urgent receiver has the link to itself, so those are tried
/// first. One receiver's rate shows their effect sooner than the link's, on which peers take turns.
bool Window::may_lack_flows(const Share& share, const Breadth::Arrival& arrival) {
  if (!is_senders_ || demand_.has_one_priority || paths_.is_wide() ||
      (flows_.count() == 1 && flows_.is_resting()) || flows_.count() == most_spread)
    return false;
  if (flows_doubled_at_ == never) {
    flows_doubled_at_ = arrival.at;
    peers_rate_before_ = share.lately.bytes_per_second();
    if (!flows_.is_trying()) flows_.try_more(arrival.sample.bytes_per_second());
  }
  return arrival.at - 3 * arrival.sample.elapsed < flows_doubled_at_ ||
         share.lately.bytes_per_second() > 1.3 * peers_rate_before_;
}

/// One at a time, or each would take the credit for the other. While peers wait, serving those is
/// as good as more flows, and needs no dial.
void Window::run_trials(const Share& share, const Breadth::Arrival& arrival) {
  const std::uint64_t in_flight = std::max(window_bytes(share), arrival.sample.arrived_bytes);
  flows_.set_fewest(has_chain_ && is_late(share) ? 2 : 1);
  const bool has_its_flows = share.flows == flows_for(flows_.count(), share);
  // Once a lone peer has a flow for each mover, fewer cost much rate, and more delay records.
  if (!flows_.is_trying()) flows_.set_reluctant(flows_.count() > 1 && peers(share) == 1);
  if (flows_.is_trying() && has_its_flows) {
    paths_.abandon_trial(arrival.at);
  } else {
    paths_.run_trials(arrival, in_flight);
  }
  if (paths_.is_trying()) {
    flows_.abandon_trial();
  } else if (has_its_flows &&
             (flows_.is_trying() || flows_.count() > 1 || most_paths(share) <= paths_.count())) {
    flows_.note_sample(arrival.sample, in_flight, most_spread);
  }
}

/// Flows come first, since with enough of them the most urgent receiver has the link to itself.
void Window::run_senders_trials(const Share& share, const Breadth::Arrival& arrival) {
  const std::uint64_t in_flight = std::max(window_bytes(share), arrival.sample.arrived_bytes);
  if (paths_.is_trying() || peers(share) == 1) {
    flows_.abandon_trial();
  } else {
    flows_.note_sample(arrival.sample, in_flight, most_spread);
  }
  if (flows_.is_trying()) return paths_.abandon_trial(arrival.at);
  paths_.run_trials(arrival, in_flight);
}

/// The estimate rises quickly and falls slowly, since most shortfalls are not the link's.
void Window::estimate_rate(const RateSample& sample) {
  constexpr double least_growth = 1.25;
  constexpr double windows_to_fall = 256;
  meter_.add(sample);
  const double rate = meter_.bytes_per_second();
  const double windows = static_cast<double>(meter_.bytes()) / rate / seconds(window_time());
  // Behind another's queue, each gain of rate is what earns the window for the next.
  const bool is_gaining = foreign_.delay() > Duration::zero() && rate > bytes_per_second_;
  if (windows < (is_growing_ || is_gaining ? 0.5 : 3)) return;
  meter_ = {};
  const double part = rate / last_estimate_;
  is_growing_ = part > least_growth;
  // The short samples of growth overshoot, so the first long one replaces them.
  const bool replaces = is_growing_ || (!has_settled_ && windows >= 3);
  has_settled_ = !is_growing_ && (has_settled_ || replaces);
  double weight = rate > bytes_per_second_ ? 1.0 / 3 : std::min(0.5, windows / windows_to_fall);
  if (replaces || is_gaining) weight = 1;
  bytes_per_second_ += (rate - bytes_per_second_) * weight;
  last_estimate_ = bytes_per_second_;
  // So it stays near the best recent rate, and a shortfall from it means an idle link.
  if (part > 2 - steady_part) return;
  headroom_ = std::clamp(headroom_ + (part < steady_part ? 4 : 2) * (steady_part - part), 0.0, 1.0);
}

void Window::abandon(Flight& flight) {
  if (flight.share == nullptr) return;
  if (flight.counted.is_linked()) uncount(flight);
  --flights_;
  --flight.share->flights;
  std::exchange(flight.share, nullptr)->outstanding_bytes -= flight.bytes;
}

void Window::collapse() {
  bytes_per_second_ = 0;
  last_estimate_ = 1;
  is_growing_ = true;
  arrived_at_collapse_ = arrived_bytes_;
}

void Window::uncount(Flight& flight) {
  charged_bytes_ -= flight.charged_bytes;
  opening_bytes_ -= flight.opening_bytes;
  if (--flight.share->counted_flights == 0) --counted_shares_;
  flight.counted.unlink();
}

}  // namespace landfall::protocol
