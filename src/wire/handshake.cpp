#include "wire/handshake.hpp"

#include <algorithm>
#include <utility>

#include "wire/checksum.hpp"

namespace landfall::wire {
namespace {

constexpr std::uint32_t largest_report_bytes = 32 << 20;

std::span<const std::byte> bytes_in(const std::string& text) {
  return std::as_bytes(std::span(text));
}

}  // namespace

Handshake::Handshake(const Secret& secret, const Nonce& nonce, Letter letter)
    : secret_(secret), nonce_(nonce), stage_(Stage::challenge), mine_(std::move(letter)) {
  output_.push_back(knock_for(mine_.greeting.purpose));
}

Handshake::Handshake(const Secret& secret, const Nonce& nonce, Answerer answerer, bool has_knocked)
    : secret_(secret),
      nonce_(nonce),
      answerer_(std::move(answerer)),
      stage_(has_knocked ? Stage::greeting : Stage::knock) {
  send(bytes_of(make_challenge(nonce)));
}

std::span<const std::byte> Handshake::output() const {
  return std::span(output_).subspan(written_bytes_);
}

std::span<std::byte> Handshake::input() {
  switch (stage_) {
    case Stage::knock:
      return {&knock_, 1 - read_bytes_};
    case Stage::challenge:
      return writable_bytes_of(challenge_).subspan(read_bytes_);
    case Stage::greeting:
      return writable_bytes_of(received_.greeting).subspan(read_bytes_);
    case Stage::report:
      return std::as_writable_bytes(std::span(received_.report)).subspan(read_bytes_);
    default:
      return {};
  }
}

void Handshake::read(std::size_t bytes) {
  read_bytes_ += bytes;
  if (has_read_busy_signal()) stage_ = Stage::busy;
  while (stage_ < Stage::done && input().empty()) {
    read_bytes_ = 0;
    if (stage_ == Stage::knock) {
      handle_knock();
    } else if (stage_ == Stage::challenge) {
      handle_challenge();
    } else if (stage_ == Stage::greeting) {
      handle_greeting();
    } else {
      handle_report();
    }
  }
}

bool Handshake::has_read_busy_signal() const {
  if (answerer_ || stage_ > Stage::greeting || read_bytes_ < sizeof(Challenge)) return false;
  const auto read =
      stage_ == Stage::challenge ? bytes_of(challenge_) : bytes_of(received_.greeting);
  return std::ranges::equal(read.first(sizeof(Challenge)), bytes_of(busy_signal()));
}

void Handshake::handle_knock() {
  if (!is_knock(knock_)) return fail("it is not Landfall, or not this version");
  stage_ = Stage::greeting;
}

void Handshake::handle_challenge() {
  if (auto fault = fault_in(challenge_); !fault.empty()) return fail(std::move(fault));
  send_greeting(challenge_.nonce);
  stage_ = Stage::greeting;
}

void Handshake::handle_greeting() {
  const Greeting& theirs = received_.greeting;
  const bool is_dialler = !answerer_;
  if (!is_signed(theirs, secret_, nonce_) || (theirs.is_answer != 0) != is_dialler) {
    return fail("it does not have this job's secret");
  }
  // Observers are answered in any stage. A joining process gets an empty answer, by which it knows
  // that it must wait, and not that its secret is wrong.
  // A log serves all stages of a launch, and a fence names its job by the run.
  const bool is_other_stage = theirs.stage != secret_.stage && theirs.purpose < Purpose::log &&
                              theirs.purpose != Purpose::fence;
  if (is_other_stage && (is_dialler || theirs.purpose != Purpose::join))
    return fail(in_another_stage);
  if (secret_.run != Run{} && theirs.sender.run != Run{} && theirs.sender.run != secret_.run) {
    return fail("it belongs to another run of this job");
  }
  if (theirs.report_bytes > largest_report_bytes) return fail("its report is too long");
  if (!is_dialler) {
    mine_ = is_other_stage ? Letter{{.purpose = Purpose::join, .verdict = Verdict::wrong_peer}}
                           : answerer_(theirs);
    send_greeting(theirs.nonce);
    send(bytes_in(mine_.report));
  }
  const bool report_follows = is_dialler || mine_.greeting.verdict == Verdict::accepted;
  if (report_follows) received_.report.resize(theirs.report_bytes);
  stage_ = report_follows ? Stage::report : Stage::done;
}

void Handshake::handle_report() {
  if (checksum(bytes_in(received_.report)) != received_.greeting.report_checksum) {
    return fail("its report was damaged on the way");
  }
  if (!answerer_ && received_.greeting.verdict == Verdict::accepted) {
    send(bytes_in(mine_.report));
  }
  stage_ = Stage::done;
}

void Handshake::send_greeting(const Nonce& their_nonce) {
  Greeting& greeting = mine_.greeting;
  greeting.is_answer = answerer_ ? 1 : 0;
  greeting.nonce = nonce_;
  greeting.report_bytes = static_cast<std::uint32_t>(mine_.report.size());
  greeting.report_checksum = checksum(bytes_in(mine_.report));
  sign(greeting, secret_, their_nonce);
  send(bytes_of(greeting));
}

void Handshake::send(std::span<const std::byte> bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

void Handshake::fail(std::string problem) {
  stage_ = Stage::failed;
  problem_ = std::move(problem);
}

}  // namespace landfall::wire
