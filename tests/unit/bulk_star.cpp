#include "tests/unit/bulk_star.hpp"

#include <algorithm>
#include <cerrno>

namespace landfall::protocol::test {
namespace {

constexpr std::uint64_t segment_bytes = 9000;
constexpr std::uint64_t most_packet_bytes = 3 * segment_bytes;  // As segmentation offload makes.
constexpr std::uint64_t least_window_bytes = 4 * segment_bytes;
constexpr std::uint64_t bare_packet_bytes = 64;
constexpr std::uint64_t link_burst_bytes = 128 << 10;
constexpr unsigned movers = 3;

/// Every message is made of this, over and over, so that the sockets need carry only headers.
std::array<std::byte, 1 << 20> payload{};

bool is_payload(const iovec& part) {
  return std::greater_equal<const void*>()(part.iov_base, payload.data()) &&
         std::less<const void*>()(part.iov_base, payload.data() + payload.size());
}

Duration time_for(std::uint64_t bytes, double bits_per_second) {
  return std::chrono::duration_cast<Duration>(8s * static_cast<double>(bytes) / bits_per_second);
}

}  // namespace

/// One direction of a connection. Each count of bytes is from its start.
struct BulkStar::Pipe {
  Rank from = 0;
  Rank to = 0;
  std::deque<std::pair<std::uint64_t, std::byte>> headers{};  ///< Each byte, after its place.
  std::uint64_t written = 0;
  std::uint64_t sent = 0;
  std::uint64_t arrived = 0;
  std::uint64_t acknowledged = 0;
  std::uint64_t read = 0;
  std::uint64_t read_before_figures = 0;
  std::uint64_t held_limit = 4 << 20;
  std::uint64_t wire_limit = 64 << 10;
  std::uint64_t window_end = 64 << 10;  ///< As far as the sender has heard. It never moves back.
  std::uint64_t congestion_window = 10 * segment_bytes;
  Duration wait{};  ///< Smoothed, and beyond the least round trip.
  bool is_in_slow_start = true;
  bool is_closed = false;
  Shaper flow{};
  double paced_rate = 0;  ///< In bits a second. 0 is none.
  Time paced_until{};
  bool awaits_its_pace = false;
};

class BulkStar::Host final : public BulkHost, public BulkClient {
 public:
  Host(BulkStar& star, Rank rank)
      : star_(star),
        rank_(rank),
        bulk(Config{.rank = rank, .sockets = {.data = 768}, .movers = movers}, *this) {
    tick();
  }

  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  bool touch_pages(std::span<const iovec> /*memory*/, Access /*access*/) override { return true; }
  bool replace_mover(LoopIndex /*loop*/) override { return true; }
  void wake(LoopIndex /*loop*/) override { wake_by(star_.now_ + star_.physics.wake_up_time); }
  void tell_engine(Function<void(BulkClient&)> notice) override {
    notices_.push_back(std::move(notice));
    wake(control_loop);
  }
  Time clock() override { return star_.now_; }
  bool is_crowded(Time /*now*/) override { return star_.physics.without_a_core > Duration::zero(); }
  bool has_chain(Time /*now*/) override { return star_.physics.has_chain; }
  bool has_backlog(Time /*now*/) override { return star_.physics.has_backlog; }

  void handle_released(Operation& operation) override {
    Message& message = star_.messages_[operation.id];
    if (&operation != &message.receive) return;
    message.arrived_at = star_.now_;
    --star_.unfinished_;
    star_.carry(rank_, operation.peer(), bare_packet_bytes, [&star = star_, &message] {
      Host& sender = *star.hosts_[message.receive.peer()];
      sender.bulk.supplier().withdraw(message.send.id);
      sender.wake(control_loop);
    });
  }
  void handle_stall(Rank /*rank*/, const std::string& why) override {
    throw std::runtime_error(why);
  }
  void dial_bulk(Rank rank) override {
    constexpr int packets_in_a_handshake = 5;
    star_.connect(rank_, rank, packets_in_a_handshake);
  }
  void redial_bulk(Rank rank, protocol::Duration /*silence*/) override { dial_bulk(rank); }
  void note_bulk_moved(Rank /*rank*/) override {}
  void note_corruption(Rank /*rank*/) override {}

 private:
  void tick() {
    if (!is_paused) bulk.handle_tick();
    wake(control_loop);
    star_.at(star_.now_ + Config().tick(), [this] { tick(); });
  }

  void wake_by(Time time) {
    if (time == never) return;
    time = std::max(time, reading.free_at);
    const Duration in_period = (time.time_since_epoch() + rank_ * 7ms) % 20ms;
    time += std::max(star_.physics.without_a_core - in_period, Duration::zero());
    if (time >= wakes_at_) return;
    wakes_at_ = time;
    star_.at(time, [this, time] {
      if (wakes_at_ != time) return;
      wakes_at_ = never;
      if (!is_paused) take_turn();
    });
  }

  void take_turn();

  BulkStar& star_;
  const Rank rank_;
  std::deque<Function<void(BulkClient&)>> notices_;
  Time wakes_at_ = never;

 public:
  std::map<Token, End*> sockets;
  bool is_paused = false;
  double read_rate = 0;
  double link_rate = 0;  ///< 0 is that of the star.
  Shaper reading;
  Shaper out;
  Shaper in;
  std::uint64_t bytes_moved = 0;
  std::uint64_t writes = 0;
  Bulk bulk;
};

class BulkStar::End final : public Socket {
 public:
  End(BulkStar& star, Host& host, Pipe& in, Pipe& out)
      : star_(star), host_(host), in_(in), out_(out) {}
  ~End() override {
    End::unwatch();
    out_.is_closed = true;
  }

  Moved read(std::span<const iovec> into) override {
    const std::uint64_t start = in_.read;
    for (const iovec& part : into) {
      const auto bytes = std::min<std::uint64_t>(part.iov_len, in_.arrived - in_.read);
      auto* const first = static_cast<std::byte*>(part.iov_base);
      std::fill_n(first, bytes, std::byte{});
      for (; !in_.headers.empty() && in_.headers.front().first < in_.read + bytes;
           in_.headers.pop_front())
        first[in_.headers.front().first - in_.read] = in_.headers.front().second;
      in_.read += bytes;
    }
    host_.reading.pass(star_.now_, in_.read - start, host_.read_rate, 0);
    return {.bytes = in_.read - start,
            .error = in_.read == start && in_.is_closed ? ECONNRESET : 0};
  }

  Moved write(std::span<const iovec> from) override {
    ++host_.writes;
    const std::uint64_t start = out_.written;
    for (const iovec& part : from) {
      const std::uint64_t bytes = std::min<std::uint64_t>(part.iov_len, room());
      const auto* const first = static_cast<const std::byte*>(part.iov_base);
      for (std::uint64_t i = 0; i < bytes && !is_payload(part); ++i)
        out_.headers.emplace_back(out_.written + i, first[i]);
      out_.written += bytes;
    }
    star_.transmit(out_);
    return {.bytes = out_.written - start};
  }

  void watch(LoopIndex /*loop*/, Token token, bool writable) override {
    host_.sockets[token_ = token] = this;
    wants_writable_ = writable;
  }
  void unwatch() override { host_.sockets.erase(token_); }
  void shut_down() override {}
  void abort() override {}
  [[nodiscard]] bool is_connected() const override { return true; }
  [[nodiscard]] Duration round_trip() const override { return star_.physics.round_trip; }
  [[nodiscard]] Duration queueing_delay() const override { return out_.wait; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const override { return out_.acknowledged; }
  void wake_at(std::size_t bytes) override { wake_at_bytes_ = bytes; }
  void limit_wire_bytes(std::size_t bytes) override {
    in_.wire_limit = std::max<std::uint64_t>(bytes, least_window_bytes);
  }
  void limit_held_bytes(std::size_t bytes) override {
    out_.held_limit = std::max<std::uint64_t>(bytes, least_window_bytes);
  }
  void lift_held_limit() override { out_.held_limit = Pipe().held_limit; }
  void limit_rate(std::uint64_t bytes_per_second) override {
    out_.paced_rate = 8 * static_cast<double>(bytes_per_second);
  }
  void adapt_to_loss() override {}

  [[nodiscard]] bool is_readable() const {
    return in_.arrived - in_.read >= wake_at_bytes_ || in_.is_closed;
  }
  /// As on Linux, only once a third of the buffer is free.
  [[nodiscard]] bool is_writable() const {
    return wants_writable_ && 3 * room() >= out_.held_limit;
  }

 private:
  [[nodiscard]] std::uint64_t room() const {
    return out_.held_limit - std::min(out_.held_limit, out_.written - out_.acknowledged);
  }

  BulkStar& star_;
  Host& host_;
  Pipe& in_;
  Pipe& out_;
  Token token_ = 0;
  std::uint64_t wake_at_bytes_ = 1;
  bool wants_writable_ = false;
};

void BulkStar::Host::take_turn() {
  for (auto& notice : std::exchange(notices_, {})) notice(*this);
  for (auto next = sockets.begin(); next != sockets.end();) {
    const auto [token, socket] = *next;
    if (socket->is_readable() || socket->is_writable()) {
      bulk.handle_socket(token, socket->is_readable(), socket->is_writable());
      wake(control_loop);  // It may be ready still.
    }
    next = sockets.upper_bound(token);
  }
  for (LoopIndex loop = 1; loop <= movers; ++loop) {
    wake_by(std::max(bulk.handle_turn(loop), star_.now_ + star_.physics.wake_up_time));
  }
}

Time BulkStar::Shaper::pass(Time now, std::uint64_t bytes, double bits_per_second,
                            std::uint64_t burst_bytes) {
  if (bits_per_second == 0) return std::max(now, free_at);
  free_at = std::max(free_at, now - time_for(burst_bytes, bits_per_second)) +
            time_for(bytes, bits_per_second);
  return std::max(now, free_at);
}

BulkStar::BulkStar(Rank ranks, StarPhysics physics) : physics(physics) {
  for (Rank rank = 0; rank < ranks; ++rank) hosts_.push_back(std::make_unique<Host>(*this, rank));
}

BulkStar::~BulkStar() = default;

void BulkStar::at(Time time, std::function<void()> action) {
  events_.push({time, ++events_added_, std::move(action)});
}

void BulkStar::step() {
  const Event event = events_.top();
  events_.pop();
  now_ = event.at;
  event.action();
}

void BulkStar::run_for(Duration length) {
  const Time end = now_ + length;
  while (events_.top().at <= end) step();
  now_ = end;
}

Duration BulkStar::finish() {
  const Time start = now_;
  while (unfinished_ > 0 && now_ < start + 1min) step();
  return now_ - start;
}

BulkStar::Message& BulkStar::announce(Rank from, Rank to, std::uint64_t bytes,
                                      std::int32_t priority) {
  Message& message = messages_.emplace_back();
  for (Operation* operation : {&message.send, &message.receive}) {
    operation->id = messages_.size() - 1;
    operation->size = bytes;
    operation->priority = priority;
    operation->pieces.assign(1 + bytes / payload.size(), payload);
  }
  message.receive.sources = from;
  hosts_[from]->bulk.supplier().expose(
      {.operation = &message.send, .message_id = message.send.id, .peer = to});
  return message;
}

const BulkStar::Message& BulkStar::start(Rank from, Rank to, std::uint64_t bytes,
                                         std::int32_t priority) {
  Message& message = announce(from, to, bytes, priority);
  ++unfinished_;
  carry(from, to, bare_packet_bytes, [=, this, &message] {
    hosts_[to]->bulk.puller().pull({.operation = &message.receive,
                                    .message_id = message.send.id,
                                    .peer = from,
                                    .priority = priority});
    hosts_[to]->wake(control_loop);
  });
  return message;
}

void BulkStar::abort(const Message& message, Rank receiver) {
  hosts_[receiver]->bulk.puller().abort(message.receive);
  hosts_[receiver]->wake(control_loop);
}

void BulkStar::pause(Rank rank) { hosts_[rank]->is_paused = true; }

void BulkStar::limit_reading(Rank rank, double rate) { hosts_[rank]->read_rate = rate; }

void BulkStar::limit_link(Rank rank, double rate) { hosts_[rank]->link_rate = rate; }

double BulkStar::link_rate_of(Rank rank) const {
  return hosts_[rank]->link_rate > 0 ? hosts_[rank]->link_rate : physics.link_rate;
}

void BulkStar::carry(Rank from, Rank to, std::uint64_t bytes,
                     const std::function<void()>& on_arrival) {
  const Time left_at = hosts_[from]->out.pass(now_, bytes, link_rate_of(from), link_burst_bytes);
  const Duration waited = left_at - now_;
  const auto enter_port = [=, this] {
    const Time arrives_at = hosts_[to]->in.pass(now_, bytes, link_rate_of(to), link_burst_bytes);
    if (bytes >= segment_bytes) queue_delays_.push_back(waited + (arrives_at - now_));
    at(arrives_at, on_arrival);
  };
  at(left_at, [=, this] {
    if (stalled_until_ < now_) {
      const double stalls = std::exponential_distribution<double>()(random_);
      stalled_until_ = now_ + std::chrono::duration_cast<Duration>(physics.mean_stall * stalls);
    }
    const Time passed_at =
        paths_[{from, to}].pass(stalled_until_, bytes, physics.path_rate, most_packet_bytes);
    Time& entered_at = entered_at_[{from, to}];
    entered_at = std::max(entered_at, passed_at + physics.round_trip / 2 +
                                          (to == 0 ? physics.foreign_queue : Duration::zero()));
    at(entered_at, enter_port);
  });
}

void BulkStar::connect(Rank receiver, Rank sender, int packets_left) {
  if (packets_left > 0) {
    const auto [from, to] =
        packets_left % 2 == 1 ? std::pair(receiver, sender) : std::pair(sender, receiver);
    return carry(from, to, bare_packet_bytes,
                 [=, this] { connect(receiver, sender, packets_left - 1); });
  }
  Pipe& grants = *pipes_.emplace_back(std::make_unique<Pipe>(Pipe{.from = receiver, .to = sender}));
  Pipe& chunks = *pipes_.emplace_back(std::make_unique<Pipe>(Pipe{.from = sender, .to = receiver}));
  const auto end_at = [this](Rank rank, Pipe& in, Pipe& out) {
    hosts_[rank]->wake(control_loop);
    return std::make_unique<Connection>(std::make_unique<End>(*this, *hosts_[rank], in, out),
                                        ++last_token_);
  };
  hosts_[sender]->bulk.supplier().add_stream(receiver, end_at(sender, grants, chunks));
  hosts_[receiver]->bulk.puller().add_stream(sender, end_at(receiver, chunks, grants));
}

void BulkStar::transmit(Pipe& pipe) {
  const auto acknowledge = [this, &pipe, sent_at = now_](std::uint64_t bytes,
                                                         std::uint64_t window_end) {
    pipe.wait += (now_ - sent_at - physics.round_trip - pipe.wait) / 8;
    const bool was_limit = 2 * (pipe.sent - pipe.acknowledged) >= pipe.congestion_window;
    if (was_limit) {
      pipe.congestion_window +=
          pipe.is_in_slow_start ? bytes : segment_bytes * bytes / pipe.congestion_window;
    }
    pipe.acknowledged += bytes;
    pipe.window_end = std::max(pipe.window_end, window_end);
    transmit(pipe);
    hosts_[pipe.from]->wake(control_loop);
  };
  const auto arrive = [=, this, &pipe](std::uint64_t bytes) {
    pipe.arrived += bytes;
    for (const Rank rank : {pipe.from, pipe.to}) hosts_[rank]->bytes_moved += bytes;
    hosts_[pipe.to]->wake(control_loop);
    carry(pipe.to, pipe.from, bare_packet_bytes,
          [=, window_end = pipe.arrived + pipe.wire_limit] { acknowledge(bytes, window_end); });
  };
  for (;;) {
    const std::uint64_t end = std::min(pipe.window_end, pipe.acknowledged + pipe.congestion_window);
    const std::uint64_t bytes = std::min(pipe.written - pipe.sent, most_packet_bytes);
    const std::uint64_t allowed = std::min(bytes, end - std::min(end, pipe.sent));
    if (allowed == 0 || allowed < std::min(bytes, segment_bytes)) return;
    if (pipe.paced_until > now_) {
      if (std::exchange(pipe.awaits_its_pace, true)) return;
      return at(pipe.paced_until, [this, &pipe] {
        pipe.awaits_its_pace = false;
        transmit(pipe);
      });
    }
    if (pipe.paced_rate > 0) pipe.paced_until = now_ + time_for(allowed, pipe.paced_rate);
    pipe.sent += allowed;
    // A lost packet holds up those behind it until it has been sent again.
    if (std::bernoulli_distribution(physics.loss)(random_)) {
      pipe.flow.free_at = std::max(pipe.flow.free_at, now_) + physics.round_trip;
      pipe.congestion_window = std::max(pipe.congestion_window / 2, least_window_bytes);
      pipe.is_in_slow_start = false;
    }
    at(pipe.flow.pass(now_, allowed, physics.flow_rate, most_packet_bytes),
       [=, this, &pipe] { carry(pipe.from, pipe.to, allowed, [=] { arrive(allowed); }); });
  }
}

void BulkStar::reset_figures() {
  figures_since_ = now_;
  queue_delays_.clear();
  for (const auto& host : hosts_) host->bytes_moved = host->writes = 0;
  for (const auto& pipe : pipes_) pipe->read_before_figures = pipe->read;
}

double BulkStar::use_by(Rank rank) const {
  return std::chrono::duration<double>(time_for(hosts_[rank]->bytes_moved, physics.link_rate)) /
         (now_ - figures_since_);
}

std::uint64_t BulkStar::writes_by(Rank rank) const { return hosts_[rank]->writes; }

std::ptrdiff_t BulkStar::busy_flows_from(Rank rank) const {
  return std::ranges::count_if(pipes_, [&](const auto& pipe) {
    return pipe->from == rank &&
           10 * (pipe->read - pipe->read_before_figures) > hosts_[rank]->bytes_moved;
  });
}

Duration BulkStar::queue_delay(double part) const {
  std::vector<Duration> delays = queue_delays_;
  const auto nth = delays.begin() + std::ptrdiff_t(part * static_cast<double>(delays.size() - 1));
  std::ranges::nth_element(delays, nth);
  return *nth;
}

}  // namespace landfall::protocol::test
