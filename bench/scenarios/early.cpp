#include <algorithm>
#include <thread>

#include "bench/harness/payload.hpp"
#include "bench/harness/records.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;

/// Each sender's `depth` messages. Both ends reuse a few buffers: the sender's never change, and
/// the receiver posts each of its own again once it is verified.
class EarlyMessages {
 public:
  explicit EarlyMessages(Session& session)
      : session_(session),
        p_(session.parameters()),
        count_(std::size_t{p_.depth} * (session.rank() == 0 ? p_.senders : 1)),
        buffers_(std::clamp<std::size_t>((32 << 20) / p_.bytes, 4, 1024), p_.bytes),
        pending_(count_) {
    buffers_.fill(session.rank());
  }

  void send_all() {
    for (std::size_t i = 0; i < count_; ++i) {
      session_.messenger().send(0, tag_of(i), buffers_[i % buffers_.size()], 0,
                                [this](const Completion& sent) {
                                  if (succeeded(sent)) pending_.arrive();
                                });
    }
  }

  void receive_all() {
    for (std::size_t turn = 0; turn < buffers_.size(); ++turn) receive(turn);
  }

  void wait() const { pending_.wait(); }

 private:
  [[nodiscard]] Tag tag_of(std::size_t i) const { return tags::flow + (p_.one_tag() ? 0 : i); }

  void receive(std::size_t turn) {
    if (turn >= count_) return;
    const std::size_t nth = p_.reverse ? count_ - 1 - turn : turn;
    const Rank source = 1 + nth % p_.senders;
    const std::size_t i = nth / p_.senders;
    session_.messenger().receive(source, tag_of(i), buffers_[turn % buffers_.size()], 0,
                                 [this, turn, source, i](const Completion& received) {
                                   if (!succeeded(received)) return;
                                   const Stamp stamp =
                                       verify(buffers_[turn % buffers_.size()], source);
                                   if (!p_.one_tag() && stamp.slot != i % buffers_.size()) {
                                     give_up("a message arrived under the wrong tag");
                                   }
                                   receive(turn + buffers_.size());
                                   pending_.arrive();
                                 });
  }

  Session& session_;
  const Parameters& p_;
  std::size_t count_;
  Buffers buffers_;
  Countdown pending_;
};

/// Returns once this process's memory has nearly stopped growing.
void wait_for_arrivals(double at_least_seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(at_least_seconds));
  for (double before_mib = 0; resident_mib() > before_mib + 0.5;) {
    before_mib = resident_mib();
    std::this_thread::sleep_for(250ms);
  }
}

Figures measure(Session& session) {
  auto& messages = session.keep<EarlyMessages>(session);
  // With nothing pending, a polling loop would not call its library, and so not read the network.
  if (session.rank() == 0) post_unmatched_receives(session, 1, 1);
  session.team().barrier();
  reset_peak_resident();
  const double before_mib = resident_mib();
  session.start_together();
  if (session.rank() != 0) {
    messages.send_all();
    messages.wait();
    return {};
  }

  wait_for_arrivals(session.parameters().seconds);
  const double waiting_mib = resident_mib() - before_mib;
  const std::int64_t posted_ns = session.now_ns();
  messages.receive_all();
  messages.wait();
  return {{"peak_growth_mib", std::max(waiting_mib, peak_resident_mib() - before_mib)},
          {"growth_while_waiting_mib", waiting_mib},
          {"receiving_seconds", to_seconds(session.now_ns() - posted_ns)}};
}

}  // namespace

Scenario early_scenario() {
  return {
      .name = "early",
      .description = "The receiver's growth when messages come before their receives",
      .metric = "peak_growth_mib",
      .options = "--cores 8 --workers 2 --seconds 0.75 --depth 50000",
      .cases = {{"32k", "--bytes 32k"},
                {"32k-reverse", "--bytes 32k --reverse yes"},
                {"1m", "--bytes 1m"},
                {"1m-reverse", "--bytes 1m --reverse yes"},
                {"tiny", "--bytes 64 --depth 2000000"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
