#include "launch/commands/job_finder.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/text.hpp"
#include "launch/takeover/inquiries.hpp"

namespace landfall::launch {
namespace {

constexpr std::chrono::seconds time_for_a_takeover{10};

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

std::optional<Carrier> call(const std::string& host, std::uint16_t port, const wire::Secret& key) {
  bootstrap::Endpoints endpoints = addresses_of(host);
  for (wire::Endpoint& at : endpoints) at.port = port;
  std::optional<Carrier> carrier;
  bootstrap::RpcLoop rpc(key);
  rpc.call(endpoints, {{.purpose = wire::Purpose::log}}, pulse_period,
           [&](bootstrap::Outcome& outcome) {
             if (outcome.socket) carrier.emplace(std::move(*outcome.socket));
           });
  rpc.finish_calls();
  return carrier;
}

std::optional<Carrier> call(const Office& office, const wire::Secret& key) {
  std::optional<Carrier> carrier;
  if (!office.address.empty()) carrier = call(office.address, office.port, key);
  return carrier ? std::move(carrier) : call(office.host, office.port, key);
}

using Files = std::map<std::string, std::string>;

/// A copy of the folder names the keeper and the ranks of its own time.
Files ask_for_news(const bootstrap::PrivateFolder& folder) {
  for (const auto end = Clock::now() + time_for_a_takeover; Clock::now() < end;) {
    std::optional<Carrier> supervisor = call_supervisor(folder.path());
    if (!supervisor) return {};
    supervisor->send({.kind = Message::Kind::file});
    Files files;
    for (int looks = 0; !files.contains(launch_name) && !supervisor->is_closed() && looks < 500;
         ++looks) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      supervisor->work([&](const Message& file) { files.insert(split_file(file.text)); });
    }
    if (!files.contains(launch_name)) continue;
    // A later job may have the same secret, and the same id from its user.
    if (!is_of_one_job(files.at(launch_name),
                       folder.read(launch_name).value_or(files.at(launch_name))))
      return {};
    files.erase("");
    return files;
  }
  return {};
}

/// So that it still finds the job once its first hosts have gone. A command must work on a full
/// disk too, and must leave no files that the folder's owner could not read.
bool bring_up_to_date(const bootstrap::PrivateFolder& folder, const Files& files) try {
  struct stat status {};
  if (::stat(folder.path().c_str(), &status) != 0 || status.st_uid != ::geteuid()) return false;
  for (const auto& [name, text] : files) {
    if (folder.read(name) != text) folder.write(name, text);
  }
  return true;
} catch (const Exception&) {
  return false;
}

}  // namespace

bool is_of_one_job(const std::string& one, const std::string& other) {
  const auto id_in = [](const std::string& text) { return text.substr(text.rfind('\n') + 1); };
  return id_in(one) == id_in(other);
}

std::string list_addresses(const std::string& id, std::uint16_t port,
                           const std::vector<std::string>& hosts) {
  return fmt::format("{}\n{}\n{}", absl::Base64Escape(id), port, fmt::join(hosts, "\n"));
}

std::pair<std::string, std::string> split_file(const std::string& text) {
  std::pair<std::string, std::string> file = absl::StrSplit(text, absl::MaxSplits('\n', 1));
  if (std::ranges::count(files_of_remote_job, file.first) == 0) return {};
  return file;
}

bool is_folder_of_remote_job(const std::string& folder) {
  return std::filesystem::exists(std::filesystem::path(folder) / launch_name);
}

std::string job_in(const std::string& folder) {
  const std::string text = bootstrap::PrivateFolder(folder).read(launch_name).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(text, absl::MaxSplits('\n', 2));
  return lines.back();
}

std::optional<Carrier> call_any_supervisor(const std::string& folder) {
  const std::optional<AgentSetup> launcher = read_addresses(folder, launcher_name);
  if (!launcher) return call_supervisor(folder);
  for (const std::string& host : launcher->names) {
    if (auto carrier = call(host, launcher->agents_port, launcher->key())) return carrier;
  }
  return std::nullopt;
}

std::optional<Carrier> call_supervisor(const std::string& folder) {
  const std::optional<AgentSetup> setup = read_addresses(folder, agents_name);
  return setup ? call_supervisor(*setup) : std::nullopt;
}

void learn_hosts_from_folder(AgentSetup& setup) try {
  if (setup.job_dir.empty()) return;
  const std::optional<AgentSetup> listed = read_addresses(setup.job_dir, agents_name);
  if (listed && listed->job_id == setup.job_id && listed->names.size() > setup.names.size())
    setup.names = listed->names;
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): a new supervisor may yet make it.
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

void find_remote_job(Options& job) {
  const std::filesystem::path path = job.job_dir;
  const bootstrap::PrivateFolder folder(path);
  const Files news = ask_for_news(folder);
  const bool is_up_to_date = news.empty() || bring_up_to_date(folder, news);
  const auto text = news.empty() ? folder.read(launch_name) : news.at(launch_name);
  if (!text) return;
  const std::vector<std::string> lines = absl::StrSplit(*text, absl::MaxSplits('\n', 2));
  if (lines.size() != 3 || !absl::SimpleAtoi(lines[0], &job.size))
    throw std::runtime_error((path / launch_name).string() + " is damaged");
  const auto ports = bootstrap::parse_range(folder.read(ports_name).value_or(""));
  job.first_port = ports ? ports->first : job.first_port;
  job.last_port = ports ? ports->last : job.last_port;
  job.keeper = lines[1];
  job.job_id = lines[2];
  job.hosts_file = is_up_to_date ? path / hosts_name : "";
  job.host_list = is_up_to_date ? "" : news.at(hosts_name);
  job.secret_file = path / secret_name;
  job.job_dir.clear();
}

}  // namespace landfall::launch
