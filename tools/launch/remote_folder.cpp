#include "launch/remote_folder.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>

#include "bootstrap/background.hpp"
#include "launch/job_id.hpp"

namespace landfall::launch {
namespace {

// The last has the size, the keeper and the id, one to a line.
constexpr const char* hosts_name = "hosts";
constexpr const char* ports_name = "ports";
constexpr const char* secret_name = "secret";
constexpr const char* launch_name = "remote-launch";

}  // namespace

RemoteFolder::RemoteFolder(const std::string& path, std::vector<HostSlot> slots,
                           const std::string& secret)
    : folder_(path), listed_(std::move(slots)) {
  folder_.claim();
  folder_.write(hosts_name, as_hosts_file(listed_));
  folder_.write(ports_name, variable("LANDFALL_PORTS"));
  folder_.write(secret_name, secret);
}

std::string RemoteFolder::secret_file() const { return folder_.path() + '/' + secret_name; }

void RemoteFolder::name_job(const std::string& keeper, const std::string& id) const {
  folder_.write(launch_name, fmt::format("{}\n{}\n{}", listed_.size(), keeper, id));
}

void RemoteFolder::follow(const membership::Roster& roster, std::span<const HostSlot> slots) try {
  if (roster.size() != listed_.size()) return;
  for (const wire::Member& member : roster) {
    const HostSlot place{slots[member.rank].host, member.endpoint.port};
    if (member.is_vacancy() || listed_[member.rank] == place) continue;
    // A replacement may have the port of a rank that has gone, and no list may have one twice.
    if (member.generation > 0) std::ranges::replace(listed_, place, HostSlot{place.host});
    listed_[member.rank] = place;
  }
  // The folder's server may hang.
  last_write_ = bootstrap::in_background("list the ranks", {},
                                         [folder = folder_, text = as_hosts_file(listed_),
                                          earlier = std::move(last_write_)]() mutable {
                                           if (earlier.valid()) std::exchange(earlier, {}).wait();
                                           folder.write(hosts_name, text);
                                         });
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the job does not need the list.
}

void find_remote_job(Options& job) {
  const std::filesystem::path path = job.job_dir;
  const bootstrap::PrivateFolder folder(path);
  const auto text = folder.read(launch_name);
  if (!text) return;
  const std::vector<std::string> lines = absl::StrSplit(*text, absl::MaxSplits('\n', 2));
  if (lines.size() != 3 || !absl::SimpleAtoi(lines[0], &job.size))
    throw std::runtime_error((path / launch_name).string() + " is damaged");
  const auto ports = bootstrap::parse_range(folder.read(ports_name).value_or(""));
  job.first_port = ports ? ports->first : job.first_port;
  job.last_port = ports ? ports->last : job.last_port;
  job.keeper = lines[1];
  job.job_id = lines[2];
  job.hosts_file = path / hosts_name;
  job.secret_file = path / secret_name;
  job.job_dir.clear();
}

std::string as_hosts_file(std::span<const HostSlot> slots) {
  std::string text;
  for (const HostSlot& slot : slots) {
    text += slot.host.find(':') == std::string::npos ? slot.host : '[' + slot.host + ']';
    text += slot.port == 0 ? " slots=1\n" : fmt::format(":{} slots=1\n", slot.port);
  }
  return text;
}

}  // namespace landfall::launch
