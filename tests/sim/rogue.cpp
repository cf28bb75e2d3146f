#include "tests/sim/rogue.hpp"

#include "tests/sim/choices.hpp"
#include "tests/sim/scenario/application.hpp"
#include "tests/sim/world/answerer.hpp"
#include "tests/sim/world/caller.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

using wire::FrameType;
using wire::Purpose;

constexpr Rank victim = 0;
constexpr Rank rogue = 1;
constexpr Rank job_size = 3;

class Duel {
 public:
  Duel(std::span<const std::byte> script, std::string* trace) : script_(script), world_(1, trace) {
    for (Rank rank = 0; rank < job_size; ++rank) {
      roster_.push_back({.life = rank + 1U, .rank = rank, .endpoint = endpoint_of(rank, 0)});
    }
    Station& station = stage_.network.add_station(victim, "victim");
    stage_.network.listen(station, roster_[victim].endpoint);
    const protocol::Config config{
        .log_sink = [](LogLevel, std::string_view) {},
        .early_budget_bytes = script_.pick({0U, 2000U, 1U << 20}),
        .eager_bytes = 100,
        .bundles =
            script_.pick({protocol::BundleRules{}, protocol::BundleRules::whenever_possible()})};
    application_.emplace(stage_, life_, station, config, roster_, Habits{});
    if (script_.one_in(2)) stage_.network.listen(rogue_station_, roster_[rogue].endpoint);
    answerer_.reply_on_bulk = [this](const wire::Frame& frame) { return reply_to(frame); };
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
    using enum FrameType;
    const unsigned choice = script_.below(34);
    if (choice < 2)
      return send(Purpose::health, frame_of(script_.pick({heartbeat, members, loss, revoke})));
    if (choice < 14) return send(Purpose::control, frame_of(any_type()));
    if (choice < 16) return send(Purpose::bulk, frame_of(script_.pick({grant, receipt})));
    if (choice < 22) return post();
    if (choice < 28) return world_.run_for(100us);
    if (choice < 29) return world_.run_for(script_.pick<Duration>({1ms, 10ms, 100ms, 1s}));
    if (choice < 30) return application_->cancel_something();
    if (choice < 32) return call();
    connect(script_.pick({Purpose::control, Purpose::bulk, Purpose::health}));
  }

  Caller& dial(wire::Letter letter) {
    return callers_.emplace_back(stage_.network, rogue_station_, roster_[victim].endpoint,
                                 std::move(letter), wire::Secret{}, [](const wire::Greeting&) {});
  }

  void connect(Purpose purpose) {
    const protocol::Peer& seen = engine().peer(rogue);
    const wire::Greeting greeting{.sender = seen.member,
                                  .target_life = roster_[victim].life,
                                  .session = seen.session,
                                  .target_rank = victim,
                                  .job_size = job_size,
                                  .purpose = purpose};
    lines_[static_cast<std::size_t>(purpose)] = &dial({greeting});
    world_.run_for(1ms);
    if (purpose == Purpose::control)
      send(purpose, {.type = FrameType::sync,
                     .patient = patient(),
                     .size = value(),
                     .extra = script_.below(2)});
  }

  /// A call for any purpose, such as a fence, a trial or a request to relay.
  void call() {
    const auto greeting = [this] {
      return wire::Greeting{.sender = script_.one_in(4) ? member() : engine().peer(rogue).member,
                            .target_life = script_.mostly(roster_[victim].life),
                            .session = script_.one_in(4) ? value() : script_.below(8),
                            .target_rank = script_.mostly(victim),
                            .job_size = script_.mostly(job_size),
                            .address = script_.mostly(script_.below(3)),
                            .purpose = Purpose(script_.below(12)),
                            .is_retry = static_cast<std::uint8_t>(script_.below(5))};
    };
    wire::Letter letter{greeting()};
    if (script_.one_in(4)) letter.enclose(std::vector{member()});
    Caller& caller = dial(std::move(letter));
    if (script_.one_in(4)) caller.continue_with({greeting()});
  }

  wire::Letter answer_to(const wire::Greeting& greeting) {
    return {{.sender = script_.one_in(8) ? member() : engine().peer(rogue).member,
             .session = script_.one_in(8) ? value() : greeting.session,
             .target_rank = victim,
             .job_size = job_size,
             .purpose = script_.mostly(greeting.purpose),
             .verdict = wire::Verdict(script_.one_in(4) ? script_.below(12) : 0)}};
  }

  std::vector<std::byte> reply_to(const wire::Frame& grant) {
    if (grant.type != FrameType::grant) return {};
    wire::Frame chunk = frame_of(FrameType::chunk);
    chunk.channel = script_.mostly(chunk.channel);
    if (!script_.one_in(8)) {
      chunk.id = grant.id;
      chunk.tag = grant.tag;
      chunk.size = grant.size;
    }
    return laid_out(chunk);
  }

  Rank rank() {
    return script_.mostly(script_.below(job_size) + script_.below(16) / 15 * job_size);
  }
  std::uint16_t patient() { return script_.mostly<std::uint16_t>(script_.below(3)); }

  wire::Member member() {
    return {.life = value(),
            .generation = script_.mostly(script_.below(16) / 15),
            .rank = rank(),
            .endpoint = roster_[script_.below(job_size)].endpoint};
  }

  /// Numbers that mean something to the engine, and numbers that overflow.
  std::uint64_t value() {
    const protocol::Sequencer& stream = engine().peer(rogue).stream;
    return script_.pick<std::uint64_t>({stream.acknowledged, stream.sent, stream.sent, 0, 1, 2, 50,
                                        200, 1U << 20, std::uint64_t{1} << 32, ~std::uint64_t{0}});
  }

  /// Most of the types that end a connection or a session give way to messages.
  FrameType any_type() {
    using enum FrameType;
    const auto type = FrameType(script_.below(static_cast<unsigned>(chunk) + 2));
    const bool is_final = type <= sync || type == bye || type == hang_up || type >= leave;
    return is_final && !script_.one_in(8) ? script_.pick({eager, announce, bundled}) : type;
  }

  wire::Frame frame_of(FrameType type) {
    return {.type = type,
            .code = ErrorCode(script_.below(2) == 0 ? 0 : script_.below(32)),
            .patient = patient(),
            .channel = script_.below(8) / 7,
            .tag = script_.below(8) == 7 ? value() : script_.below(2),
            .id = script_.below(2) == 0 ? value() : application_->id_of_post(script_.below(8)),
            .size = value(),
            .priority = script_.pick({0, 1, std::numeric_limits<std::int32_t>::min()}),
            .extra = script_.below(4) == 3 ? static_cast<std::uint32_t>(value()) : 0};
  }

  void send(Purpose purpose, const wire::Frame& frame) {
    if (Caller* const line = lines_[static_cast<std::size_t>(purpose)])
      line->send_frame(laid_out(frame));
  }

  std::vector<std::byte> laid_out(wire::Frame frame) {
    using enum FrameType;
    const FrameType type = frame.type;
    std::vector<std::byte> payload;
    if (type >= heartbeat && type <= loss) {
      payload = health_payload(type);
      frame.size = payload.size();
    } else if (type == eager || type == push || type == revoke || type == chunk) {
      payload.assign(frame.size %= 1000, std::byte{1});
    } else if (type == bundled) {
      wire::add_place(frame, {script_.below(3), script_.mostly(script_.below(9) * 50)});
    }
    std::vector<std::byte> space(sizeof frame + payload.size());
    wire::FrameWriter(space).add(frame, payload);
    return space;
  }

  std::vector<std::byte> health_payload(FrameType type) {
    std::vector<std::byte> payload;
    const auto add = [&](const auto& part) {
      std::ranges::copy(wire::bytes_of(part), std::back_inserter(payload));
    };
    if (type == FrameType::members) {
      add(member());
    } else if (type == FrameType::loss) {
      add(wire::Notice{rank(), rank(), value(), rank(), rank(),
                       wire::Notice::Kind{script_.below(9)}, rank()});
      if (script_.one_in(2)) add(script_.mostly(wire::TileTrouble{}));
    } else {
      add(wire::Heartbeat{value(), value(), value(), script_.below(8) / 7, script_.below(2),
                          static_cast<std::uint32_t>(script_.one_in(4) ? value() : 0)});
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

  Choices script_;
  World world_;
  Stage stage_{world_, job_size};
  std::vector<wire::Member> roster_;
  Life life_{.rank = victim};
  Station& rogue_station_ = stage_.network.add_station(rogue, "rogue");
  Answerer answerer_{stage_.network, rogue_station_, {}, [this](const wire::Greeting& greeting) {
                       return answer_to(greeting);
                     }};
  std::optional<Application> application_;
  std::deque<Caller> callers_;
  std::array<Caller*, 1 + static_cast<std::size_t>(Purpose::health)> lines_{};
};

}  // namespace

std::vector<Violation> play_rogue(std::span<const std::byte> script, std::string* trace) {
  return Duel(script, trace).play();
}

}  // namespace landfall::sim
