#include "launch/commands/detached.hpp"

#include <fmt/format.h>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "launch/base/printing.hpp"
#include "launch/commands/detached_host.hpp"
#include "launch/commands/follower.hpp"
#include "launch/commands/remote_job.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/output/output_folder.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using bootstrap::PrivateFolder;
using Errand = AgentSetup::Errand;

constexpr int record_format = 1;

/// In the order in which they get copies of the folder.
std::vector<std::string> logins_in(const std::vector<HostSlot>& slots) {
  std::map<Place, std::string, decltype(&comes_before)> by_place(comes_before);
  std::set<std::string> seen;
  for (const HostSlot& slot : slots) {
    const std::string& login = slot.login.empty() ? slot.host : slot.login;
    if (seen.insert(login).second) by_place.emplace(by_place.size(), login);
  }
  std::vector<std::string> logins;
  logins.reserve(by_place.size());
  for (const auto& [place, login] : by_place) logins.push_back(login);
  return logins;
}

/// The job is on its own as soon as its first host has it, so a signal here does not end it.
void warn_when_interrupted(std::string text) {
  static const std::string warning = std::move(text);
  struct sigaction action {};
  action.sa_flags = SA_RESETHAND;
  action.sa_handler = [](int number) {
    std::ignore = ::write(STDERR_FILENO, warning.data(), warning.size());
    std::raise(number);
  };
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    struct sigaction before {};
    ::sigaction(number, nullptr, &before);
    if (before.sa_handler != SIG_IGN) ::sigaction(number, &action, nullptr);
  }
}

}  // namespace

bool is_folder_of_detached(const fs::path& folder) {
  std::error_code is_unreadable;
  return fs::exists(folder / record_file, is_unreadable);
}

void require_no_status(const fs::path& folder) {
  const std::string status(bootstrap::trim(contents_of(folder / status_file)));
  if (!bootstrap::parse_number<int>(status)) return;
  throw std::runtime_error(fmt::format(
      "the job has ended with the status {}: see `landfall attach {}`", status, folder.string()));
}

void note_added_hosts(const fs::path& folder, const std::vector<HostSlot>& slots) {
  std::ofstream added(folder / added_file, std::ios::app);
  for (const std::string& login : logins_in(slots)) added << login << '\n';
}

int start_detached(const DetachedSpec& spec) {
  AgentSetup setup;
  setup.errand = Errand::detach;
  setup.command = spec.arguments;
  setup.take_the_working_folder();
  setup.job_dir = fs::absolute(spec.folder);
  setup.remote_start = spec.remote_start;
  setup.program = this_program();
  std::string login = own_host();
  std::vector<std::string> logins;
  setup.logins = {""};
  if (spec.hosts_file) {
    setup.hosts = bootstrap::read_file(*spec.hosts_file, "hosts file");
    logins = logins_in(parse_hosts(setup.hosts, *spec.hosts_file));
    setup.logins = {login = logins.front()};
    setup.variables = options_for_ranks({});
    if (const std::string file = variable("LANDFALL_SECRET_FILE"); !file.empty())
      setup.secret = bootstrap::read_secret_text(file);
  }
  const std::string id = fmt::format("{:016x}", bootstrap::random_value<std::uint64_t>());
  setup.record = nlohmann::json{{"format", record_format},
                                {"id", id},
                                {"host", login},
                                {"hosts", spec.may_move ? logins : std::vector<std::string>{}},
                                {"is_local", !spec.hosts_file},
                                {"folder", setup.job_dir},
                                {"working_folder", setup.typed_folder.empty() ? "" : setup.folder},
                                {"typed_folder", setup.typed_folder},
                                {"program", setup.program},
                                {"remote_start", spec.remote_start}}
                     .dump(2);
  PrivateFolder folder(setup.job_dir);
  folder.claim();
  if (!folder.names().empty())
    throw std::invalid_argument(
        fmt::format("the job folder {} is not empty: name a new one", spec.folder));
  folder.seal();
  folder.write(record_file, setup.record);

  warn_when_interrupted(fmt::format(
      "landfall: the job may be running: see `landfall attach {0}`, or end it with `landfall abort "
      "{0}` on {1}\n",
      spec.folder, login));
  const auto [status, is_untouched, excuse, printed] = follow(setup, setup.job_dir);
  if (!status) print_whole(stderr, excuse);
  // On a shared file system, the folder may be that of a launch which has got in first.
  if (is_untouched && !fs::exists(fs::path(setup.job_dir) / "running")) remove_files(setup.job_dir);
  if (status) return *status;
  throw std::runtime_error(
      is_untouched ? "the job could not be started on " + login
                   : fmt::format("lost {}, where the job may be running: see `landfall attach {}`",
                                 login, spec.folder));
}

int attach(const std::string& path) {
  if (!is_folder_of_detached(path))
    throw std::invalid_argument(path +
                                " is not the folder of a job that was started with --detach");
  PrivateFolder folder(path);
  folder.seal();
  AgentSetup setup;
  setup.record = folder.read(record_file).value_or("");
  const auto record = nlohmann::json::parse(setup.record, nullptr, false);
  if (!record.is_object() || record.value("format", 0) != record_format) {
    throw std::runtime_error(
        fmt::format("{}/{} is damaged, or was written by a later release", path, record_file));
  }
  setup.errand = Errand::attach;
  const std::string host = record.at("host");
  const bool has_all = folder.has("status");
  setup.job_dir = has_all ? fs::absolute(path).string() : record.at("folder").get<std::string>();
  setup.logins = {has_all || (record.at("is_local") && host == own_host()) ? "" : host};
  if (const Command hosts = record.value("hosts", Command{}); !has_all && !hosts.empty())
    setup.logins = hosts;
  if (!has_all) take_in_added(path, setup.logins);
  setup.program = record.at("program");
  setup.remote_start = record.at("remote_start").get<Command>();
  if (!has_all) {
    setup.folder = record.value("working_folder", "");
    setup.typed_folder = record.value("typed_folder", "");
  }
  Followed followed = follow(setup, path);
  // The hosts may be down, and this folder may be theirs.
  const auto has_more = [&](const auto& file) {
    return file.second > followed.printed[file.first.name()];
  };
  if (!followed.status && !setup.logins.front().empty() &&
      std::ranges::any_of(output_in(path), has_more)) {
    setup.logins = {""};
    setup.job_dir = fs::absolute(path);
    setup.printed = followed.printed;
    followed = follow(setup, path);
  }
  if (followed.status) return *followed.status;
  print_whole(stderr, followed.excuse);
  print_whole(stderr, fmt::format("landfall: cannot tell how the job on {} is doing\n", host));
  return no_connection;
}

}  // namespace landfall::launch
