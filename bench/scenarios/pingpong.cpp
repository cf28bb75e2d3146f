#include "bench/harness/payload.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

constexpr std::size_t warm_up_trips = 100;

/// Each message is sent from the callback that received the one before.
class PingPong {
 public:
  explicit PingPong(Session& session)
      : session_(session),
        peer_(1 - session.rank()),
        outgoing_(slots, session.parameters().bytes),
        incoming_(2, session.parameters().bytes) {
    outgoing_.fill(session.rank());
    for (std::size_t slot = 0; slot < incoming_.size(); ++slot) receive(slot);
  }

  /// Returns half of each round trip, on rank 0.
  std::vector<double> play(std::int64_t until_ns) {
    if (session_.rank() == 0) {
      until_ns_ = until_ns;
      send({.sequence = 1, .posted_ns = session_.now_ns()});
    }
    over_.wait();
    return half_trips_us_;
  }

 private:
  /// Far more than there can be sends whose completion is still on its way.
  static constexpr std::size_t slots = 16;
  static constexpr std::uint64_t farewell = 0;

  void send(Stamp stamp) {
    stamp.slot = sent_++ % slots;
    session_.messenger().send(peer_, tags::flow, outgoing_.stamped(stamp), 0,
                              [](const Completion& sent) { succeeded(sent); });
  }

  void receive(std::size_t slot) {
    session_.messenger().receive(peer_, tags::flow, incoming_[slot], 0,
                                 [this, slot](const Completion& received) {
                                   if (succeeded(received)) answer(slot);
                                 });
  }

  void answer(std::size_t slot) {
    Stamp stamp = verify(incoming_[slot], peer_);
    if (stamp.sequence != farewell && session_.rank() == 0) {
      const std::int64_t now_ns = session_.now_ns();
      const bool warm = stamp.sequence > warm_up_trips;
      if (warm) half_trips_us_.push_back(static_cast<double>(now_ns - stamp.posted_ns) / 2e3);
      stamp = {.sequence = warm && now_ns > until_ns_ ? farewell : stamp.sequence + 1,
               .posted_ns = now_ns};
    } else if (session_.rank() == 0) {
      return over_.arrive();
    }
    send(stamp);
    receive(slot);
    if (stamp.sequence == farewell && session_.rank() != 0) over_.arrive();
  }

  Session& session_;
  Rank peer_;
  Buffers outgoing_;
  Buffers incoming_;
  std::atomic<std::int64_t> until_ns_{0};
  std::atomic<std::uint64_t> sent_{0};
  std::vector<double> half_trips_us_;
  Countdown over_{1};
};

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  if (p.senders != 1 || p.workers > 1) {
    throw std::invalid_argument("pingpong takes one sender and at most one worker");
  }
  auto& ping_pong = session.keep<PingPong>(session);
  const std::int64_t start_ns = session.start_together();
  std::vector<double> half_trips_us = ping_pong.play(start_ns + to_ns(p.seconds));
  const std::vector<Usage> usage = session.gather_usage();
  if (session.rank() != 0) return {};
  return {{"half_trip_us", percentiles(std::move(half_trips_us))},
          {"cores", cores_used(usage, to_seconds(session.now_ns() - start_ns))}};
}

}  // namespace

Scenario pingpong_scenario() {
  return {
      .name = "pingpong",
      .description = "Half a round trip on an idle link",
      .metric = "half_trip_us.p50",
      .options = "--cores 4 --seconds 0.5",
      .cases = {{"4k", ""},
                {"4k-no-pool", "--workers 0"},
                {"64-no-pool", "--workers 0 --bytes 64"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
