#pragma once

#include <optional>

#include "node/observing/http_server.hpp"
#include "node/observing/sampler.hpp"
#include "node/observing/tracer.hpp"
#include "node/observing/work_reporter.hpp"
#include "node/views/agent.hpp"

namespace landfall::detail {

/// Empty unless `Options::metrics` is set. Call it before joining, so that a wrong address does not
/// cost a job that has started.
os::Descriptor listen_for_scrapes(const Options& options);

/// Serves those who watch a node from outside: `landfall top`, `landfall trace`, Prometheus and
/// its agent. None of them needs a worker.
class Observers {
 public:
  Observers(net::ControlLoop& loop, const ViewAgent& views, const WorkMeter& work)
      : loop_(loop), views_(views), work_(work), sampler_(loop, work) {}

  /// Call it before the loop runs.
  void start(const Options& options, const os::Descriptor& metrics_listener);
  /// Call it once the loop has ended.
  void stop();
  /// For any thread. The task has just ended.
  void trace_task(std::string_view label, std::chrono::nanoseconds spent) noexcept;

 private:
  std::string answer(protocol::Engine& engine, wire::Question question);
  std::optional<std::string> page(std::string_view path);

  net::ControlLoop& loop_;
  const ViewAgent& views_;
  const WorkMeter& work_;
  Sampler sampler_;
  Tracer tracer_;
  std::optional<HttpServer> server_;
  std::optional<WorkReporter> reporter_;
};

}  // namespace landfall::detail
