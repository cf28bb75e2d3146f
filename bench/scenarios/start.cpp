#include <algorithm>

#include "bench/harness/payload.hpp"
#include "bench/scenarios/scenario.hpp"
#include "replay/run/usage.hpp"

namespace landfall::bench {
namespace {

/// Every sender calls rank 0 at the same moment. Returns how long that took, on rank 0.
double call_one_rank(Session& session) {
  const Rank senders = session.parameters().senders;
  const bool called = session.rank() == 0;
  auto& buffers = session.keep<Buffers>(called ? senders : 1, record_bytes);
  auto& pending = session.keep<Countdown>(buffers.size());
  buffers.fill(session.rank());
  for (Rank source = 1; called && source <= senders; ++source) {
    session.messenger().receive(source, tags::record, buffers[source - 1], 0,
                                [&buffers, &pending, source](const Completion& received) {
                                  if (!succeeded(received)) return;
                                  verify(buffers[source - 1], source);
                                  pending.arrive();
                                });
  }
  const std::int64_t start_ns = session.start_together();
  if (!called) {
    session.messenger().send(0, tags::record, buffers[0], 0, [&pending](const Completion& sent) {
      if (succeeded(sent)) pending.arrive();
    });
  }
  pending.wait();
  return to_seconds(session.now_ns() - start_ns);
}

/// A false loss fails the run, as the error of a receive.
Figures measure(Session& session) {
  auto& untouched = session.keep<std::array<std::byte, 8>>();
  for (Rank source = 0; source < session.messenger().size(); ++source) {
    if (source == session.rank()) continue;
    session.messenger().receive(source, tags::unmatched, untouched, 0,
                                [](const Completion& received) { succeeded(received); });
  }
  session.team().barrier();

  struct Footprint {
    std::uint32_t sockets;
    double resident_mib;
  };
  const Footprint most =
      session.team().reduce(Footprint{replay::open_sockets(), resident_mib()},
                            [](Footprint& into, const Footprint& other) {
                              into = {std::max(into.sockets, other.sockets),
                                      std::max(into.resident_mib, other.resident_mib)};
                            });
  Figures figures{{"max_sockets", most.sockets}, {"max_resident_mib", most.resident_mib}};
  if (session.parameters().depth > 0) figures["call_seconds"] = call_one_rank(session);
  return figures;
}

}  // namespace

Scenario start_scenario() {
  return {
      .name = "start",
      .description = "From launch to exit of a job that joins, posts receives and passes a barrier",
      .metric = "job_seconds",
      .options = "--senders 999",
      .cases = {{"1000", ""}, {"1000-call-one", "--depth 1"}, {"128", "--senders 127"}},
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
