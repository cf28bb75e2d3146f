#include "tests/sim/scenario/schedule.hpp"

#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

using Kind = Record::Kind;

class WorkPlanner {
 public:
  WorkPlanner(Cluster& cluster, const Settings& settings, const std::vector<Time>& moments)
      : cluster_(cluster),
        world_(cluster.stage().world),
        random_(world_.random),
        moments_(moments),
        largest_bytes_(settings.largest_message_bytes),
        has_runs_(settings.has_runs),
        has_urgent_channels_(settings.habits.has_urgent_channels),
        last_(*std::ranges::max_element(moments)) {}

  Time plan() {
    const bool is_heavy = largest_bytes_ > 100'000 || world_.physics.bytes_per_second < 100'000;
    repeat(is_heavy ? 8 : 120, [this] { add_transfer(); });
    if (!is_heavy && random_.one_in(8)) add_chatter();
    if (has_runs_) repeat(is_heavy ? 1 : 4, [&] { add_run(is_heavy ? 4 : 100); });
    if (random_.one_in(2)) add_standing_receives();
    if (random_.one_in(3)) {
      repeat(20, [this] { at(some_time(), some_rank(), &Application::cancel_something); });
    }
    if (random_.one_in(4)) {
      at(some_time(), some_rank(), [](Application& application) { application.revoke(1); });
    }
    if (random_.one_in(4)) repeat(3, [this] { post(some_time(), some_rank(), {Kind::drain}); });
    if (random_.one_in(8)) {
      at(some_time(), some_rank(),
         [](Application& application) { application.watch(Sources::any()); });
    }
    if (has_urgent_channels_) {
      at(some_time(), some_rank(), [](Application& application) { application.make_urgent(0); });
    }
    return last_;
  }

 private:
  void repeat(std::uint64_t most, auto action) {
    for (auto times = random_.between(1, most); times > 0; --times) action();
  }

  Time some_time() {
    const Time moment = random_.pick_from(moments_);
    const Duration offset = random_.spread(1us, scatter_);
    return random_.one_in(2) ? moment + offset : std::max(moment - offset, world_.now());
  }

  Rank some_rank() { return random_.one_in(hub_odds_) ? hub_ : random_.below(cluster_.size()); }

  /// Any process of the rank may be the one to act, so old ones keep talking.
  void at(Time time, Rank rank, auto action) {
    last_ = std::max(last_, time);
    world_.at(time, [&cluster = cluster_, rank, action, any = random_.one_in(3)] {
      Application* chosen = &cluster.latest(rank);
      for (Application& other : cluster.applications()) {
        if (any && other.life().rank == rank && other.life().is_active()) {
          chosen = &other;
          break;
        }
      }
      chosen->process().when_awake([chosen, action] { std::invoke(action, *chosen); });
    });
  }

  void post(Time time, Rank rank, const Record& plan) {
    const auto priority = static_cast<std::int32_t>(random_.one_in(4) ? random_.below(5) - 2 : 0);
    at(time, rank,
       [plan, priority](Application& application) { application.post(plan, priority); });
  }

  Sources sources_with(Rank rank) {
    if (!random_.one_in(set_odds_)) return rank;
    if (random_.one_in(2)) return Sources::any();
    return Sources::of({rank, some_rank(), some_rank()});
  }

  void add_transfer() {
    const Rank to = some_rank();
    const Rank size = cluster_.size();
    const Rank from = random_.one_in(12) ? to : (to + random_.between(1, size - 1)) % size;
    const Tag tag = random_.below(tags_);
    Record plan{
        .kind = Kind::send,
        .peers = to,
        .channel = random_.one_in(4) ? 1U : 0U,
        .tags = {tag, tag},
        .bytes = random_.one_in(10) ? 0 : random_.spread(largest_bytes_ / 64, largest_bytes_)};
    const Time sent = some_time();
    const bool is_reversed = random_.one_in(4) && from != to;
    if (is_reversed) plan.peers = from;
    if (!random_.one_in(10)) post(sent, is_reversed ? to : from, plan);

    plan.kind = Kind::receive;
    plan.peers = sources_with(is_reversed ? to : from);
    if (!random_.one_in(10)) plan.bytes = largest_bytes_;
    const Time received = random_.one_in(2) ? some_time() : sent + random_.spread(1us, 10ms);
    if (!random_.one_in(5)) post(received, is_reversed ? from : to, plan);
  }

  /// Sends at one instant, on a connection that is open by then. Some or all of their receives are
  /// there before them, and a revocation or a cancel may meet them on the way.
  void add_run(std::uint64_t most_messages) {
    const Rank to = some_rank();
    const Rank from = (to + random_.between(1, cluster_.size() - 1)) % cluster_.size();
    const Time sent = some_time();
    const Time before = std::max(sent - 100ms, world_.now());
    const ChannelId channel = random_.one_in(4) ? 1 : 0;
    const unsigned late_odds = random_.pick({0, 10, 2, 1});
    const auto soon = [&] { return sent + random_.spread(1us, 50ms); };
    const auto add = [&](Time time) {
      const Tag tag = random_.below(4 * tags_);
      Record plan{.kind = Kind::send,
                  .peers = to,
                  .channel = channel,
                  .tags = {tag, tag},
                  .bytes = random_.spread(1, largest_bytes_ / 4)};
      at(time, from, [plan](Application& application) { application.post(plan, 0); });
      plan.kind = Kind::receive;
      plan.peers = sources_with(from);
      if (!random_.one_in(20)) plan.bytes = largest_bytes_;
      at(random_.one_in(late_odds) ? soon() : before, to,
         [plan](Application& application) { application.post(plan, 0); });
    };
    add(before);
    repeat(most_messages, [&] { add(sent); });
    if (random_.one_in(4)) repeat(8, [&] { at(soon(), from, &Application::cancel_something); });
    if (channel == 1 && random_.one_in(2))
      at(soon(), random_.pick({from, to}), [](Application& application) { application.revoke(1); });
  }

  /// Records both ways in quick succession, which is when confirmations wait for a ride.
  void add_chatter() {
    const Rank one = some_rank();
    const Rank other = (one + 1) % cluster_.size();
    Time time = some_time();
    for (int round = 0; round < 40; ++round) {
      const auto [from, to] = round % 2 == 0 ? std::pair(one, other) : std::pair(other, one);
      post(time, to, {.kind = Kind::receive, .peers = from, .tags = {9, 9}, .bytes = 16});
      time += random_.between(50us, 400us);
      post(time, from, {.kind = Kind::send, .peers = to, .tags = {9, 9}, .bytes = 16});
    }
  }

  /// No two overlap, which would be a misuse.
  void add_standing_receives() {
    for (Rank rank = 0; rank < cluster_.size(); ++rank) {
      const ChannelId channel = random_.one_in(4) ? 1 : 0;
      const Tag tag = random_.below(tags_);
      if (random_.one_in(2)) {
        post(some_time(), rank,
             {.kind = Kind::subscription,
              .channel = channel,
              .tags = {tag, tag},
              .bytes = random_.spread(largest_bytes_ / 4, 4 * largest_bytes_)});
      }
      if (random_.one_in(2)) {
        post(some_time(), rank,
             {.kind = Kind::offer_handler, .channel = channel, .tags = {0, random_.below(tags_)}});
      }
    }
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const std::vector<Time>& moments_;
  const std::uint64_t largest_bytes_;
  const bool has_runs_;
  const bool has_urgent_channels_;
  Time last_;
  const Duration scatter_ = random_.pick<Duration>({200us, 20ms, 1s});
  const Tag tags_ = random_.pick({1, 2, 8});
  const unsigned set_odds_ = random_.pick({0, 10, 2});
  const unsigned hub_odds_ = random_.pick({0, 2, 1});
  const Rank hub_ = random_.below(cluster_.size());
};

}  // namespace

Time schedule_work(Cluster& cluster, const Settings& settings, const std::vector<Time>& moments) {
  return WorkPlanner(cluster, settings, moments).plan();
}

}  // namespace landfall::sim
