#include "protocol/routes/relay.hpp"

#include <algorithm>

#include "protocol/base/connection.hpp"

namespace landfall::protocol {

void Relay::splice(Pair pair, std::unique_ptr<Socket> caller, std::unique_ptr<Socket> callee) {
  buffer_.resize(buffer_bytes);
  const Token token = std::exchange(next_token_, next_token_ + 2);
  Splice splice{
      {End{std::move(caller), token}, End{std::move(callee), token + 1}}, clock_.awake(), pair};
  watch(splice.ends[0], splice.ends[1]);
  watch(splice.ends[1], splice.ends[0]);
  splices_.emplace(token, std::move(splice));
}

bool Relay::carries(Pair pair) const {
  return std::ranges::any_of(splices_,
                             [&](const auto& entry) { return entry.second.pair == pair; });
}

/// Its users see a broken connection, and dial again if they have more to send.
bool Relay::end_a_turn() {
  const std::optional<Token> token = first_to_give_way();
  return token && splices_.erase(*token) > 0;
}

std::optional<Token> Relay::first_to_give_way() const {
  std::optional<Token> first;
  Time earliest = clock_.awake();
  for (const auto& [token, splice] : splices_) {
    const Duration round_trip =
        splice.ends[0].socket->round_trip() + splice.ends[1].socket->round_trip();
    const Time end = std::min(splice.moved_at + config_.pace() / 2 + 2 * round_trip,
                              splice.began + 3 * config_.pace() + 8 * round_trip);
    if (end >= earliest) continue;
    earliest = end;
    first = token;
  }
  return first;
}

bool Relay::handle_socket(Token token, bool readable) {
  const auto found = splices_.find(token - token % 2);
  if (found == splices_.end()) return false;
  End& end = found->second.ends[token % 2];
  End& other = found->second.ends[1 - token % 2];
  found->second.moved_at = clock_.awake();

  const auto written = static_cast<std::ptrdiff_t>(write(end, end.unwritten));
  end.unwritten.erase(end.unwritten.begin(), end.unwritten.begin() + written);
  if (readable && other.unwritten.empty()) {
    const iovec into = iovec_of(buffer_);
    const Moved moved = end.socket->read({&into, 1});
    if (moved.error != 0) {
      splices_.erase(found);
      return true;
    }
    const auto bytes = std::span(buffer_).first(moved.bytes);
    const auto rest = bytes.subspan(write(other, bytes));
    other.unwritten.assign(rest.begin(), rest.end());
  }
  watch(end, other);
  watch(other, end);
  return true;
}

/// Returns how many bytes are done with. Those for a broken socket are dropped, and its splice ends
/// once its own last bytes have been read and passed on.
std::size_t Relay::write(End& end, std::span<const std::byte> bytes) {
  if (bytes.empty()) return 0;
  const iovec from = iovec_of(bytes);
  const Moved moved = end.socket->write({&from, 1});
  return moved.error != 0 ? bytes.size() : moved.bytes;
}

void Relay::watch(End& end, const End& other) {
  const bool reads = other.unwritten.empty();
  const bool writes = !end.unwritten.empty();
  if (reads == end.awaits_readable && writes == end.awaits_writable) return;
  end.awaits_readable = reads;
  end.awaits_writable = writes;
  if (!reads && !writes) return end.socket->unwatch();
  end.socket->ignore_input(!reads);
  end.socket->watch(health_loop, end.token, writes);
}

void Relay::handle_tick() {
  std::erase_if(splices_, [this](const auto& entry) {
    const Duration silence = clock_.awake() - entry.second.moved_at;
    // Its users close an idle connection much sooner.
    if (silence > 3 * config_.retire_after()) return true;
    const auto& [caller, callee] = entry.second.ends;
    if (callee.unwritten.empty() || callee.socket->is_connected()) return false;
    return silence > config_.connect_timeout() || has_given_up(caller);
  });
}

/// After its knock, a caller says nothing until it is challenged. TCP would go on repeating the
/// call to a host that may be refusing calls for having too many.
bool Relay::has_given_up(const End& caller) {
  std::byte byte{};
  const iovec into{&byte, 1};
  const Moved moved = caller.socket->read({&into, 1});
  return moved.bytes > 0 || moved.error != 0;
}

}  // namespace landfall::protocol
