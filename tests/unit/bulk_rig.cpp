#include "tests/unit/bulk_rig.hpp"

#include <algorithm>
#include <cerrno>

namespace landfall::protocol::test {

class BulkRig::End final : public Socket {
 public:
  End(BulkRig& rig, Host& host, Pipe& in, Pipe& out) : rig_(rig), host_(host), in_(in), out_(out) {}
  ~End() override {
    End::unwatch();
    // A lone header has left by now.
    if (out_.unsent.size() == sizeof(wire::Frame)) rig_.carry(out_);
    out_.unsent.clear();
    if (!rig_.drops_resets) out_.is_reset = true;
    in_.is_reset = true;
  }

  Moved read(std::span<const iovec> into) override {
    is_busy_ = true;
    if (host_.on_read) host_.on_read();
    is_busy_ = false;
    if (in_.arrived.empty()) return {.error = in_.is_reset ? ECONNRESET : 0};
    Moved moved;
    for (const iovec& part : into) {
      const auto bytes = std::min<std::ptrdiff_t>(part.iov_len, std::ssize(in_.arrived));
      std::copy_n(in_.arrived.begin(), bytes, static_cast<std::byte*>(part.iov_base));
      in_.arrived.erase(in_.arrived.begin(), in_.arrived.begin() + bytes);
      moved.bytes += bytes;
    }
    return moved;
  }

  Moved write(std::span<const iovec> from) override {
    note_call();
    if (host_.write_error != 0) return {.error = host_.write_error};
    if (out_.is_reset) in_.is_reset = true;  // What answers bytes for a socket that has gone.
    if (out_.unsent.empty()) out_.written_at = rig_.now;
    Moved moved;
    for (const iovec& part : from) {
      const auto* const bytes = static_cast<const std::byte*>(part.iov_base);
      out_.unsent.insert(out_.unsent.end(), bytes, bytes + part.iov_len);
      moved.bytes += part.iov_len;
    }
    return moved;
  }

  void watch(LoopIndex /*loop*/, Token token, bool /*writable*/) override {
    host_.sockets[token_ = token] = this;
    host_.peak_sockets = std::max(host_.peak_sockets, host_.sockets.size());
  }
  void unwatch() override { host_.sockets.erase(token_); }
  void shut_down() override { note_call(); }
  void abort() override { note_call(); }
  [[nodiscard]] bool is_connected() const override { return true; }
  [[nodiscard]] Duration round_trip() const override { return 2 * step_time; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const override {
    note_call();
    return out_.acknowledged_bytes;
  }
  void wake_at(std::size_t /*bytes*/) override { note_call(); }
  void limit_wire_bytes(std::size_t /*bytes*/) override { note_call(); }
  void limit_held_bytes(std::size_t /*bytes*/) override { note_call(); }
  void adapt_to_loss() override { note_call(); }

  [[nodiscard]] bool is_readable() const { return !in_.arrived.empty() || in_.is_reset; }

 private:
  void note_call() const { rig_.calls_on_a_busy_socket += is_busy_ ? 1 : 0; }

  BulkRig& rig_;
  Host& host_;
  Pipe& in_;
  Pipe& out_;
  Token token_ = 0;
  bool is_busy_ = false;
};

BulkRig::Host::Host(BulkRig& rig, const Config& config)
    : rig_(rig), rank_(config.rank), bulk(config, *this) {}

void BulkRig::Host::handle_released(Operation& operation) {
  const auto found = rig_.receives_.find(&operation);
  if (found != rig_.receives_.end()) found->second->is_released = true;
}

void BulkRig::Host::handle_stall(Rank /*rank*/, const std::string& why) {
  rig_.verdicts.push_back({rank_, rig_.now, why});
}

void BulkRig::Host::dial_bulk(Rank rank) {
  switch (rig_.dials) {
    case Dials::succeed:
      return bulk.puller().add_stream(rank, rig_.connect(rank_, rank));
    case Dials::are_deferred:
      return bulk.puller().handle_dial_deferred(rank);
    case Dials::hang:
      return;
    case Dials::fail:
      return bulk.puller().handle_dial_fault(rank, {}, {}, "No route to host");
  }
}

/// A process that is stopped, or cannot write, answers no handshake meanwhile.
void BulkRig::Host::redial_bulk(Rank rank, protocol::Duration silence) {
  const Host& callee = rig_.host(rank);
  if (!callee.is_paused && callee.write_error == 0) return dial_bulk(rank);
  tell_engine([=](BulkClient& engine) { engine.redial_bulk(rank, silence); });
}

void BulkRig::Host::take_turn() {
  if (is_paused) return;
  for (auto& notice : std::exchange(notices_, {})) notice(*this);
  if (rig_.now % Config().tick() == Duration::zero()) bulk.handle_tick();
  std::vector<Token> readable;
  for (const auto& [token, socket] : sockets) {
    if (socket->is_readable()) readable.push_back(token);
  }
  for (const Token token : readable) bulk.handle_socket(token, true, false);
  for (LoopIndex loop = 1; loop <= movers; ++loop) bulk.handle_turn(loop);
}

BulkRig::BulkRig(Rank ranks, std::uint32_t max_sockets) {
  for (Rank rank = 0; rank < ranks; ++rank) {
    hosts_.emplace_back(*this,
                        Config{.rank = rank, .sockets = {.data = max_sockets}, .movers = movers});
  }
}

BulkRig::Message& BulkRig::start(Rank from, Rank to, std::size_t bytes, bool withheld) {
  Message& message = messages_.emplace_back();
  message.from = from;
  message.to = to;
  message.received.resize(bytes);
  for (std::size_t i = 0; i < bytes; ++i) message.sent.push_back(std::byte(1 + i % 251));
  message.send.id = messages_.size();
  message.send.size = message.receive.size = bytes;
  message.send.pieces = {message.sent};
  message.receive.pieces = {message.received};
  receives_[&message.receive] = &message;
  if (!withheld) expose(message);
  host(to).bulk.puller().pull(
      {.operation = &message.receive, .message_id = message.send.id, .peer = from});
  return message;
}

void BulkRig::expose(Message& message) {
  host(message.from)
      .bulk.supplier()
      .expose({.operation = &message.send, .message_id = message.send.id, .peer = message.to});
}

std::unique_ptr<Connection> BulkRig::connect(Rank receiver, Rank sender) {
  ++connections;
  Pipe& grants = pipes_.emplace_back();
  Pipe& chunks = pipes_.emplace_back(Pipe{.carries_chunks = true});
  const auto end_at = [this](Rank rank, Pipe& in, Pipe& out) {
    return std::make_unique<Connection>(std::make_unique<End>(*this, host(rank), in, out),
                                        ++last_token_);
  };
  host(sender).bulk.supplier().add_stream(receiver, end_at(sender, grants, chunks));
  return end_at(receiver, chunks, grants);
}

void BulkRig::reset_connections() {
  for (Pipe& pipe : pipes_) pipe.is_reset = true;
}

void BulkRig::carry(Pipe& pipe) {
  if (pipe.unsent.empty() || pipe.is_reset) return;
  if (pipe.carries_chunks ? drops_chunks : drops_grants) return;
  if (pipe.carries_chunks && now < pipe.written_at + chunk_delay) return;
  for (auto left = bytes_per_second / (1s / step_time); left > 0 && !pipe.unsent.empty(); --left) {
    const bool flips = pipe.carries_chunks && bytes_between_flips != 0 &&
                       ++chunk_bytes_carried_ % bytes_between_flips == 0;
    pipe.arrived.push_back(pipe.unsent.front() ^ std::byte(flips ? 1 : 0));
    pipe.unsent.pop_front();
    ++pipe.acknowledged_bytes;
  }
}

bool BulkRig::run_for(Duration limit, const std::function<bool()>& is_done) {
  for (const Duration end = now + limit; now < end;) {
    now += step_time;
    for (Pipe& pipe : pipes_) carry(pipe);
    for (Host& each : hosts_) each.take_turn();
    if (is_done && is_done()) return true;
  }
  return false;
}

}  // namespace landfall::protocol::test
