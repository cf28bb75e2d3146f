#include "tests/store/simulated_network.hpp"

#include "wire/checksum.hpp"

namespace landfall::test {

using namespace std::chrono_literals;

class SimulatedNetwork::Process final : public store::Host {
 public:
  Process(SimulatedNetwork& network, store::Identity identity)
      : self(identity), machine(*this, identity), network_(network) {}

  void send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces,
            store::Precedence /*precedence*/, Callback done) override {
    post({.is_send = true,
          .from = self.rank,
          .to = rank,
          .tag = tag,
          .pieces = {pieces.begin(), pieces.end()},
          .done = std::move(done)});
  }
  OperationId receive(Rank rank, Tag tag, MutableBuffer buffer, store::Precedence /*precedence*/,
                      Callback done) override {
    return post(
        {.from = rank, .to = self.rank, .tag = tag, .buffer = buffer, .done = std::move(done)});
  }
  OperationId guard(Rank rank, Tag tag, Callback ended) override {
    return receive(rank, tag, {}, {}, std::move(ended));
  }
  [[nodiscard]] bool has_session_with(Rank rank) const override {
    return network_.now_ >= network_.lost_until_[std::minmax(self.rank, rank)];
  }
  void cancel(OperationId operation) override {
    defer([this, operation] {
      const auto found = network_.posts_.find(operation);
      if (found != network_.posts_.end() && !found->second.is_matched)
        network_.complete(operation, ErrorCode::cancelled);
    });
  }
  void abandon(OperationId receive) override {
    defer([this, receive] {
      const auto found = network_.posts_.find(receive);
      if (found != network_.posts_.end() && found->second.is_matched)
        network_.complete(receive, ErrorCode::rejected);
    });
  }
  void hurry(OperationId /*receive*/, std::int32_t /*priority*/) override {}
  [[nodiscard]] Clock::time_point now() const override { return Clock::time_point(network_.now_); }
  void revoke(std::string_view reason) override {
    if (!network_.ignores_revoking) throw std::logic_error(std::string(reason));
  }
  void checksum(std::span<const std::byte> bytes, bool /*is_programs*/,
                Function<void(std::optional<std::uint32_t>)> done) override {
    network_.after(network_.latency(),
                   [bytes, done = std::move(done)]() mutable { done(wire::checksum(bytes)); });
  }
  std::uint64_t next_number() override { return ++last_number_; }
  void defer(Function<void()> step) override { network_.after({}, std::move(step)); }
  void after(Clock::duration delay, Function<void()> step) override {
    network_.after(delay + network_.turn_delay, std::move(step));
  }
  void warn(std::string /*text*/) override {}
  [[nodiscard]] Clock::duration warn_after() const override { return 1s; }
  std::shared_ptr<const void> on_release(Function<void()> step,
                                         const std::atomic<bool>* /*is_urgent*/) override {
    return network_.on_release(std::move(step));
  }

  store::Identity self;
  store::Machine machine;

 private:
  OperationId post(Post post) {
    if (!machine.end()) return network_.post(std::move(post));
    defer([done = std::move(post.done)]() mutable { done({.error = {ErrorCode::closed}}); });
    return OperationId::none;
  }

  SimulatedNetwork& network_;
  std::uint64_t last_number_ = 0;
};

SimulatedNetwork::SimulatedNetwork(sim::Random& random, Rank size, Rank ranks_on_a_host)
    : random_(random), ranks_on_a_host_(ranks_on_a_host), current_(size) {
  for (Rank rank = 0; rank < size; ++rank) restart(rank);
}

SimulatedNetwork::~SimulatedNetwork() {
  for (Rank rank = 0; rank < current_.size(); ++rank) restart(rank);
  run_for(1min);
}

store::Machine& SimulatedNetwork::machine(Rank rank) { return current_[rank]->machine; }

std::shared_ptr<const void> SimulatedNetwork::on_release(Function<void()> step) {
  return {this,
          [this, step = std::move(step)](const void*) mutable { after({}, std::move(step)); }};
}

void SimulatedNetwork::after(sim::Duration delay, Function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void SimulatedNetwork::run_for(sim::Duration duration) {
  const sim::Duration end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end) run_next();
  now_ = end;
}

bool SimulatedNetwork::run_next() {
  if (events_.empty()) return false;
  auto event = events_.extract(events_.begin());
  now_ = event.key();
  event.mapped()();
  return true;
}

/// Now and then it is as long as a pause, and so over the store's timeout.
sim::Duration SimulatedNetwork::latency() {
  return random_.one_in(60) ? random_.between(400ms, 2s) : random_.spread(10us, 10ms);
}

void SimulatedNetwork::end_session(Rank one, Rank other, sim::Duration until_readmitted) {
  const std::pair<Rank, Rank> pair = std::minmax(one, other);
  lost_until_[pair] = std::max(lost_until_[pair], now_ + failure_delay + until_readmitted);
  for (auto next = posts_.begin(); next != posts_.end();) {
    const Post& post = (next++)->second;
    if (pair == std::minmax({post.from, post.to})) complete(post.id, ErrorCode::peer_lost);
  }
}

void SimulatedNetwork::restart(Rank rank) {
  store::Identity self{
      .rank = rank,
      .site = {.rack = rank / ranks_on_a_host_ % 2, .host = rank / ranks_on_a_host_},
      .job_size = static_cast<Rank>(current_.size())};
  if (Process* const old = current_[rank]) {
    self.generation = old->self.generation + 1;
    old->machine.handle_end({ErrorCode::closed});
    for (Rank peer = 0; peer < current_.size(); ++peer)
      end_session(rank, peer, peer == rank ? 0ms : 1ms);
  }
  current_[rank] = processes_.emplace_back(std::make_unique<Process>(*this, self)).get();
}

OperationId SimulatedNetwork::post(Post post) {
  const OperationId id = post.id = OperationId{++last_id_};
  Post& added = posts_.emplace(id, std::move(post)).first->second;
  if (std::max(added.from, added.to) >= current_.size()) {
    complete(id, ErrorCode::invalid_argument);
    return id;
  }
  if (now_ < lost_until_[std::minmax(added.from, added.to)]) {
    complete(id, ErrorCode::peer_lost);
    return id;
  }
  if (added.tag == store::control_tag) {
    sim::Duration& last = last_control_at_[{added.from, added.to}];
    last = std::max(last, now_ + latency());
    after(last - now_, [this, id] { deliver_control(id); });
    return id;
  }
  for (auto& [other_id, other] : posts_) {
    if (other.is_matched || other.is_send == added.is_send || other.from != added.from ||
        other.to != added.to || other.tag != added.tag) {
      continue;
    }
    other.is_matched = added.is_matched = true;
    const auto ids = added.is_send ? std::pair(id, other_id) : std::pair(other_id, id);
    after(latency(), [this, ids] { move_chunk(ids.first, ids.second); });
    break;
  }
  return id;
}

void SimulatedNetwork::deliver_control(OperationId id) {
  if (!posts_.contains(id)) return;
  const Post& send = posts_.at(id);
  std::vector<std::byte> message;
  for (const ConstBuffer& piece : send.pieces)
    message.insert(message.end(), piece.bytes().begin(), piece.bytes().end());
  machine(send.to).handle_message(send.from, message);
  after(latency(), [this, id] { complete(id, ErrorCode::ok); });
}

void SimulatedNetwork::move_chunk(OperationId send_id, OperationId receive_id) {
  if (!posts_.contains(send_id)) return;
  if (!posts_.contains(receive_id)) return complete(send_id, ErrorCode::rejected);
  const std::span source = posts_.at(send_id).pieces.front().bytes();
  const std::span target = posts_.at(receive_id).buffer.bytes();
  const ErrorCode code = source.size() <= target.size() ? ErrorCode::ok : ErrorCode::too_large;
  if (code == ErrorCode::ok && !source.empty()) {
    std::copy_n(source.data(), source.size(), target.data());
    if (should_damage && should_damage(source))
      target[random_.below(source.size())] ^= std::byte{1};
  }
  complete(receive_id, code, source.size());
  after(latency(), [this, send_id, code] { complete(send_id, code); });
}

void SimulatedNetwork::complete(OperationId id, ErrorCode code, std::uint64_t size) {
  auto post = posts_.extract(id);
  if (!post) return;
  const sim::Duration delay = code == ErrorCode::peer_lost ? failure_delay : sim::Duration{};
  after(delay, [done = std::move(post.mapped().done), code, size]() mutable {
    done({.error = {code}, .size = size});
  });
}

}  // namespace landfall::test
