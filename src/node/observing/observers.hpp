#pragma once

#include <optional>

#include "node/observing/http_server.hpp"
#include "node/observing/sampler.hpp"
#include "node/observing/tracer.hpp"
#include "node/views/agent.hpp"

namespace landfall::detail {

/// Empty unless `Options::metrics` is set. Call it before joining, so that a wrong address does not
/// cost a job that has started.
os::Descriptor listen_for_scrapes(const Options& options);

/// Serves those who watch a node from outside: `landfall top`, `landfall trace` and Prometheus.
/// None of them needs a worker.
class Observers {
 public:
  Observers(net::ControlLoop& loop, const ViewAgent& views)
      : loop_(loop), views_(views), sampler_(loop) {}

  /// Call it before the loop runs.
  void start(const Options& options, const os::Descriptor& metrics_listener);
  /// Call it once the loop has ended.
  void stop();

 private:
  std::string answer(protocol::Engine& engine, wire::Question question);
  std::optional<std::string> page(std::string_view path);

  net::ControlLoop& loop_;
  const ViewAgent& views_;
  Sampler sampler_;
  Tracer tracer_;
  std::optional<HttpServer> server_;
};

}  // namespace landfall::detail
