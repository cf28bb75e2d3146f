#include "net/network.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>

// The headers of Linux before 5.15 lack it, as RHEL 9's do. Such a kernel refuses the option.
#ifndef SO_BUF_LOCK
#define SO_BUF_LOCK 72
#endif

namespace landfall::net {

using protocol::Moved;

class Network::TcpSocket final : public protocol::Socket {
 public:
  TcpSocket(Network& network, os::Descriptor descriptor)
      : network_(network), descriptor_(std::move(descriptor)) {
    set(IPPROTO_TCP, TCP_NODELAY, 1);
    const std::uint32_t open = ++network_.open_sockets_;
    std::uint32_t peak = network_.peak_sockets_;
    while (peak < open && !network_.peak_sockets_.compare_exchange_weak(peak, open)) {
    }
  }

  ~TcpSocket() override {
    unwatch();  // A forked child's copy of the descriptor would keep it in the poller.
    if (!resets_ && peer_has_closed()) os::reset_on_close(descriptor_);
    --network_.open_sockets_;
  }

  Moved read(std::span<const iovec> into) override {
    msghdr message = message_of(into);
    const ssize_t result = recvmsg(descriptor_.get(), &message, 0);
    if (result == 0) has_read_end_ = true;
    return result == 0 ? Moved{.error = ECONNRESET} : moved(result);
  }

  Moved write(std::span<const iovec> from) override {
    if (!has_priority_ && ends_a_pause()) keep_congestion_window();
    const msghdr message = message_of(from);
    const Moved result = moved(sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL));
    metered_.note_write();
    return result;
  }

  void count_for(Rank peer) override {
    metered_.enter(network_.link_meter_, descriptor_.get(), peer);
  }

  void watch(protocol::LoopIndex loop, protocol::Token token, bool writable) override {
    if (loop == protocol::urgent_loop) return report_to_urgent_readers(token);
    const bool is_new = poller_ == nullptr;
    if (is_new && loop != protocol::health_loop) {
      set(IPPROTO_TCP, TCP_NOTSENT_LOWAT,
          loop == protocol::control_loop || loop > network_.movers_ ? most_unsent_record_bytes
                                                                    : most_unsent_chunk_bytes);
    }
    poller_ = &network_.poller(loop);
    const std::uint32_t events = (ignores_input_ ? 0U : EPOLLIN) | (writable ? EPOLLOUT : 0U);
    // The protocol's timers replace a connection that has gone quiet, as after any other fault.
    if (!poller_->try_to_watch(descriptor_.get(), token, events, is_new)) shut_down();
  }

  void unwatch() override {
    if (poller_ != nullptr) std::exchange(poller_, nullptr)->unwatch(descriptor_.get());
    if (!std::exchange(reports_to_urgent_readers_, false)) return;
    for (Poller& poller : network_.urgent_pollers_) poller.unwatch(descriptor_.get());
  }

  void give_priority() override {
    // The highest that needs no privilege. A mark sets the priority too, so that comes first.
    constexpr std::size_t interactive = 6;
    if (network_.urgent_dscp_ != 0) {
      set(IPPROTO_IP, IP_TOS, network_.urgent_dscp_ << 2);
      set(IPPROTO_IPV6, IPV6_TCLASS, network_.urgent_dscp_ << 2);
    }
    set(SOL_SOCKET, SO_PRIORITY, interactive);
    has_priority_ = true;
  }

  void ignore_input(bool ignores) override { ignores_input_ = ignores; }

  void shut_down() override {
    unwatch();
    shutdown(descriptor_.get(), SHUT_RDWR);
  }

  void abort() override {
    os::reset_on_close(descriptor_);
    resets_ = true;
  }

  [[nodiscard]] bool is_connected() const override { return os::is_connected(descriptor_); }

  [[nodiscard]] protocol::Duration round_trip() const override {
    const tcp_info info = statistics();
    return std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
  }

  [[nodiscard]] std::size_t segment_bytes() const override { return statistics().tcpi_advmss; }

  [[nodiscard]] protocol::Duration queueing_delay() const override {
    const tcp_info info = statistics();
    return std::chrono::microseconds(info.tcpi_rtt - std::min(info.tcpi_min_rtt, info.tcpi_rtt));
  }

  [[nodiscard]] std::uint64_t acknowledged_bytes() const override {
    return std::max<std::uint64_t>(statistics().tcpi_bytes_acked, 1) - 1;  // A SYN counts as one.
  }

  [[nodiscard]] std::size_t undelivered_bytes() const override {
    int bytes = 0;
    ioctl(descriptor_.get(), SIOCOUTQ, &bytes);
    return bytes;
  }

  [[nodiscard]] bool was_break_unprovoked() const override {
    // Once a write has been told of a reset, a read sees what looks like an orderly end.
    if (has_read_end_ && !was_reset_) return true;
    const std::size_t unacknowledged = undelivered_bytes();
    // What comes in is acknowledged, after 40 ms or a round trip at most. This thread may see the
    // break much later, so only a later packet shows that the connection outlived that.
    const tcp_info info = statistics();
    return unacknowledged == 0 &&
           info.tcpi_last_data_recv > info.tcpi_last_ack_recv + 100 + 3 * info.tcpi_rtt / 1000;
  }

  void wake_at(std::size_t bytes) override { set(SOL_SOCKET, SO_RCVLOWAT, bytes); }

  void limit_wire_bytes(std::size_t bytes) override {
    // Linux from 5.15 to 6.6 never reopens a window that was closed when the limit was set.
    if (is_half_full()) return;
    set(IPPROTO_TCP, TCP_WINDOW_CLAMP, std::max(bytes, least_flowing_bytes()));
  }

  void limit_held_bytes(std::size_t bytes) override {
    set(SOL_SOCKET, SO_SNDBUF,
        std::max(bytes, least_flowing_bytes()) / 2);  // The kernel doubles it.
  }

  /// A program may ask for only so much. From Linux 5.15 the kernel can then size it again.
  void lift_held_limit() override {
    set(SOL_SOCKET, SO_SNDBUF, most_unsent_chunk_bytes);
    set(SOL_SOCKET, SO_BUF_LOCK, 0);
  }

  void limit_rate(std::uint64_t bytes_per_second) override {
    const unsigned long rate = bytes_per_second > 0 ? bytes_per_second : ~0UL;
    setsockopt(descriptor_.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  }

  void adapt_to_loss() override {
    constexpr std::uint64_t segments_per_loss = 1000;
    constexpr std::uint32_t fewest_losses = 3;
    constexpr std::uint32_t standing_queue_us = 2000;
    const tcp_info info = statistics();
    // BBR would leave nearly all of the link to whoever keeps such a queue.
    if (info.tcpi_rtt > 2 * std::uint64_t{info.tcpi_min_rtt} + standing_queue_us) {
      if (std::exchange(has_changed_to_bbr_, false))
        os::choose_congestion_control(descriptor_, "reno");
    } else if (info.tcpi_total_retrans >= fewest_losses &&
               info.tcpi_total_retrans * segments_per_loss > info.tcpi_data_segs_out) {
      change_to_bbr();
    }
  }

 private:
  // What the kernel has taken cannot be overtaken. It also goes on sending it for a process that is
  // stopped, which passes for life. Grants keep chunks to what the link moves in a moment.
  static constexpr std::size_t most_unsent_record_bytes = wire::max_eager_bytes;
  static constexpr std::size_t most_unsent_chunk_bytes = 2 << 20;

  void report_to_urgent_readers(protocol::Token token) {
    reports_to_urgent_readers_ = true;
    for (Poller& poller : network_.urgent_pollers_) {
      if (!poller.try_to_watch(descriptor_.get(), token, EPOLLIN | EPOLLET, true))
        return shut_down();
    }
  }

  void change_to_bbr() {
    if (network_.congestion_control_.empty() && os::congestion_control_of(descriptor_) == "reno")
      has_changed_to_bbr_ = os::choose_congestion_control(descriptor_, "bbr");
  }

  /// Whether nothing has been written for Linux's least retransmission timeout.
  bool ends_a_pause() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    const std::int64_t now_ms = time.tv_sec * 1000 + time.tv_nsec / 1'000'000;
    return now_ms - std::exchange(written_at_ms_, now_ms) >= 200;
  }

  /// After such a pause Reno starts again from ten segments, which on a long path costs several
  /// times what a tile takes. BBR keeps its window, and paces the burst instead.
  void keep_congestion_window() {
    constexpr std::uint32_t shortest_long_round_trip_us = 320;
    constexpr std::uint32_t fewest_segments_worth_keeping = 40;
    const tcp_info info = statistics();
    if (info.tcpi_snd_cwnd >= fewest_segments_worth_keeping &&
        info.tcpi_min_rtt >= shortest_long_round_trip_us)
      change_to_bbr();
  }

  /// A lone segment is acknowledged only after 40 ms, and on loopback one is 64 KiB.
  std::size_t least_flowing_bytes() {
    constexpr std::size_t fewest_segments = 4;
    if (segment_bytes_ == 0) segment_bytes_ = statistics().tcpi_advmss;
    return fewest_segments * segment_bytes_;
  }

  [[nodiscard]] bool is_half_full() const {
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t length = sizeof memory;
    getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
    return memory[SK_MEMINFO_RMEM_ALLOC] > memory[SK_MEMINFO_RCVBUF] / 2;
  }

  [[nodiscard]] bool peer_has_closed() const {
    pollfd watched{.fd = descriptor_.get(), .events = POLLRDHUP, .revents = 0};
    return poll(&watched, 1, 0) > 0;
  }

  [[nodiscard]] tcp_info statistics() const { return statistics_of(descriptor_.get()); }

  void set(int level, int option, std::size_t value) const {
    const int number = static_cast<int>(value);
    setsockopt(descriptor_.get(), level, option, &number, sizeof number);
  }

  static msghdr message_of(std::span<const iovec> parts) {
    msghdr message{};
    message.msg_iov = const_cast<iovec*>(parts.data());
    message.msg_iovlen = parts.size();
    return message;
  }

  Moved moved(ssize_t result) {
    if (result >= 0) return {.bytes = static_cast<std::size_t>(result)};
    if (errno == ECONNRESET) was_reset_ = true;
    return {.error = errno == EAGAIN || errno == EINTR ? 0 : errno};
  }

  Network& network_;
  os::Descriptor descriptor_;
  LinkMeter::Entry metered_;
  bool has_read_end_ = false;
  std::atomic<bool> was_reset_ = false;  ///< A posting thread may write while another reads.
  Poller* poller_ = nullptr;
  std::size_t segment_bytes_ = 0;
  bool resets_ = false;
  bool has_changed_to_bbr_ = false;
  bool ignores_input_ = false;
  bool reports_to_urgent_readers_ = false;
  bool has_priority_ = false;
  std::int64_t written_at_ms_ = 0;
};

Network::Network(std::vector<os::Descriptor> listeners, unsigned movers,
                 std::string congestion_control, wire::Detours detours, unsigned shards)
    : movers_(movers),
      pollers_(movers + shards + 2),
      listeners_(std::move(listeners)),
      congestion_control_(std::move(congestion_control)),
      detours_(std::move(detours)) {
  for (protocol::LoopIndex loop = 0; loop <= movers; ++loop) make_poller(loop);
  pollers_.back() = std::make_unique<Poller>();
  for (const os::Descriptor& listener : listeners_) {
    // Accepted connections inherit it.
    if (!congestion_control_.empty()) os::choose_congestion_control(listener, congestion_control_);
    poller(protocol::control_loop).watch(listener.get(), listener_token, EPOLLIN, true);
    poller(protocol::health_loop).watch(listener.get(), listener_token, 0, true);
  }
}

std::span<Poller> Network::make_urgent_pollers(unsigned count) {
  while (urgent_pollers_.size() < count) urgent_pollers_.emplace_back(Poller::Timer::none);
  return urgent_pollers_;
}

protocol::Opened Network::wrap(os::Descriptor descriptor) {
  if (!descriptor) return {.error = errno};
  return {.socket = std::make_unique<TcpSocket>(*this, std::move(descriptor))};
}

protocol::Opened Network::dial(const wire::Endpoint& endpoint, os::Packets packets) {
  return wrap(os::start_connecting(detours_.to(endpoint), packets, congestion_control_));
}

protocol::Opened Network::accept() {
  const std::size_t first = next_listener_.fetch_add(1, std::memory_order_relaxed);
  for (std::size_t i = 0; i < listeners_.size(); ++i) {
    protocol::Opened opened = accept_from(listeners_[(first + i) % listeners_.size()]);
    if (opened.socket || opened.error != 0) return opened;
  }
  return {};
}

protocol::Opened Network::accept_from(const os::Descriptor& listener) {
  auto opened =
      wrap(os::Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
  // These concern only the one caller, if there was one: see accept(2).
  constexpr std::array passing{EAGAIN,    EINTR,  ECONNABORTED, ENETDOWN,   EPROTO,     ENOPROTOOPT,
                               EHOSTDOWN, ENONET, EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};
  if (std::ranges::find(passing, opened.error) != passing.end()) return {};
  return opened;
}

void Network::set_accepting(protocol::LoopIndex loop, bool accepting) {
  // Changing a registration takes no memory, so it cannot fail.
  for (const os::Descriptor& listener : listeners_)
    poller(loop).watch(listener.get(), listener_token, accepting ? EPOLLIN : 0U, false);
}

void Network::stop_listening() {
  for (os::Descriptor& listener : listeners_) {
    poller(protocol::control_loop).unwatch(listener.get());
    poller(protocol::health_loop).unwatch(listener.get());
    listener = {};
  }
  --open_sockets_;
}

}  // namespace landfall::net
