#include "tests/sim/scenario/application.hpp"

#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

using protocol::Engine;
using protocol::Operation;

std::uint32_t message_limit_of(const Record& subscription) { return 1 + subscription.number % 4; }

Operation::Kind kind_of(const Record& record) {
  using Kind = Operation::Kind;
  constexpr std::array kinds{Kind::send,     Kind::receive, Kind::standing,
                             Kind::standing, Kind::readmit, Kind::drain};
  return kinds[static_cast<std::size_t>(record.kind)];
}

}  // namespace

Application::Application(Stage& stage, Life& life, Station& station, const protocol::Config& config,
                         std::span<const wire::Member> roster, Habits habits)
    : stage_(stage),
      world_(stage.world),
      life_(life),
      habits_(habits),
      process_(std::make_unique<Process>(stage.network, station, config, roster)) {
  life_.eager_bytes = config.eager_bytes;
  process_->after_each_turn = [this] {
    if (life_.crashed) return;
    // It visits every peer, so a large job checks only some turns.
    if (++turns_ % (1 + stage_.history.size / 16) == 0 || process_->has_ended()) check_limits();
    if (!process_->has_ended()) return;
    life_.closed = stage_.moment();
    world_.trace("{} has closed", life_.name());
  };
  // However long it stays away, the pair has 2.5 s to get a new connection.
  process_->on_stalled_writer = [this](Rank peer, Duration stall) {
    stage_.history.faults.push_back({.kind = Fault::Kind::stalled_writer,
                                     .start = world_.now(),
                                     .end = world_.now() + std::min<Duration>(stall, 2500ms),
                                     .from = life_.rank,
                                     .to = peer});
  };
  process_->post([this](Engine& engine) {
    engine.sessions().set_handler([this](const PeerEvent& event) { handle_event(event); });
  });
  for (ChannelId channel = 0; channel < 2 && habits_.has_urgent_channels; ++channel) {
    if (!world_.random.one_in(6)) make_urgent(channel);
  }
}

Application::~Application() = default;

Station& Application::station() { return process_->station(); }

Record& Application::add_record(Record plan) {
  plan.number = stage_.history.records.size();
  plan.life = &life_;
  plan.posted = stage_.moment();
  Record& record = stage_.history.records.emplace_back(std::move(plan));
  life_.records.push_back(&record);
  if (world_.is_traced()) world_.trace("{} is posted", record.describe());
  return record;
}

void Application::post(Record plan, std::int32_t priority) {
  if (life_.crashed) return;
  Operation& operation = make_operation(add_record(std::move(plan)));
  operation.priority = priority;
  process_->post(operation);
}

Operation& Application::make_operation(Record& record) {
  Operation& operation = *Operation::allocate(kind_of(record));
  operation.channel = record.channel;
  operation.sources = record.peers;
  operation.tag = record.tag();
  operation.callback = [this, &record](Completion result) { complete(record, std::move(result)); };
  Posted& posted = posted_.emplace_back(Posted{this, &record, operation.id});
  if (operation.kind == Operation::Kind::standing) make_standing(operation, record);
  if (!record.is_send() && !record.is_receive()) return operation;

  std::span<std::byte> rest = stage_.buffers.lend(record);
  while (world_.random.one_in(4)) {
    operation.pieces.push_back(rest.first(world_.random.between(0, rest.size())));
    rest = rest.subspan(operation.pieces.back().size());
  }
  operation.pieces.push_back(rest);
  operation.capacity = record.bytes;
  if (record.is_send()) {
    operation.size = record.bytes;
    stage_.sends_by_id[operation.id] = &record;
    return operation;
  }
  operation.account = std::shared_ptr<void>(std::shared_ptr<void>(), &posted);
  operation.on_completion = [](Operation& receive) {
    const Posted& own = *static_cast<Posted*>(receive.account.get());
    if (own.record->message == nullptr) {
      own.record->message = own.application->send_with(receive.message_id);
    }
    Operation::call_back(receive);
  };
  return operation;
}

void Application::make_standing(Operation& operation, const Record& record) {
  protocol::Standing standing{.tags = record.tags};
  if (record.kind == Record::Kind::subscription) {
    standing.limits = {record.bytes, message_limit_of(record)};
    standing.on_message = [this, &record](Operation& message) { handle_message(message, record); };
  } else {
    standing.on_offer = [this](std::uint64_t id, const protocol::Envelope& envelope) {
      const Moment offered = stage_.moment();
      if (Record* const send = send_with(envelope.id)) send->offered = offered;
      hold([this, id, envelope, offered] { decide_offer(id, envelope, offered); });
    };
  }
  operation.account = std::make_shared<protocol::Standing>(std::move(standing));
}

Record* Application::send_with(std::uint64_t id) {
  const auto found = stage_.sends_by_id.find(id);
  return found == stage_.sends_by_id.end() ? nullptr : found->second;
}

void Application::complete(Record& record, Completion result) {
  if (life_.crashed) return;
  stage_.verdict.require(!record.done, "one_completion", record, "completed twice");
  record.done = stage_.moment();
  record.result = std::move(result);
  stage_.buffers.take_back(record);
  if (!world_.is_traced()) return;
  const std::string taken =
      record.message != nullptr ? fmt::format(" with op {}", record.message->number) : "";
  world_.trace("{} ends{}: {}", record.describe(), taken,
               record.succeeded() ? "ok" : record.result.error.message);
}

void Application::handle_message(Operation& message, const Record& subscription) {
  auto& [messages, bytes] = unreleased_[subscription.number];
  ++messages;
  bytes += message.size;
  if (!life_.crashed) {
    stage_.verdict.require(
        messages <= message_limit_of(subscription) && bytes <= subscription.bytes, "memory_budget",
        subscription, "holds more than its limits");
    stage_.verdict.require(!subscription.done, "one_completion", subscription,
                           "took a message after it had ended");
    Record& receive = add_record({.kind = Record::Kind::receive,
                                  .peers = message.peer(),
                                  .channel = subscription.channel,
                                  .tags = subscription.tags,
                                  .bytes = message.size,
                                  .by_subscription = true,
                                  .message = send_with(message.message_id)});
    receive.holds_message =
        receive.message != nullptr && Buffers::carries(message.pieces.front(), *receive.message);
    complete(receive, {.peer = message.peer(), .tag = message.tag, .size = message.size});
  }
  hold([this, &message, &held = unreleased_[subscription.number]] {
    --held.first;
    held.second -= message.size;
    process_->post([&message](Engine& engine) { engine.standing().release(message); },
                   message.peer());
  });
}

void Application::decide_offer(std::uint64_t offer_id, const protocol::Envelope& envelope,
                               Moment offered) {
  Record* const send = send_with(envelope.id);
  if (life_.crashed || send == nullptr || send->bytes != envelope.size || world_.random.one_in(4)) {
    if (send != nullptr) send->rejected = stage_.moment();
    world_.trace("{} rejects op {}", life_.name(), send != nullptr ? send->number : 0);
    return process_->post([offer_id](Engine& engine) { engine.standing().reject(offer_id); });
  }
  const protocol::Key& key = envelope.key;
  Operation& receive = make_operation(
      add_record({.kind = Record::Kind::receive,
                  .peers = key.peer,
                  .channel = key.channel,
                  .tags = {key.tag, key.tag},
                  .bytes = world_.random.one_in(10) ? envelope.size / 2 : envelope.size,
                  .offered = offered,
                  .message = send}));
  process_->post(
      [offer_id, &receive](Engine& engine) { engine.standing().accept(offer_id, receive); },
      key.peer);
}

void Application::hold(Function<void()> release) {
  held_[++holds_] = std::move(release);
  world_.after(world_.random.spread(1us, habits_.longest_hold), [this, number = holds_] {
    process_->when_awake([this, number] {
      if (auto entry = held_.extract(number)) entry.mapped()();
    });
  });
}

void Application::stop_holding() {
  habits_.longest_hold = 10us;
  for (auto& [number, release] : std::exchange(held_, {})) release();
}

void Application::handle_event(const PeerEvent& event) {
  if (life_.crashed) return;
  constexpr std::array kinds{"lost", "left", "ready", "readmitted", "replaced"};
  world_.trace("{} hears: {}.{} {} ({})", life_.name(), event.peer, event.generation,
               kinds[static_cast<std::size_t>(event.kind)], event.cause);
  life_.add_notice({stage_.moment(), event});
  if (event.kind == PeerEvent::Kind::replaced) life_.told_replaced = life_.notices.back().at;
  if (event.kind != PeerEvent::Kind::lost && event.kind != PeerEvent::Kind::ready) return;
  if (world_.random.below(4) >= habits_.readmits_in_four) return;
  hold([this, peer = event.peer] {
    if (stage_.on_readmit) stage_.on_readmit(life_.rank, peer);
    post({.kind = Record::Kind::readmit, .peers = peer});
  });
}

void Application::cancel_something() {
  std::vector<Posted> pending;
  for (const Posted& posted : posted_) {
    const Record& record = *posted.record;
    const bool can_cancel =
        record.kind < Record::Kind::readmit && !(record.is_receive() && record.offered);
    if (can_cancel && (!record.done || world_.random.one_in(50))) pending.push_back(posted);
  }
  if (pending.empty() || life_.crashed) return;
  const Posted chosen = world_.random.one_in(2) ? pending.back() : world_.random.pick_from(pending);
  chosen.record->cancelled = std::min(chosen.record->cancelled, stage_.moment());
  world_.trace("{} cancels op {}", life_.name(), chosen.record->number);
  process_->post_ending([id = chosen.id](Engine& engine) { engine.cancel(id); });
}

void Application::revoke(ChannelId channel) {
  if (life_.crashed) return;
  world_.trace("{} revokes channel {}", life_.name(), channel);
  stage_.history.revocations.push_back({&life_, channel, stage_.moment()});
  process_->post_ending([channel, rank = life_.rank](Engine& engine) {
    engine.revocations().revoke(channel, rank, "why");
  });
}

void Application::make_urgent(ChannelId channel) {
  world_.trace("{} makes channel {} urgent", life_.name(), channel);
  process_->make_urgent(channel);
}

void Application::drop_handler() {
  life_.has_handler = false;
  process_->post([](Engine& engine) { engine.sessions().set_handler({}); });
}

void Application::watch(const Sources& peers) {
  life_.watches = true;
  process_->post([peers](Engine& engine) { engine.watch(peers); });
}

void Application::close() {
  if (life_.closing) return;
  if (!life_.crashed) {
    world_.trace("{} closes", life_.name());
    life_.closing = stage_.moment();
  }
  process_->post_ending([](Engine& engine) { engine.sessions().begin_closing(); });
}

void Application::crash(Station::State state) {
  if (life_.crashed || life_.closed) return;
  world_.trace("{} {}", life_.name(), state == Station::State::dark ? "loses power" : "is killed");
  life_.crashed = stage_.moment();
  stage_.network.end(process_->station(), state);
  process_->set_paused(false);
  close();
}

/// Early arrivals are added up here, since the budget's own count is what is being checked.
void Application::check_limits() {
  const protocol::Config& config = process_->engine().config();
  std::uint64_t early_bytes = 0;
  for (const protocol::Peer& peer : process_->engine().peers().in_use()) {
    for (const protocol::Arrival& arrival : peer.in.arrivals) {
      early_bytes += sizeof arrival + (arrival.payload ? arrival.envelope.size : 0);
    }
  }
  const std::uint64_t charged_bytes = process_->engine().inbox().budget().used_bytes();
  if (early_bytes > charged_bytes || charged_bytes > config.early_budget_bytes) {
    stage_.verdict.add("memory_budget", "{} holds {} B early, and counts {} B of {}", life_.name(),
                       early_bytes, charged_bytes, config.early_budget_bytes);
  }
  if (process_->peak_sockets() > config.max_sockets) {
    stage_.verdict.add("socket_limit", "{} had {} sockets", life_.name(), process_->peak_sockets());
  }
}

}  // namespace landfall::sim
