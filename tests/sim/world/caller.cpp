#include "tests/sim/world/caller.hpp"

#include "protocol/base/connection.hpp"
#include "wire/checksum.hpp"

namespace landfall::sim {

Caller::Caller(Network& network, Station& from, const wire::Endpoint& to, wire::Letter letter,
               const wire::Secret& secret, Function<void(const wire::Greeting&)> on_answer)
    : loop_(network.world, [this](const Loop::Events&) { take_turn(); }),
      socket_(network.dial(from, loops_, to).socket),
      secret_(secret),
      on_answer_(std::move(on_answer)) {
  knock(std::move(letter));
}

void Caller::knock(wire::Letter letter) {
  greeting_ = letter.greeting;
  report_ = std::move(letter.report);
  position_ = wire::first_position(greeting_.nonce);
  input_.clear();
  greeted_ = answered_ = false;
  greeting_.report_bytes = static_cast<std::uint32_t>(report_.size());
  greeting_.report_checksum = wire::checksum(std::as_bytes(std::span(report_)));
  send(std::array{wire::knock_for(greeting_.purpose)});
}

void Caller::send_frame(std::span<const std::byte> frame) {
  wire::Frame header = wire::load<wire::Frame>(frame);
  wire::seal(header, position_++);
  send(wire::bytes_of(header));
  send(frame.subspan(sizeof header));
}

void Caller::send(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
  loop_.wake();
}

void Caller::take_turn() {
  if (!socket_) return;
  std::array<std::byte, 1024> space;
  const iovec into{space.data(), space.size()};
  const protocol::Moved read = socket_->read({&into, 1});
  error_ = read.error;
  if (error_ != 0) return hang_up();
  if (!answered_) take(std::span(space).first(read.bytes));
  if (!socket_) return;

  const iovec from = protocol::iovec_of(output_);
  output_.erase(output_.begin(),
                output_.begin() + std::ptrdiff_t(socket_->write({&from, 1}).bytes));
  socket_->watch(protocol::control_loop, 1, !output_.empty());
}

void Caller::take(std::span<const std::byte> bytes) {
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  if (input_.size() < sizeof(wire::Challenge)) return;
  if (wire::load<wire::Challenge>(input_).nonce == wire::busy_signal().nonce) return hang_up();
  if (!std::exchange(greeted_, true)) {
    wire::sign(greeting_, secret_, wire::load<wire::Challenge>(input_).nonce);
    send(wire::bytes_of(greeting_));
  }
  if (input_.size() < sizeof(wire::Challenge) + sizeof(wire::Greeting)) return;
  const auto rest = std::span(input_).subspan(sizeof(wire::Challenge));
  const auto answer = wire::load<wire::Greeting>(rest);
  const auto report = rest.subspan(sizeof answer);
  const bool is_signed = wire::is_signed(answer, secret_, greeting_.nonce);
  if (is_signed && report.size() < answer.report_bytes) return;
  answered_ = true;
  if (!is_signed || wire::checksum(report.first(answer.report_bytes)) != answer.report_checksum)
    return;
  if (next_letter_) {
    if (answer.verdict == wire::Verdict::accepted)
      knock(*std::exchange(next_letter_, std::nullopt));
    return;
  }
  answer_ = {answer, {reinterpret_cast<const char*>(report.data()), answer.report_bytes}};
  if (answer.verdict == wire::Verdict::accepted) send(std::as_bytes(std::span(report_)));
  on_answer_(answer);
}

}  // namespace landfall::sim
