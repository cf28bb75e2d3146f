#include "protocol/bulk/window.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace landfall::protocol {
namespace {

constexpr std::uint64_t min_bytes = 128 << 10;
constexpr std::uint64_t packet_bytes = 8 << 10;

struct Path {
  double bits_per_second = 0;
  Duration round_trip{};
  Duration mean_stall{};  ///< Packets are held, and let go together, about this often.
  std::uint64_t burst_bytes = 0;
};

struct Outcome {
  double use = 0;  ///< Of the link's rate.
  Duration mean_queue{};
  double urgent_part = 0;  ///< Of all bytes, those from the first sender.
};

/// A receiver that pulls endless tiles over one link, and prefers the senders in their order.
class Model {
 public:
  Model(Path path, std::size_t senders) : path_(path), senders_(senders) {
    for (Sender& sender : senders_) window.note_round_trip(sender.share, path.round_trip);
  }

  Outcome run(Duration length) {
    const Time end = now_ + length;
    std::uint64_t bytes = 0;
    std::uint64_t urgent_bytes = 0;
    std::int64_t packets = 0;
    Duration queued{};
    while (now_ < end) {
      grant();
      for (Sender& sender : senders_) send(sender);
      now_ = std::min({end, window.deadline(), wire_.empty() ? never : wire_.front().arrives_at});
      if (wire_.empty() || wire_.front().arrives_at > now_) continue;
      const Packet packet = wire_.front();
      wire_.pop_front();
      receive(packet);
      bytes += packet.bytes;
      if (packet.sender == &senders_.front()) urgent_bytes += packet.bytes;
      queued += packet.queued;
      ++packets;
    }
    return {.use = std::chrono::duration<double>(time_on_link(bytes)) / length,
            .mean_queue = queued / std::max<std::int64_t>(packets, 1),
            .urgent_part = static_cast<double>(urgent_bytes) / static_cast<double>(bytes)};
  }

  void stop(std::size_t sender) { senders_[sender].stopped = true; }
  void change(Path path) { path_ = path; }

  Window window{min_bytes};

 private:
  struct Sender {
    Window::Share share;
    std::deque<Window::Flight> flights;
    std::uint64_t unsent_bytes = 0;
    std::uint64_t wire_bytes = 0;
    std::uint64_t received_bytes = 0;  ///< Of the first flight.
    bool stopped = false;
  };

  struct Packet {
    Sender* sender;
    std::uint64_t bytes;
    Duration queued;
    Time arrives_at;
  };

  [[nodiscard]] Duration time_on_link(std::uint64_t bytes) const {
    return std::chrono::duration_cast<Duration>(8s * static_cast<double>(bytes) /
                                                path_.bits_per_second);
  }

  void grant() {
    window.expire(now_);
    window.note_rivals(senders_.size());
    for (Sender& sender : senders_) {
      while (window.allows(sender.share, senders_.size() == 1)) {
        if (!window.has_room_for(sender.share)) return;
        const std::uint64_t bytes = window.chunk_bytes();
        window.issue(sender.flights.emplace_back(), sender.share, bytes, now_);
        sender.unsent_bytes += bytes;
      }
    }
  }

  void send(Sender& sender) {
    const auto rivals = std::ranges::count_if(
        senders_, [](const Sender& other) { return other.share.counted_flights > 0; });
    const std::uint64_t limit = std::max<std::uint64_t>(
        window.wire_limit_bytes(sender.share) / std::max<std::ptrdiff_t>(rivals, 1), min_bytes / 2);
    while (!sender.stopped && sender.unsent_bytes > 0 && sender.wire_bytes < limit) {
      const std::uint64_t bytes = std::min(sender.unsent_bytes, packet_bytes);
      sender.unsent_bytes -= bytes;
      sender.wire_bytes += bytes;
      while (released_at_ < now_) {
        const Duration stall =
            std::chrono::duration_cast<Duration>(path_.mean_stall * stalls_(random_));
        released_at_ = now_ + stall;
      }
      const Time at_link = released_at_ + path_.round_trip;
      const std::uint64_t in_burst = std::min(bytes, path_.burst_bytes);
      path_.burst_bytes -= in_burst;
      const Time served_from = std::max(link_free_at_, at_link);
      link_free_at_ = served_from + time_on_link(bytes - in_burst);
      wire_.push_back({&sender, bytes, served_from - at_link, link_free_at_});
    }
  }

  void receive(const Packet& packet) {
    Sender& sender = *packet.sender;
    sender.wire_bytes -= packet.bytes;
    sender.received_bytes += packet.bytes;
    while (!sender.flights.empty() && sender.received_bytes >= sender.flights.front().bytes) {
      sender.received_bytes -= sender.flights.front().bytes;
      window.arrive(sender.flights.front(), now_);
      sender.flights.pop_front();
    }
  }

  Path path_;
  std::vector<Sender> senders_;
  std::deque<Packet> wire_;
  Time now_ = Time{} + 1s;
  Time released_at_{};
  Time link_free_at_{};
  std::mt19937 random_{1};
  std::exponential_distribution<double> stalls_;
};

Outcome settled(Path path, std::size_t senders = 1) {
  Model model(path, senders);
  model.run(300ms);
  return model.run(1s);
}

TEST(Window, FillsAShortLinkWithAShortQueue) {
  for (const double rate : {10e9, 25e9}) {
    const Outcome outcome = settled({.bits_per_second = rate, .round_trip = 20us}, 8);
    EXPECT_GT(outcome.use, 0.95);
    EXPECT_LT(outcome.mean_queue, 120us);
  }
}

TEST(Window, FillsALongSteadyLinkWithAQueueShorterThanItsRoundTrip) {
  const Outcome outcome = settled({.bits_per_second = 10e9, .round_trip = 2ms});
  EXPECT_GT(outcome.use, 0.95);
  EXPECT_LT(outcome.mean_queue, 2ms);
}

TEST(Window, FillsALinkWhoseUsualRoundTripIsManyTimesItsLeast) {
  const Outcome outcome =
      settled({.bits_per_second = 3e9, .round_trip = 400us, .mean_stall = 1ms}, 3);
  EXPECT_GT(outcome.use, 0.85);
  EXPECT_LT(outcome.mean_queue, 8ms);
}

TEST(Window, FollowsALinkThatSlowsAndRecovers) {
  const Path fast{.bits_per_second = 10e9, .round_trip = 20us};
  Model model(fast, 1);
  model.run(100ms);
  model.change({.bits_per_second = 1e9, .round_trip = 20us});
  model.run(1s);
  EXPECT_NEAR(8 * model.window.bytes_per_second(), 1e9, 1e8);
  model.change(fast);
  model.run(50ms);
  EXPECT_GT(model.run(50ms).use, 0.95);
}

TEST(Window, KeepsPrioritiesOnASlowLinkThatStartsWithABurst) {
  Model model({.bits_per_second = 16e6, .round_trip = 20us, .burst_bytes = 128 << 10}, 4);
  const Outcome outcome = model.run(7s);
  EXPECT_GT(outcome.use, 0.95);
  EXPECT_GT(outcome.urgent_part, 0.85);
}

TEST(Window, LearnsToServeTheUrgentSenderAloneOnALongLinkThatItFills) {
  Model model({.bits_per_second = 10e9, .round_trip = 2ms}, 8);
  model.run(1s);
  const Outcome outcome = model.run(1s);
  EXPECT_GT(outcome.use, 0.95);
  EXPECT_GT(outcome.urgent_part, 0.85);
}

TEST(Window, GivesTheLinkToOthersWhenTheUrgentSenderStops) {
  Model model({.bits_per_second = 10e9, .round_trip = 20us}, 3);
  EXPECT_GT(model.run(100ms).urgent_part, 0.9);
  model.stop(0);
  EXPECT_GT(model.run(100ms).use, 0.9);
}

TEST(Window, StartsAgainFromTheLeastAfterACollapse) {
  Model model({.bits_per_second = 10e9, .round_trip = 20us}, 1);
  model.run(100ms);
  EXPECT_GT(model.window.chunk_bytes(), min_bytes);
  model.window.collapse();
  EXPECT_LT(model.window.chunk_bytes(), min_bytes / 2);
}

TEST(Window, GrowsWhenItsChunksAlwaysArriveTogether) {
  Window window(min_bytes);
  Window::Share share;
  window.note_round_trip(share, 10us);
  const std::uint64_t first_chunk_bytes = window.chunk_bytes();
  Time now{1s};
  for (int round = 0; round < 100; ++round) {
    Window::Flight flight;
    window.issue(flight, share, min_bytes, now);
    window.arrive(flight, now += 150us);
  }
  EXPECT_GT(window.chunk_bytes(), 4 * first_chunk_bytes);
}

}  // namespace
}  // namespace landfall::protocol
