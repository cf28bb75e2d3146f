#include "launch/detached.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>

#include <list>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/secret.hpp"
#include "landfall/hosts.hpp"
#include "launch/folder_copies.hpp"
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

constexpr int record_format = 1;
constexpr auto look_period = 50ms;
/// Another host is asked too if one takes so long to answer, and instead if it then falls silent.
constexpr auto time_to_answer = 1s;
constexpr auto time_to_be_silent = 5s;
constexpr std::size_t most_hosts_at_once = 32;

/// The shell's input holds the lock on the file `running`, so that ends with it or with its host.
constexpr const char* run_and_note_status = R"sh(trap : HUP INT QUIT TERM USR1 USR2
"$@"; status=$?; rm -f "$0/secret"
[ -e "$0/lasting" ] || { echo $status >"$0/status.new"; mv "$0/status.new" "$0/status"; })sh";

/// Of one that never got under way, so that the user can try again.
void remove_files(const fs::path& folder) {
  std::error_code ignored;
  for (const char* name : {record_file, "output", "errors", status_file, running_file, lasting_file,
                           "hosts", "secret"})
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
  checked(running ? ::flock(running.get(), LOCK_SH) : -1, "lock a file in the job's folder");
  files.write(record_file, setup.record);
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
           .output = folder / OutputFile{.stream = 0}.name(),
           .errors = folder / OutputFile{.stream = 1}.name(),
           .has_own_session = true})
      .let_go();
}

/// Empty while the job runs.
std::optional<int> status_in(const fs::path& folder) {
  const bool is_running = is_running_in(folder);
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

/// Only whole lines until the job `has_ended`, since the two streams may lead to one place. Returns
/// whether there were any.
bool send_more(const fs::path& folder, const OutputFile& file, std::uint64_t& sent, bool has_ended,
               Carrier& carrier) {
  std::ifstream input(folder / file.name());
  std::string text;
  input.seekg(static_cast<std::streamoff>(sent));
  for (std::array<char, 64 << 10> bytes; input && text.find('\n') == std::string::npos;)
    text.append(bytes.data(), input.read(bytes.data(), bytes.size()).gcount());
  if (!input.is_open() || input.bad())
    throw std::runtime_error("cannot read " + (folder / file.name()).string());
  if (const std::size_t whole = text.rfind('\n') + 1; whole > 0 || !has_ended) text.resize(whole);
  if (text.empty()) return false;
  sent += text.size();
  send_and_wait(carrier, {Kind::output, 0, file.term, file.stream, 0, std::move(text)});
  return true;
}

int send_output(const fs::path& folder, std::map<std::string, std::uint64_t> sent,
                Carrier& carrier) {
  for (Clock::time_point next_pulse;;) {
    const std::optional<int> status = status_in(folder);
    bool has_more = false;
    const OutputSizes sizes = output_in(folder);
    for (const auto& [file, size] : sizes) {
      if (has_more && file.stream == 0) break;  // An earlier supervisor's come first.
      // A line that one of those could not finish comes again from the next.
      const bool has_ended = status && file.term == sizes.rbegin()->first.term;
      if (size > sent[file.name()])
        has_more |= send_more(folder, file, sent[file.name()], has_ended, carrier);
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
  const auto [name, contents] = split_file(text);
  if (name.empty()) return;
  PrivateFolder job(job_dir_in(folder));
  job.claim();
  job.write_once(name, contents);
}

/// Of the hosts that `landfall add` has given the job from this folder, one to a line.
constexpr const char* added_file = "added";

void take_in_added(const fs::path& folder, std::vector<std::string>& logins) {
  std::ifstream added(folder / added_file);
  for (std::string login; std::getline(added, login);) {
    if (!login.empty() && std::ranges::count(logins, login) == 0) logins.push_back(login);
  }
}

/// The user's end of an errand. It asks the setup's logins in turn, and follows the first that
/// can tell.
class Follower {
 public:
  Follower(AgentSetup setup, fs::path own_folder)
      : setup_(std::move(setup)), own_folder_(std::move(own_folder)) {}

  /// Empty if no host is left to ask.
  std::optional<int> await_status() {
    for (Clock::time_point looked_at = Clock::now(); !status_;) {
      ask_more();
      if (hosts_.empty()) break;
      pollfd news{.fd = poller_.signal(), .events = POLLIN, .revents = 0};
      ::poll(&news, 1, look_period.count());
      std::ignore = poller_.take();
      // Its own wait for a reader says nothing of the host.
      silence_ += std::min<Clock::duration>(Clock::now() - looked_at, 2 * look_period);
      looked_at = Clock::now();
      for (auto host = hosts_.begin(); host != hosts_.end();)
        host = is_spent(*host) ? hosts_.erase(host) : std::next(host);
    }
    if (!status_) print_whole(stderr, excuse_);
    for (Host& host : hosts_) host.start.process().wait_for(host.is_followed ? 1s : 0s);
    return status_;
  }

  /// Whether the other end has not begun its errand.
  [[nodiscard]] bool is_untouched() const { return is_untouched_; }

 private:
  struct Host {
    Host(const AgentSetup& setup, const Poller& poller)
        : start(setup, poller, 0, /*registry=*/-1) {}

    RemoteStart start;
    unsigned round = 0;
    bool is_followed = false;
    std::string said;
  };

  [[nodiscard]] bool follows_one() const { return std::ranges::any_of(hosts_, &Host::is_followed); }

  void ask_more() {
    if (follows_one() || (!hosts_.empty() && silence_ < time_to_answer)) return;
    silence_ = {};
    const std::size_t wanted = std::min(2 * hosts_.size() + 1, most_hosts_at_once);
    for (; hosts_.size() < wanted && unasked_ > 0; --unasked_) {
      hosts_.emplace_back(setup_, poller_).round = round_;
      setup_.place = (setup_.place + 1) % setup_.logins.size();
    }
  }

  void take(const Message& message) {
    silence_ = {};
    if (message.kind == Kind::welcome) is_untouched_ = message.number == 0;
    if (message.kind == Kind::file) keep_file(own_folder_, message.text);
    if (message.kind == Kind::over) status_ = static_cast<int>(message.number);
    if (message.kind != Kind::output) return;
    print_whole(message.stream == 0 ? stdout : stderr, message.text);
    setup_.printed[OutputFile{message.process, message.stream}.name()] += message.text.size();
  }

  bool is_spent(Host& host) {
    // It would start from what had been printed when it was asked.
    if (!host.is_followed && host.round != round_) return true;
    const bool is_the_only = setup_.logins.size() == 1;
    const bool has_ended = host.start.process().wait_for({}).has_value();
    const auto note = [&](std::string_view line) {
      host.said.append(line) += '\n';
      if (is_the_only) print_whole(stderr, std::exchange(host.said, {}));
    };
    const auto follow = [&](const Message& message) {
      if (!std::exchange(host.is_followed, true)) ++round_;
      take(message);
    };
    host.start.work({follow, note, note});
    if (status_ ||
        !(has_ended || (host.is_followed && !is_the_only && silence_ > time_to_be_silent)))
      return false;
    if (excuse_.empty() || host.is_followed) excuse_ = host.said;
    // The hosts that had no copy a moment ago may have one now.
    if (host.is_followed) take_in_added(own_folder_, setup_.logins);
    if (host.is_followed && setup_.logins.size() > 1) {
      unasked_ = setup_.logins.size();
      setup_.place = 0;
    }
    return true;
  }

  AgentSetup setup_;
  fs::path own_folder_;
  Poller poller_;
  std::list<Host> hosts_;
  std::size_t unasked_ = setup_.logins.size();
  unsigned round_ = 0;
  Clock::duration silence_{};
  std::string excuse_;  ///< What a host that could not tell has said.
  std::optional<int> status_;
  bool is_untouched_ = true;
};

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

}  // namespace

bool is_folder_of_detached(const fs::path& folder) {
  std::error_code is_unreadable;
  return fs::exists(folder / record_file, is_unreadable);
}

void note_added_hosts(const fs::path& folder, const std::vector<HostSlot>& slots) {
  std::ofstream added(folder / added_file, std::ios::app);
  for (const std::string& login : logins_in(slots)) added << login << '\n';
}

void attend_to_detached(const AgentSetup& setup, Carrier& carrier) {
  const fs::path folder = setup.job_dir;
  std::optional<int> status;
  if (const std::string record = contents_of(folder / record_file);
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
  if (status || setup.errand == Errand::attach)
    status = send_output(folder, setup.printed, carrier);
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
                                {"program", setup.program},
                                {"remote_start", spec.remote_start}}
                     .dump(2);
  PrivateFolder folder(setup.job_dir);
  folder.claim();
  if (!folder.names().empty())
    throw std::invalid_argument(
        fmt::format("the job folder {} is not empty: name a new one", spec.folder));
  folder.write(record_file, setup.record);

  Follower follower(setup, setup.job_dir);
  const std::optional<int> status = follower.await_status();
  // On a shared file system, the folder may be that of a launch which has got in first.
  if (follower.is_untouched() && !fs::exists(fs::path(setup.job_dir) / "running"))
    remove_files(setup.job_dir);
  if (status) return *status;
  throw std::runtime_error(
      follower.is_untouched()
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
  if (const auto status = Follower(setup, path).await_status()) return *status;
  print_whole(stderr, fmt::format("landfall: cannot tell how the job on {} is doing\n", host));
  return no_connection;
}

}  // namespace landfall::launch
