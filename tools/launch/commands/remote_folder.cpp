#include "launch/commands/remote_folder.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <algorithm>
#include <map>
#include <mutex>

#include "bootstrap/background.hpp"
#include "bootstrap/directory/berths.hpp"

namespace landfall::launch {
namespace {

constexpr std::chrono::milliseconds mending_period{500};

constexpr auto no_inode = static_cast<ino_t>(-1);

ino_t inode_of(const std::string& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return status.st_ino;
}

}  // namespace

class RemoteFolder::Mender {
 public:
  /// The folder of a lasting job may yet be made by this host's agent.
  Mender(bootstrap::PrivateFolder folder, bool is_lasting)
      : folder_(std::move(folder)),
        inode_(is_lasting ? no_inode : inode_of(folder_.path())),
        is_lasting_(is_lasting) {}

  std::map<std::string, std::string> files() {
    const std::scoped_lock lock(mutex_);
    return files_;
  }

  void keep(const char* name, const std::string& text) {
    const std::scoped_lock lock(mutex_);
    files_[name] = text;
  }

  /// It takes two looks, so that nothing is written to a folder in the middle of its removal.
  void look(bool is_due = false) try {
    is_due |= std::exchange(was_damaged_, false);
    const auto files = this->files();
    // The user may have removed the folder, and started another job there.
    const std::optional<std::string> launch = folder_.read(launch_name);
    const bool is_ours = (launch && is_of_one_job(*launch, files.at(launch_name))) ||
                         inode_of(folder_.path()) == inode_ ||
                         (is_lasting_ && folder_.names().empty());
    if (is_ours) inode_ = inode_of(folder_.path());
    if (!is_ours || folder_.has("token")) return;
    for (const char* const name : files_of_remote_job) {
      if (!files.contains(name) || folder_.read(name) == files.at(name)) continue;
      if (is_due) folder_.write(name, files.at(name));
      was_damaged_ = !is_due;
    }
  } catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the next look tries again.
  }

 private:
  bootstrap::PrivateFolder folder_;
  ino_t inode_;
  bool is_lasting_;
  bool was_damaged_ = false;
  std::mutex mutex_;
  std::map<std::string, std::string> files_;
};

RemoteFolder::RemoteFolder(const std::string& path, std::vector<HostSlot> slots,
                           const AgentSetup& setup)
    : folder_(path), is_lasting_(setup.is_lasting()), listed_(std::move(slots)) {
  if (!is_lasting_) folder_.claim();
  mender_ = std::make_shared<Mender>(folder_, is_lasting_);
  write(hosts_name, as_hosts_file(listed_));
  write(ports_name,
        setup.variables.contains("LANDFALL_PORTS") ? setup.variables.at("LANDFALL_PORTS") : "");
  write(secret_name, setup.secret);
  is_lasting_ ? list_hosts(setup)
              : write(launcher_name, list_addresses(setup.job_id, setup.port, setup.supervisor));
}

void RemoteFolder::list_hosts(const AgentSetup& setup) {
  write(agents_name, list_addresses(setup.job_id, setup.agents_port, setup.names));
}

/// A lasting job must not depend on the folder's server, so it leaves the writing to the mender.
void RemoteFolder::write(const char* name, const std::string& text) {
  mender_->keep(name, text);
  if (!is_lasting_) folder_.write(name, text);
}

void RemoteFolder::answer(Carrier& caller, const Message& request) const {
  const auto files = mender_->files();
  if (request.kind != Message::Kind::file || !files.contains(launch_name)) return;
  for (const char* name : {hosts_name, agents_name, launch_name})
    caller.send({.kind = Message::Kind::file, .text = name + ('\n' + files.at(name))});
}

RemoteFolder::~RemoteFolder() {
  end_.set_value();
  // The folder's server may hang.
  if (mending_.valid()) mending_.wait_for(mending_period);
}

std::string RemoteFolder::secret_file() const { return folder_.path() + '/' + secret_name; }

void RemoteFolder::name_job(const std::string& keeper, const std::string& id) {
  const std::string text = fmt::format("{}\n{}\n{}", listed_.size(), keeper, id);
  write(launch_name, text);
  mending_ = bootstrap::in_background(
      "mend the job folder", {}, [mender = mender_, end = end_.get_future(), is_new = is_lasting_] {
        if (is_new) mender->look(/*is_due=*/true);
        while (end.wait_for(mending_period) != std::future_status::ready) mender->look();
      });
}

void RemoteFolder::follow(const membership::Roster& roster, std::span<const HostSlot> slots) try {
  if (roster.size() != listed_.size()) return;
  for (const wire::Member& member : roster) {
    const HostSlot place{slots[member.rank].host, member.endpoint.port};
    if (member.is_vacancy() || place.host == bootstrap::vacant_host ||
        listed_[member.rank] == place)
      continue;
    // A replacement may have the port of a rank that has gone, and no list may have one twice.
    if (member.generation > 0)
      std::ranges::replace(listed_, place, HostSlot{bootstrap::vacant_host});
    listed_[member.rank] = place;
  }
  mender_->keep(hosts_name, as_hosts_file(listed_));
  if (is_lasting_) return;
  // The folder's server may hang.
  last_write_ = bootstrap::in_background("list the ranks", {},
                                         [folder = folder_, text = as_hosts_file(listed_),
                                          earlier = std::move(last_write_)]() mutable {
                                           if (earlier.valid()) std::exchange(earlier, {}).wait();
                                           folder.write(hosts_name, text);
                                         });
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the job does not need the list.
}

}  // namespace landfall::launch
