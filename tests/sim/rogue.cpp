#include "tests/sim/rogue.hpp"

#include "tests/sim/scenario/application.hpp"
#include "tests/sim/world/caller.hpp"

namespace landfall::sim {
namespace {

using wire::FrameType;
using wire::Purpose;

constexpr Rank victim = 0;
constexpr Rank rogue = 1;
constexpr Rank job_size = 3;

class Script {
 public:
  explicit Script(std::span<const std::byte> bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_over() const { return bytes_.empty(); }
  unsigned below(unsigned limit) {
    if (is_over()) return 0;
    const auto byte = std::to_integer<unsigned>(bytes_.front());
    bytes_ = bytes_.subspan(1);
    return byte % limit;
  }
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }

 private:
  std::span<const std::byte> bytes_;
};

class Duel {
 public:
  Duel(std::span<const std::byte> script, std::string* trace) : script_(script), world_(1, trace) {
    for (Rank rank = 0; rank < job_size; ++rank) {
      roster_.push_back({.life = rank + 1U, .rank = rank, .endpoint = endpoint_of(rank, 0)});
    }
    Station& station = stage_.network.add_station(victim, "victim");
    stage_.network.listen(station, roster_[victim].endpoint);
    const protocol::Config config{.log_sink = [](LogLevel, std::string_view) {},
                                  .early_budget_bytes = script_.pick({0U, 2000U, 1U << 20}),
                                  .eager_bytes = 100};
    application_.emplace(stage_, life_, station, config, roster_, Habits{});
  }

  std::vector<Violation> play() {
    connect(Purpose::control);
    connect(Purpose::health);
    while (!script_.is_over()) step();
    application_->stop_holding();
    application_->close();
    for (int i = 0; i < 100 && !life_.closed; ++i) world_.run_for(100ms);
    world_.run_for(10ms);

    if (!life_.closed) stage_.verdict.add("no_hang", "the engine never closed");
    for (const Record& record : stage_.history.records) {
      stage_.verdict.require(bool(record.done), "one_completion", record, "never completed");
      stage_.verdict.require(record.code() <= ErrorCode::join_failed, "explained_outcome", record,
                             "has a code that does not exist");
    }
    if (engine().inbox().budget().used_bytes() > 0) stage_.verdict.add("budget_returns", "a leak");
    stage_.buffers.check_untouched();
    return stage_.verdict.violations;
  }

 private:
  protocol::Engine& engine() { return application_->process().engine(); }

  void step() {
    const unsigned choice = script_.below(32);
    if (choice < 2) return send(Purpose::health, frame_of(script_.pick({6U, 7U, 8U, 20U})));
    if (choice < 14) return send(Purpose::control, frame_of(script_.below(26)));
    if (choice < 16) return send(Purpose::bulk, frame_of(22 + script_.below(2)));
    if (choice < 22) return post();
    if (choice < 28) return world_.run_for(100us);
    if (choice < 29) return world_.run_for(script_.pick<Duration>({1ms, 10ms, 100ms, 1s}));
    if (choice < 30) return application_->cancel_something();
    connect(script_.pick({Purpose::control, Purpose::bulk, Purpose::health}));
  }

  void connect(Purpose purpose) {
    const protocol::Peer& seen = engine().peer(rogue);
    const wire::Greeting greeting{.sender = seen.member,
                                  .target_life = roster_[victim].life,
                                  .session = seen.session,
                                  .target_rank = victim,
                                  .job_size = job_size,
                                  .purpose = purpose};
    lines_[static_cast<std::size_t>(purpose)] = &callers_.emplace_back(
        stage_.network, rogue_station_, roster_[victim].endpoint, wire::Letter{greeting},
        wire::Secret{}, [](const wire::Greeting&) {});
    world_.run_for(1ms);
    if (purpose == Purpose::control) send(purpose, {.type = FrameType::sync, .size = value()});
  }

  /// Numbers that mean something to the engine, and numbers that overflow.
  std::uint64_t value() {
    const protocol::Sequencer& stream = engine().peer(rogue).stream;
    return script_.pick<std::uint64_t>({stream.acknowledged, stream.sent, stream.sent, 0, 1, 2, 50,
                                        200, 1U << 20, std::uint64_t{1} << 32, ~std::uint64_t{0}});
  }

  wire::Frame frame_of(unsigned type) {
    // Most of the types that end a connection or a session give way to messages.
    const bool is_final =
        type < 2 || FrameType(type) == FrameType::bye || FrameType(type) == FrameType::hang_up ||
        FrameType(type) == FrameType::leave || FrameType(type) > FrameType::receipt;
    if (is_final && script_.below(8) != 0)
      type = static_cast<unsigned>(FrameType::eager) + type % 2;
    return {.type = FrameType(type),
            .code = ErrorCode(script_.below(2) == 0 ? 0 : script_.below(14)),
            .channel = script_.below(8) / 7,
            .tag = script_.below(8) == 7 ? value() : script_.below(2),
            .id = script_.below(2) == 0 ? value() : application_->id_of_post(script_.below(8)),
            .size = value(),
            .priority = script_.pick({0, 1, std::numeric_limits<std::int32_t>::min()}),
            .extra = script_.below(4) == 3 ? static_cast<std::uint32_t>(value()) : 0};
  }

  void send(Purpose purpose, wire::Frame frame) {
    std::vector<std::byte> payload;
    if (frame.type >= FrameType::heartbeat && frame.type <= FrameType::loss) {
      payload = health_payload(frame.type);
      frame.size = payload.size();
    } else if (frame.type == FrameType::eager || frame.type == FrameType::revoke) {
      payload.assign(frame.size %= 1000, std::byte{1});
    }
    std::vector<std::byte> space(sizeof frame + payload.size());
    wire::FrameWriter(space).add(frame, payload);
    if (Caller* const line = lines_[static_cast<std::size_t>(purpose)]) line->send_frame(space);
  }

  std::vector<std::byte> health_payload(FrameType type) {
    std::vector<std::byte> payload;
    const auto add = [&](const auto& part) {
      std::ranges::copy(wire::bytes_of(part), std::back_inserter(payload));
    };
    const auto rank = [this] {
      return script_.below(job_size) + script_.below(16) / 15 * job_size;
    };
    if (type == FrameType::members) {
      add(wire::Member{.life = value(), .generation = script_.below(16) / 15, .rank = rank()});
    } else if (type == FrameType::loss) {
      add(wire::Notice{rank(), rank(), value(), rank(), rank(),
                       wire::Notice::Kind{script_.below(8)}, rank()});
    } else {
      add(wire::Heartbeat{value(), value(), value(), script_.below(8) / 7, script_.below(2)});
      for (unsigned i = 0; i < job_size; ++i) add(static_cast<std::uint16_t>(value()));
    }
    if (script_.below(16) == 15) payload.resize(script_.below(payload.size()));
    return payload;
  }

  void post() {
    using Kind = Record::Kind;
    const Tag tag = script_.below(2);
    Record plan{.kind = script_.pick({Kind::send, Kind::send, Kind::send, Kind::receive,
                                      Kind::receive, Kind::subscription, Kind::offer_handler}),
                .peers = script_.pick({rogue, rogue, rogue, victim}),
                .channel = script_.below(8) / 7,
                .tags = {tag, tag},
                .bytes = script_.pick({0U, 50U, 200U})};
    if (!plan.is_send() && (!plan.is_receive() || script_.below(4) == 0))
      plan.peers = Sources::any();
    application_->post(plan);
  }

  Script script_;
  World world_;
  Stage stage_{world_, job_size};
  std::vector<wire::Member> roster_;
  Life life_{.rank = victim};
  Station& rogue_station_ = stage_.network.add_station(rogue, "rogue");
  std::optional<Application> application_;
  std::deque<Caller> callers_;
  std::array<Caller*, 1 + static_cast<std::size_t>(Purpose::health)> lines_{};
};

}  // namespace

std::vector<Violation> play_rogue(std::span<const std::byte> script, std::string* trace) {
  return Duel(script, trace).play();
}

}  // namespace landfall::sim
