#include "membership/handshake.hpp"

#include <utility>

#include "wire/checksum.hpp"

namespace landfall::membership {
namespace {

constexpr std::uint32_t largest_report_bytes = 32 << 20;

std::span<const std::byte> bytes_in(const std::string& text) {
  return std::as_bytes(std::span(text));
}

}  // namespace

Handshake::Handshake(const wire::Secret& secret, const wire::Nonce& nonce, Letter letter)
    : secret_(secret), nonce_(nonce), stage_(Stage::challenge), mine_(std::move(letter)) {}

Handshake::Handshake(const wire::Secret& secret, const wire::Nonce& nonce, Answerer answerer)
    : secret_(secret), nonce_(nonce), answerer_(std::move(answerer)), stage_(Stage::greeting) {
  send(wire::bytes_of(wire::make_challenge(nonce)));
}

std::span<const std::byte> Handshake::output() const {
  return std::span(output_).subspan(written_bytes_);
}

std::span<std::byte> Handshake::input() {
  switch (stage_) {
    case Stage::challenge:
      return wire::writable_bytes_of(challenge_).subspan(read_bytes_);
    case Stage::greeting:
      return wire::writable_bytes_of(received_.greeting).subspan(read_bytes_);
    case Stage::report:
      return std::as_writable_bytes(std::span(received_.report)).subspan(read_bytes_);
    default:
      return {};
  }
}

void Handshake::read(std::size_t bytes) {
  read_bytes_ += bytes;
  while (stage_ < Stage::done && input().empty()) {
    read_bytes_ = 0;
    if (stage_ == Stage::challenge) {
      handle_challenge();
    } else if (stage_ == Stage::greeting) {
      handle_greeting();
    } else {
      handle_report();
    }
  }
}

void Handshake::handle_challenge() {
  if (auto fault = wire::fault_in(challenge_); !fault.empty()) return fail(std::move(fault));
  send_greeting(challenge_.nonce);
  stage_ = Stage::greeting;
}

void Handshake::handle_greeting() {
  const wire::Greeting& theirs = received_.greeting;
  const bool is_dialler = !answerer_;
  if (!wire::is_signed(theirs, secret_, nonce_) || (theirs.is_answer != 0) != is_dialler) {
    return fail("it does not have this job's secret");
  }
  if (theirs.report_bytes > largest_report_bytes) return fail("its report is too long");
  if (!is_dialler) {
    mine_ = answerer_(theirs);
    send_greeting(theirs.nonce);
    send(bytes_in(mine_.report));
  }
  const bool report_follows = is_dialler || mine_.greeting.verdict == wire::Verdict::accepted;
  if (report_follows) received_.report.resize(theirs.report_bytes);
  stage_ = report_follows ? Stage::report : Stage::done;
}

void Handshake::handle_report() {
  if (wire::checksum(bytes_in(received_.report)) != received_.greeting.report_checksum) {
    return fail("its report was damaged on the way");
  }
  if (!answerer_ && received_.greeting.verdict == wire::Verdict::accepted) {
    send(bytes_in(mine_.report));
  }
  stage_ = Stage::done;
}

void Handshake::send_greeting(const wire::Nonce& their_nonce) {
  wire::Greeting& greeting = mine_.greeting;
  greeting.is_answer = answerer_ ? 1 : 0;
  greeting.nonce = nonce_;
  greeting.report_bytes = static_cast<std::uint32_t>(mine_.report.size());
  greeting.report_checksum = wire::checksum(bytes_in(mine_.report));
  wire::sign(greeting, secret_, their_nonce);
  send(wire::bytes_of(greeting));
}

void Handshake::send(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

void Handshake::fail(std::string problem) {
  stage_ = Stage::failed;
  problem_ = std::move(problem);
}

}  // namespace landfall::membership
