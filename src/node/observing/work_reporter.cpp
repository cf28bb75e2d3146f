#include "node/observing/work_reporter.hpp"

#include "bootstrap/environment.hpp"
#include "bootstrap/work_file.hpp"
#include "net/progress_thread.hpp"

namespace landfall::detail {

WorkReporter::WorkReporter(const WorkMeter& meter) {
  const std::string path = bootstrap::launchers_variable(bootstrap::WorkFile::variable);
  if (path.empty()) return;
  const auto period = bootstrap::WorkFile::period(bootstrap::slow_after_from_environment()) / 2;
  if (period.count() == 0) return;
  thread_ = net::start_spare_thread([&meter, path, period, end = end_.get_future()] {
    pthread_setname_np(pthread_self(), "lf-work");
    WorkMeter::Reader reader(meter);
    for (wire::Work total; end.wait_for(period) == std::future_status::timeout;) {
      try {
        if (const wire::Work lap = reader.lap(); lap.has_tasks())
          bootstrap::WorkFile::write(path, total = total + lap);
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): one report is missing.
      }
    }
  });
}

WorkReporter::~WorkReporter() {
  end_.set_value();
  if (thread_.joinable()) thread_.join();
}

}  // namespace landfall::detail
