#include "node/observing/observers.hpp"

#include <future>

#include "bootstrap/check_options.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "landfall/report.hpp"

namespace landfall::detail {

using protocol::Engine;
using wire::Question;

os::Descriptor listen_for_scrapes(const Options& options) {
  if (options.metrics.empty()) return {};
  const wire::Endpoint first = bootstrap::metrics_endpoint(options);
  try {
    return bootstrap::listen_in_range(first.address, first.port, 65'535, 0);
  } catch (const Exception& error) {
    throw Exception(error.code(), std::string("metrics (LANDFALL_METRICS): ") + error.what());
  }
}

void Observers::start(const Options& options, const os::Descriptor& metrics_listener) {
  loop_.answer_observers_with(
      [this](Engine& engine, Question question) { return answer(engine, question); });
  if (metrics_listener) server_.emplace(metrics_listener, [this](auto path) { return page(path); });
  if (options.size > 1) reporter_.emplace(work_);
  if (options.trace) {
    loop_.post([this](Engine& engine) {
      tracer_.record_until(Clock::time_point::max(), engine.ledger());
    });
  }
}

void Observers::stop() {
  server_.reset();
  reporter_.reset();
  sampler_.stop();
}

void Observers::trace_task(std::string_view label, std::chrono::nanoseconds spent) noexcept try {
  if (!tracer_.may_be_recording()) return;
  loop_.post(
      [this, task = Tracer::describe_task(label, spent)](Engine&) { tracer_.add_task(task); });
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the trace lacks one slice.
}

std::string Observers::answer(Engine& engine, Question question) {
  if (question == Question::activity) return sampler_.report(engine);
  if (question == Question::trace) return tracer_.report();
  if (question == Question::start_trace)
    tracer_.record_until(Clock::now() + wire::observation_span, engine.ledger());
  return {};
}

std::optional<std::string> Observers::page(std::string_view path) {
  if (path != "/metrics" && path != "/metrics/peers") return std::nullopt;
  const auto promise = std::make_shared<std::promise<Snapshot>>();
  std::future<Snapshot> snapshot = promise->get_future();
  loop_.post([promise](Engine& engine) { promise->set_value(engine.snapshot()); });
  // The loop never runs if its thread could not be started.
  if (snapshot.wait_for(std::chrono::seconds(10)) != std::future_status::ready) return std::nullopt;
  Snapshot taken = snapshot.get();
  // The engine knows nothing of this wait, which can hold up a job as any other does.
  if (views_.awaits_view()) ++taken.pending_operations;
  return path == "/metrics" ? to_prometheus_totals(taken) : to_prometheus(taken);
}

}  // namespace landfall::detail
