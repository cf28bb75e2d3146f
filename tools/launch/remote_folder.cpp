#include "launch/remote_folder.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "bootstrap/background.hpp"
#include "bootstrap/text.hpp"
#include "launch/job_id.hpp"
#include "launch/succession.hpp"

namespace landfall::launch {
namespace {

constexpr const char* hosts_name = files_of_remote_job[0];
constexpr const char* ports_name = files_of_remote_job[1];
constexpr const char* secret_name = files_of_remote_job[2];
constexpr const char* launcher_name = files_of_remote_job[4];
constexpr const char* launch_name = files_of_remote_job[5];
constexpr const char* agents_name = files_of_remote_job[3];

constexpr std::chrono::milliseconds mending_period{500};
constexpr std::chrono::seconds time_for_a_takeover{10};

constexpr auto no_inode = static_cast<ino_t>(-1);

ino_t inode_of(const std::string& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return status.st_ino;
}

/// Of two texts of the file `launch_name`, whose keepers may differ.
bool is_of_one_job(const std::string& one, const std::string& other) {
  const auto id_in = [](const std::string& text) { return text.substr(text.rfind('\n') + 1); };
  return id_in(one) == id_in(other);
}

/// The user's id for the job, a port, and then hosts, one to a line.
std::string list_addresses(const std::string& id, std::uint16_t port,
                           const std::vector<std::string>& hosts) {
  return fmt::format("{}\n{}\n{}", absl::Base64Escape(id), port, fmt::join(hosts, "\n"));
}

/// As much as such a file tells.
std::optional<AgentSetup> read_addresses(const std::string& path, const char* name) {
  const bootstrap::PrivateFolder folder(path);
  const std::vector<std::string> lines = absl::StrSplit(folder.read(name).value_or(""), '\n');
  AgentSetup setup;
  const auto port =
      lines.size() > 2 ? bootstrap::parse_number<std::uint16_t>(lines[1]) : std::nullopt;
  if (!port || !absl::Base64Unescape(lines[0], &setup.job_id)) return std::nullopt;
  setup.secret = folder.read(secret_name).value_or("");
  setup.agents_port = *port;
  setup.names.assign(lines.begin() + 2, lines.end());
  return setup;
}

std::optional<Carrier> call(const Office& office, const wire::Secret& key) {
  bootstrap::Resolver resolver;
  bootstrap::Listing listing;
  for (int looks = 0; (listing = resolver.look_up(office.host)).is_pending && looks < 200; ++looks)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  for (wire::Endpoint& at : listing.endpoints) at.port = office.port;
  std::optional<Carrier> carrier;
  bootstrap::RpcLoop rpc(key);
  rpc.call(listing.endpoints, {{.purpose = wire::Purpose::log}}, pulse_period,
           [&](bootstrap::Outcome& outcome) {
             if (outcome.socket) carrier.emplace(std::move(*outcome.socket));
           });
  rpc.finish_calls();
  return carrier;
}

/// A copy of the folder names the keeper and the ranks of its own time.
void bring_up_to_date(const bootstrap::PrivateFolder& folder) {
  for (const auto end = Clock::now() + time_for_a_takeover; Clock::now() < end;) {
    std::optional<Carrier> supervisor = call_supervisor(folder.path());
    if (!supervisor) return;
    supervisor->send({.kind = Message::Kind::file});
    std::map<std::string, std::string> files;
    for (int looks = 0; !files.contains(launch_name) && !supervisor->is_closed() && looks < 500;
         ++looks) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      supervisor->work([&](const Message& file) { files.insert(split_file(file.text)); });
    }
    if (!files.contains(launch_name)) continue;
    // A later job may have the same secret, and the same id from its user.
    if (!is_of_one_job(files.at(launch_name),
                       folder.read(launch_name).value_or(files.at(launch_name))))
      return;
    for (const auto& [name, text] : files) {
      if (!name.empty() && folder.read(name) != text) folder.write(name, text);
    }
    return;
  }
}

}  // namespace

std::pair<std::string, std::string> split_file(const std::string& text) {
  std::pair<std::string, std::string> file = absl::StrSplit(text, absl::MaxSplits('\n', 1));
  if (std::ranges::count(files_of_remote_job, file.first) == 0) return {};
  return file;
}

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
    if (member.is_vacancy() || listed_[member.rank] == place) continue;
    // A replacement may have the port of a rank that has gone, and no list may have one twice.
    if (member.generation > 0) std::ranges::replace(listed_, place, HostSlot{place.host});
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

bool is_folder_of_remote_job(const std::string& folder) {
  return std::filesystem::exists(std::filesystem::path(folder) / launch_name);
}

std::optional<Carrier> call_any_supervisor(const std::string& folder) {
  const std::optional<AgentSetup> launcher = read_addresses(folder, launcher_name);
  if (!launcher) return call_supervisor(folder);
  for (const std::string& host : launcher->names) {
    if (auto carrier = call({.host = host, .port = launcher->agents_port}, launcher->key()))
      return carrier;
  }
  return std::nullopt;
}

std::optional<Carrier> call_supervisor(const std::string& folder) {
  const std::optional<AgentSetup> setup = read_addresses(folder, agents_name);
  return setup ? call_supervisor(*setup) : std::nullopt;
}

std::optional<Carrier> call_supervisor(const AgentSetup& setup) {
  const std::vector<std::string>& hosts = setup.names;
  const Clock::time_point end = Clock::now() + time_for_a_takeover;
  for (unsigned attempt = 0; attempt * hosts_in_an_attempt < hosts.size() && Clock::now() < end;) {
    const std::optional<Answer> answer =
        find_office(setup.key(), hosts, setup.agents_port, attempt);
    if (!answer) {
      ++attempt;
    } else if (std::optional<Carrier> carrier = call(answer->office, setup.key())) {
      return carrier;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
  return std::nullopt;
}

std::string address_of(const std::string& host, std::uint16_t port) {
  const std::string name = host.find(':') == std::string::npos ? host : '[' + host + ']';
  return port == 0 ? name : fmt::format("{}:{}", name, port);
}

void find_remote_job(Options& job) {
  const std::filesystem::path path = job.job_dir;
  const bootstrap::PrivateFolder folder(path);
  bring_up_to_date(folder);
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
    text += address_of(slot.host, slot.port) + " slots=1";
    // A table may name a rack in any way, and only the difference between two names counts.
    if (!slot.rack.empty()) text += fmt::format(" rack={:x}", bootstrap::hash_of_stage(slot.rack));
    text += '\n';
  }
  return text;
}

}  // namespace landfall::launch
