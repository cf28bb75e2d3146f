#include "bootstrap/directory/directory.hpp"

#include <thread>

#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {

wire::Secret Directory::secret() const { return with_name(key(), identity(), stage_name_); }

Listing Directory::await_listing(Rank rank, Clock::time_point deadline) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    if (Listing listing = look_up(rank); !listing.is_pending || Clock::now() >= deadline)
      return listing;
  }
}

std::unique_ptr<Directory> open_directory(const Options& options, Role role) {
  if (options.exchange && role == Role::member) return open_exchange(options);
  if (!options.hosts_file.empty()) return open_host_directory(options, role);
  if (!options.job_dir.empty()) return open_job_folder(options, role);
  if (!options.host_list.empty()) return open_host_directory(options, role);
  if (role == Role::observer) {
    refuse("no job is named: give its folder, or set LANDFALL_HOSTS and LANDFALL_SECRET_FILE");
  }
  if (options.size > 1) {
    refuse(
        "the {} ranks have no way to find each other: set LANDFALL_JOB_DIR to a new shared folder, "
        "or set LANDFALL_HOSTS and LANDFALL_SECRET_FILE, or start them with `landfall run`",
        options.size);
  }
  Options alone = options;
  alone.exchange = [](const std::string& mine) { return std::vector{mine}; };
  return open_exchange(alone);
}

std::string format_endpoints(const Endpoints& endpoints) {
  std::string text;
  for (const wire::Endpoint& endpoint : endpoints) text += to_string(endpoint) + '\n';
  return text;
}

Listing parse_endpoints(std::string_view text) {
  Listing listing;
  for (const std::string_view line : split(trim(text), '\n')) {
    const auto endpoint = parse_endpoint(line);
    if (!endpoint) return {.problem = fmt::format("it is listed at {}", quote(line))};
    listing.endpoints.push_back(*endpoint);
  }
  return listing;
}

}  // namespace landfall::bootstrap
