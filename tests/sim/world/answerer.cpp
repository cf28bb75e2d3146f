#include "tests/sim/world/answerer.hpp"

#include "protocol/base/connection.hpp"
#include "wire/checksum.hpp"

namespace landfall::sim {
namespace {

void append(std::vector<std::byte>& bytes, std::span<const std::byte> more) {
  bytes.insert(bytes.end(), more.begin(), more.end());
}

}  // namespace

Answerer::Answerer(Network& network, Station& station, const wire::Secret& secret,
                   wire::Answerer answerer)
    : world_(network.world),
      station_(station),
      answerer_(std::move(answerer)),
      secret_(secret),
      loop_(world_, [this](const Loop::Events&) { take_turn(); }) {
  station_.on_call = [this] { loop_.wake(); };
}

void Answerer::stop() {
  loop_.set_paused(true);
  calls_.clear();
}

void Answerer::take_turn() {
  while (auto socket = Network::accept(station_, loops_).socket) {
    Call& call = calls_.emplace_back(Call{std::move(socket)});
    call.nonce = std::bit_cast<wire::Nonce>(std::array{world_.random.next(), world_.random.next()});
    const wire::Challenge challenge = wire::make_challenge(call.nonce);
    append(call.output, wire::bytes_of(challenge));
  }
  calls_.remove_if([this](Call& call) { return serve(call); });
}

bool Answerer::serve(Call& call) {
  std::array<std::byte, 256> space;
  const iovec into{space.data(), space.size()};
  const protocol::Moved read = call.socket->read({&into, 1});
  if (read.error != 0) return true;
  append(call.input, std::span(space).first(read.bytes));
  if (!call.is_answered && call.input.size() > sizeof(wire::Greeting) && !answer(call)) return true;
  reply(call);

  const iovec from = protocol::iovec_of(call.output);
  const std::size_t written = call.socket->write({&from, 1}).bytes;
  call.output.erase(call.output.begin(), call.output.begin() + std::ptrdiff_t(written));
  call.socket->watch(protocol::control_loop, 1, !call.output.empty());
  return call.is_answered && call.output.empty() && !call.position;
}

/// Returns false if the greeting is not a member's.
bool Answerer::answer(Call& call) const {
  const auto greeting =
      wire::load<wire::Greeting>(std::span(call.input).subspan(1));  // After the knock.
  if (!wire::is_signed(greeting, secret_, call.nonce)) return false;
  auto [answer, text] = answerer_(greeting);
  const auto report = std::as_bytes(std::span(text));
  answer.is_answer = 1;
  answer.report_bytes = static_cast<std::uint32_t>(report.size());
  answer.report_checksum = wire::checksum(report);
  wire::sign(answer, secret_, greeting.nonce);
  append(call.output, wire::bytes_of(answer));
  append(call.output, report);
  call.is_answered = true;
  call.input.clear();
  if (reply_on_bulk && greeting.purpose == wire::Purpose::bulk)
    call.position = wire::first_position(answer.nonce);
  return true;
}

void Answerer::reply(Call& call) const {
  while (call.position && call.input.size() >= sizeof(wire::Frame)) {
    std::vector<std::byte> frame = reply_on_bulk(wire::load<wire::Frame>(call.input));
    call.input.erase(call.input.begin(), call.input.begin() + sizeof(wire::Frame));
    if (frame.empty()) continue;
    auto header = wire::load<wire::Frame>(frame);
    wire::seal(header, (*call.position)++);
    append(call.output, wire::bytes_of(header));
    append(call.output, std::span(frame).subspan(sizeof header));
  }
}

}  // namespace landfall::sim
