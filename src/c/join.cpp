#include <fmt/format.h>

#include <string>
#include <vector>

#include "bootstrap/check_options.hpp"
#include "bootstrap/environment.hpp"
#include "c/boundary.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

static_assert(landfall_log_error - landfall_log_debug == static_cast<int>(LogLevel::error));

/// C programs gather equal sizes most easily, so the sizes go first and the bytes follow padded.
Exchange to_exchange(landfall_exchange exchange, void* context, Rank size) {
  return [=](std::string mine) {
    const auto gather = [&](const void* own, void* all, std::size_t each_bytes) {
      const int status = exchange(context, own, all, each_bytes);
      if (status == 0) return;
      throw Exception(ErrorCode::join_failed,
                      fmt::format("the exchange function returned {}", status));
    };
    const std::uint64_t own_bytes = mine.size();
    std::vector<std::uint64_t> sizes(size);
    gather(&own_bytes, sizes.data(), sizeof(own_bytes));

    mine.resize(std::ranges::max(sizes));
    std::string padded(mine.size() * size, '\0');
    gather(mine.data(), padded.data(), mine.size());

    std::vector<std::string> all;
    all.reserve(size);
    for (Rank rank = 0; rank < size; ++rank)
      all.push_back(padded.substr(rank * mine.size(), sizes[rank]));
    return all;
  };
}

LogSink to_log_sink(landfall_log_sink sink, void* context) {
  return [=](LogLevel level, std::string_view line) {
    sink(context, static_cast<landfall_log_level>(landfall_log_debug + static_cast<int>(level)),
         std::string(line).c_str());
  };
}

Options to_options(const landfall_options& given, bootstrap::Place place) {
  Options options;
  if (given.size != 0) {
    options.rank = given.rank;
    options.size = given.size;
    place = bootstrap::Place::given;
  }
  override_if_set(options.job_dir, given.job_dir);
  override_if_set(options.hosts_file, given.hosts_file);
  override_if_set(options.host_list, given.host_list);
  override_if_set(options.secret_file, given.secret_file);
  if (!given.ignore_environment) options = bootstrap::read_environment(options, place);
  override_if_set(options.job_id, given.job_id);
  override_if_set(options.stage, given.stage);
  override_if_set(options.program, given.program);
  override_if_set(options.metrics, given.metrics);
  override_if_set(options.trace, given.trace);
  override_if_set(options.keeper, given.keeper);
  override_if_set(options.spare, given.spare);
  override_if_set(options.restarted, given.restarted);
  override_if_set(options.interface, given.interface_name);
  override_if_set(options.first_port, given.first_port);
  override_if_set(options.last_port, given.last_port);
  override_if_set(options.join_timeout, given.join_timeout_ms);
  override_if_set(options.peer_timeout, given.peer_timeout_ms);
  override_if_set(options.warn_after, given.warn_after_ms);
  override_if_set(options.early_budget_bytes, given.early_budget_bytes);
  override_if_set(options.copy_budget_bytes, given.copy_budget_bytes);
  override_if_set(options.eager_bytes, given.eager_bytes);
  override_if_set(options.max_sockets, given.max_sockets);
  override_if_set(options.progress_threads, given.progress_threads);
  override_if_set(options.reserved_cores, given.reserved_cores);
  if (const auto cores = to_span(given.progress_cores, given.progress_core_count); !cores.empty()) {
    options.progress_cores.assign(cores.begin(), cores.end());
  }
  if (given.log_level > landfall_log_error) refuse("log_level is not a landfall_log_level");
  if (given.log_level != 0) {
    options.log_level = static_cast<LogLevel>(given.log_level - landfall_log_debug);
  }
  if (given.log_sink != nullptr) options.log_sink = to_log_sink(given.log_sink, given.log_context);
  if (given.exchange != nullptr) {
    options.exchange = to_exchange(given.exchange, given.exchange_context, options.size);
  }
  return options;
}

}  // namespace

landfall_code landfall_worker_cores(const landfall_options* options, unsigned* cores,
                                    size_t capacity, size_t* count) {
  return guarded([&] {
    required(count, "the count");
    if (capacity > 0) required(cores, "the list");
    const Options settings = to_options(read_versioned(options), bootstrap::Place::optional);
    bootstrap::check_options(settings);
    const std::vector<unsigned> all = settings.worker_cores();
    std::copy_n(all.begin(), std::min(all.size(), capacity), cores);
    *count = all.size();
  });
}

landfall_code landfall_join(const landfall_options* options, landfall_queue* queue,
                            landfall_node** node) {
  return create<Node>(node, [&] {
    const Options settings = to_options(read_versioned(options), bootstrap::Place::required);
    return new Node(Node::join(settings, unwrap(queue)));
  });
}

void landfall_node_free(landfall_node* node) { delete reinterpret_cast<Node*>(node); }
