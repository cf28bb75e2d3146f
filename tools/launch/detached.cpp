#include "launch/detached.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/secret.hpp"
#include "landfall/hosts.hpp"
#include "launch/job_id.hpp"
#include "launch/printing.hpp"
#include "launch/remote_folder.hpp"
#include "launch/remote_job.hpp"
#include "launch/remote_start.hpp"
#include "launch/system.hpp"
#include "membership/log.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using bootstrap::PrivateFolder;
using Kind = Message::Kind;
using Errand = AgentSetup::Errand;

constexpr const char* record_name = "detached.json";
constexpr int record_format = 1;
constexpr std::array stream_names{"output", "errors"};
constexpr auto look_period = 50ms;

/// The shell's input holds the lock on the file `running`, so that ends with it or with its host.
constexpr const char* run_and_note_status = R"sh(trap : HUP INT QUIT TERM USR1 USR2
"$@" </dev/null; echo $? >"$0/status.new"; rm -f "$0/secret"; mv "$0/status.new" "$0/status")sh";

/// Of one that never got under way, so that the user can try again.
void remove_files(const fs::path& folder) {
  std::error_code ignored;
  for (const char* name : {record_name, "output", "errors", "status", "running", "hosts", "secret"})
    fs::remove(folder / name, ignored);
  fs::remove(folder, ignored);
}

// On the job's first host.

nlohmann::json id_in(const std::string& record) { return nlohmann::json::parse(record)["id"]; }

void launch_in_background(const AgentSetup& setup) {
  const fs::path folder = setup.job_dir;
  checked(::chdir(setup.folder.c_str()), ("enter the working folder " + setup.folder).c_str());
  PrivateFolder files(folder);
  files.claim();
  const os::Descriptor running(
      ::open((folder / "running").c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!running && errno == EEXIST) {
    throw std::invalid_argument(fmt::format(
        "on {}, another job has had the folder {}: name a new one", own_host(), setup.job_dir));
  }
  checked(running ? ::flock(running.get(), LOCK_EX) : -1, "lock a file in the job's folder");
  files.write(record_name, setup.record);
  files.write("hosts", setup.hosts);
  Environment variables = setup.variables;
  if (!setup.secret.empty()) {
    files.write("secret", setup.secret);
    variables["LANDFALL_SECRET_FILE"] = folder / "secret";
  }
  Process({.command = wrapped({"/bin/sh", "-c", run_and_note_status, folder, this_program(), "run",
                               detached_option, folder},
                              setup.command),
           .environment = variables,
           .input = running.get(),
           .output = folder / stream_names[0],
           .errors = folder / stream_names[1],
           .has_own_session = true})
      .let_go();
}

/// Empty while the job runs.
std::optional<int> status_in(const fs::path& folder) {
  const os::Descriptor running(::open((folder / "running").c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_running = running && ::flock(running.get(), LOCK_SH | LOCK_NB) != 0;
  const auto status = bootstrap::parse_number<int>(bootstrap::trim(contents_of(folder / "status")));
  if (status || is_running) return status;
  throw std::runtime_error(fmt::format(
      "the job has left no status in {} on {}: that host has been restarted, its disk is full, or "
      "the folder has been removed",
      folder.string(), own_host()));
}

bool has_joined(const fs::path& folder) try {
  Options job{.job_dir = job_dir_in(folder)};
  find_remote_job(job);
  if (!job.job_dir.empty() && !fs::exists(job.job_dir)) return false;
  membership::Log log(job.job_dir.empty() ? membership::storage_of(job)
                                          : membership::storage_in_folder(job.job_dir));
  log.refresh();
  return !log.jobs().empty();
} catch (const std::exception&) {
  return false;  // It is still starting, or has just ended.
}

/// Throws once nobody listens. A pulse shows that.
void send_and_wait(Carrier& carrier, const Message& message) {
  carrier.send(message);
  for (;;) {
    carrier.work([](const Message&) {});
    if (carrier.is_closed()) throw std::runtime_error("nobody follows the job any more");
    if (!carrier.has_unsent()) return;
    std::array<pollfd, 2> streams{{{STDIN_FILENO, POLLIN, 0}, {STDOUT_FILENO, POLLOUT, 0}}};
    ::poll(streams.data(), streams.size(), -1);
  }
}

int send_output(const fs::path& folder, Carrier& carrier) {
  std::array<std::ifstream, 2> files{std::ifstream(folder / stream_names[0]),
                                     std::ifstream(folder / stream_names[1])};
  std::array<std::string, 2> unfinished;
  for (Clock::time_point next_pulse;;) {
    const std::optional<int> status = status_in(folder);
    bool has_more = false;
    for (std::uint32_t stream = 0; stream < files.size(); ++stream) {
      std::array<char, 64 << 10> bytes;
      std::ifstream& file = files.at(stream);
      file.clear();
      const std::streamsize count = file.read(bytes.data(), bytes.size()).gcount();
      if (!file.is_open() || file.bad())
        throw std::runtime_error("cannot read " + (folder / stream_names.at(stream)).string());
      has_more = has_more || count > 0;
      // Only whole lines, since the two streams may lead to one place.
      std::string& text = unfinished.at(stream).append(bytes.data(), count);
      const std::size_t whole = status && count == 0 ? text.size() : text.rfind('\n') + 1;
      if (whole == 0) continue;
      send_and_wait(carrier,
                    {.kind = Kind::output, .stream = stream, .text = text.substr(0, whole)});
      text.erase(0, whole);
    }
    if (has_more) continue;
    if (status) return *status;
    if (Clock::now() >= next_pulse) {
      send_and_wait(carrier, {});
      next_pulse = Clock::now() + pulse_period;
    }
    std::this_thread::sleep_for(look_period);
  }
}

/// With these, the user's host finds the job for `landfall status` and the like.
void send_job_folder(const fs::path& folder, Carrier& carrier) {
  const PrivateFolder job(job_dir_in(folder));
  for (const char* name : files_of_remote_job) {
    if (const auto text = job.read(name))
      send_and_wait(carrier, {.kind = Kind::file, .text = name + ('\n' + *text)});
  }
}

// On the user's host.

void keep_file(const fs::path& folder, const std::string& text) {
  const std::string name = text.substr(0, text.find('\n'));
  if (std::ranges::count(files_of_remote_job, name) == 0) return;
  PrivateFolder job(job_dir_in(folder));
  job.claim();
  job.write_once(name, text.substr(name.size() + 1));
}

struct Answer {
  std::optional<int> status;  ///< Empty if the connection has ended first.
  bool is_untouched = true;   ///< The other end has not begun its errand.
};

Answer ask(const AgentSetup& setup, const fs::path& own_folder) {
  const Poller poller;
  RemoteStart start(setup, poller, 0, /*registry=*/-1);
  Answer answer;
  const auto take = [&](const Message& message) {
    if (message.kind == Kind::welcome) answer.is_untouched = message.number == 0;
    if (message.kind == Kind::output)
      print_whole(message.stream == 0 ? stdout : stderr, message.text);
    if (message.kind == Kind::file) keep_file(own_folder, message.text);
    if (message.kind == Kind::over) answer.status = static_cast<int>(message.number);
  };
  const auto pass_on = [](std::string_view line) {
    print_whole(stderr, fmt::format("{}\n", line));
  };
  for (bool has_ended = false; !answer.status && !has_ended;) {
    pollfd news{.fd = poller.signal(), .events = POLLIN, .revents = 0};
    ::poll(&news, 1, look_period.count());
    std::ignore = poller.take();
    has_ended = start.process().wait_for({}).has_value();
    start.work({take, pass_on, pass_on});
  }
  start.process().wait_for(1s);
  return answer;
}

}  // namespace

bool is_folder_of_detached(const fs::path& folder) {
  std::error_code is_unreadable;
  return fs::exists(folder / record_name, is_unreadable);
}

void attend_to_detached(const AgentSetup& setup, Carrier& carrier) {
  const fs::path folder = setup.job_dir;
  std::optional<int> status;
  if (const std::string record = contents_of(folder / record_name);
      setup.errand == Errand::attach && !record.empty() && id_in(record) != id_in(setup.record)) {
    throw std::runtime_error(
        fmt::format("on {}, the folder {} now belongs to another job", own_host(), setup.job_dir));
  }
  if (setup.errand == Errand::detach) {
    launch_in_background(setup);
    send_and_wait(carrier, {.kind = Kind::welcome, .number = 1});
    while (!(status = status_in(folder)) && !has_joined(folder))
      std::this_thread::sleep_for(look_period);
    if (!status && !setup.hosts.empty()) send_job_folder(folder, carrier);
  }
  if (status || setup.errand == Errand::attach) status = send_output(folder, carrier);
  if (setup.errand == Errand::detach && status.value_or(0) != 0) {
    remove_files(folder);
    send_and_wait(carrier, {.kind = Kind::welcome, .number = 0});
  }
  send_and_wait(carrier,
                {.kind = Kind::over, .number = static_cast<std::uint64_t>(status.value_or(0))});
}

int start_detached(const DetachedSpec& spec) {
  AgentSetup setup;
  setup.errand = Errand::detach;
  setup.command = spec.arguments;
  setup.folder = fs::current_path();
  setup.job_dir = fs::absolute(spec.folder);
  setup.remote_start = spec.remote_start;
  setup.program = this_program();
  std::string login = own_host();
  setup.logins = {""};
  if (spec.hosts_file) {
    setup.hosts = bootstrap::read_file(*spec.hosts_file, "hosts file");
    const HostSlot first = parse_hosts(setup.hosts, *spec.hosts_file).front();
    setup.logins = {login = first.login.empty() ? first.host : first.login};
    setup.variables = options_for_ranks({});
    if (const std::string file = variable("LANDFALL_SECRET_FILE"); !file.empty())
      setup.secret = bootstrap::read_secret_text(file);
  }
  const std::string id = fmt::format("{:016x}", bootstrap::random_value<std::uint64_t>());
  setup.record = nlohmann::json{{"format", record_format},
                                {"id", id},
                                {"host", login},
                                {"is_local", !spec.hosts_file},
                                {"folder", setup.job_dir},
                                {"program", setup.program},
                                {"remote_start", spec.remote_start}}
                     .dump(2);
  PrivateFolder folder(setup.job_dir);
  folder.claim();
  if (!folder.names().empty())
    throw std::invalid_argument(
        fmt::format("the job folder {} is not empty: name a new one", spec.folder));
  folder.write(record_name, setup.record);

  const Answer answer = ask(setup, setup.job_dir);
  // On a shared file system, the folder may be that of a launch which has got in first.
  if (answer.is_untouched && !fs::exists(fs::path(setup.job_dir) / "running"))
    remove_files(setup.job_dir);
  if (answer.status) return *answer.status;
  throw std::runtime_error(
      answer.is_untouched
          ? "the job could not be started on " + login
          : fmt::format("lost {}, where the job may be running: see `landfall attach {}`", login,
                        spec.folder));
}

int attach(const std::string& path) {
  if (!is_folder_of_detached(path))
    throw std::invalid_argument(path +
                                " is not the folder of a job that was started with --detach");
  PrivateFolder folder(path);
  folder.claim();
  AgentSetup setup;
  setup.record = folder.read(record_name).value_or("");
  const auto record = nlohmann::json::parse(setup.record, nullptr, false);
  if (!record.is_object() || record.value("format", 0) != record_format) {
    throw std::runtime_error(
        fmt::format("{}/{} is damaged, or was written by a later release", path, record_name));
  }
  setup.errand = Errand::attach;
  const std::string host = record.at("host");
  const bool has_all = folder.has("status");
  setup.job_dir = has_all ? fs::absolute(path).string() : record.at("folder").get<std::string>();
  setup.logins = {has_all || (record.at("is_local") && host == own_host()) ? "" : host};
  setup.program = record.at("program");
  setup.remote_start = record.at("remote_start").get<Command>();
  if (const Answer answer = ask(setup, path); answer.status) return *answer.status;
  print_whole(stderr, fmt::format("landfall: cannot tell how the job on {} is doing\n", host));
  return no_connection;
}

}  // namespace landfall::launch
