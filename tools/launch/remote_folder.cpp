#include "launch/remote_folder.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "bootstrap/background.hpp"
#include "launch/job_id.hpp"

namespace landfall::launch {
namespace {

constexpr const char* hosts_name = files_of_remote_job[0];
constexpr const char* ports_name = files_of_remote_job[1];
constexpr const char* secret_name = files_of_remote_job[2];
constexpr const char* launch_name = files_of_remote_job[3];

constexpr std::chrono::milliseconds mending_period{500};

ino_t inode_of(const std::string& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return status.st_ino;
}

}  // namespace

class RemoteFolder::Mender {
 public:
  explicit Mender(bootstrap::PrivateFolder folder)
      : folder_(std::move(folder)), inode_(inode_of(folder_.path())) {}

  void keep(const char* name, const std::string& text) {
    const std::scoped_lock lock(mutex_);
    files_[name] = text;
  }

  /// It takes two looks, so that nothing is written to a folder in the middle of its removal.
  void look() try {
    const bool is_due = std::exchange(was_damaged_, false);
    std::unique_lock lock(mutex_);
    const auto files = files_;
    lock.unlock();
    // The user may have removed the folder, and started another job there.
    const bool is_ours =
        inode_of(folder_.path()) == inode_ || folder_.read(launch_name) == files.at(launch_name);
    if (!is_ours || folder_.has("token")) return;
    for (const auto& [name, text] : files) {
      if (folder_.read(name) == text) continue;
      if (is_due) folder_.write(name, text);
      was_damaged_ = !is_due;
    }
  } catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the next look tries again.
  }

 private:
  bootstrap::PrivateFolder folder_;
  ino_t inode_;
  bool was_damaged_ = false;
  std::mutex mutex_;
  std::map<std::string, std::string> files_;
};

RemoteFolder::RemoteFolder(const std::string& path, std::vector<HostSlot> slots,
                           const std::string& secret)
    : folder_(path), listed_(std::move(slots)) {
  folder_.claim();
  mender_ = std::make_shared<Mender>(folder_);
  for (const auto& [name, text] :
       {std::pair(hosts_name, as_hosts_file(listed_)),
        std::pair(ports_name, variable("LANDFALL_PORTS")), std::pair(secret_name, secret)}) {
    folder_.write(name, text);
    mender_->keep(name, text);
  }
}

RemoteFolder::~RemoteFolder() {
  end_.set_value();
  // The folder's server may hang.
  if (mending_.valid()) mending_.wait_for(mending_period);
}

std::string RemoteFolder::secret_file() const { return folder_.path() + '/' + secret_name; }

void RemoteFolder::name_job(const std::string& keeper, const std::string& id) {
  const std::string text = fmt::format("{}\n{}\n{}", listed_.size(), keeper, id);
  folder_.write(launch_name, text);
  mender_->keep(launch_name, text);
  mending_ = bootstrap::in_background(
      "mend the job folder", {}, [mender = mender_, end = end_.get_future()] {
        while (end.wait_for(mending_period) != std::future_status::ready) mender->look();
      });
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
  mender_->keep(hosts_name, as_hosts_file(listed_));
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
    text += slot.port == 0 ? " slots=1" : fmt::format(":{} slots=1", slot.port);
    // A table may name a rack in any way, and only the difference between two names counts.
    if (!slot.rack.empty()) text += fmt::format(" rack={:x}", bootstrap::hash_of_stage(slot.rack));
    text += '\n';
  }
  return text;
}

}  // namespace landfall::launch
