#include "launch/commands/detached_host.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/text.hpp"
#include "checkpoint/inventory.hpp"
#include "launch/commands/detached.hpp"
#include "launch/commands/job_finder.hpp"
#include "launch/commands/remote_job.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/output/output_folder.hpp"
#include "launch/process/system.hpp"
#include "membership/log.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using bootstrap::PrivateFolder;
using Kind = Message::Kind;
using Errand = AgentSetup::Errand;

constexpr std::chrono::milliseconds look_period{50};

/// The shell's input holds the lock on the file `running`, so that ends with it or with its host.
constexpr const char* run_and_note_status = R"sh(trap : HUP INT QUIT TERM USR1 USR2
"$@"; status=$?; rm -f "$0/secret"
[ -e "$0/lasting" ] || { echo $status >"$0/status.new"; mv "$0/status.new" "$0/status"; })sh";

nlohmann::json id_in(const std::string& record) { return nlohmann::json::parse(record)["id"]; }

void launch_in_background(const AgentSetup& setup) {
  const fs::path folder = setup.job_dir;
  checked(::chdir(setup.folder.c_str()), ("enter the working folder " + setup.folder).c_str());
  PrivateFolder files(folder);
  files.claim();
  // The job would overwrite a file of the user's that has the name of one of its own.
  for (const std::string& name : files.names()) {
    if (name == record_file || name.starts_with('.') || files.has(running_file)) continue;
    throw std::invalid_argument(fmt::format("on {}, the job folder {} is not empty: name a new one",
                                            own_host(), setup.job_dir));
  }
  files.seal();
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
  std::string& sent = variables[sent_variable] = "";
  for (const auto& [name, value] : setup.variables) sent += name + ' ';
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

struct Standing {
  std::optional<int> status;
  bool is_running = false;
};

Standing standing_in(const fs::path& folder) {
  if (fs::exists(folder)) PrivateFolder(folder).seal();
  const bool is_running = is_running_in(folder);
  return {bootstrap::parse_number<int>(bootstrap::trim(contents_of(folder / "status"))),
          is_running};
}

[[noreturn]] void fail_for_no_status(const fs::path& folder) {
  throw std::runtime_error(
      fmt::format("the job has left no status in {} on {}: that host has been restarted or cut "
                  "off, its disk is "
                  "full, or the folder has been removed",
                  folder.string(), own_host()));
}

/// Whether an agent keeps up the copy of a job that may move. A stopped one still holds the lock.
class Upkeep {
 public:
  bool goes_on_in(const fs::path& folder) {
    // Its time is only watched for a change, since clocks differ. Opening makes NFS ask for it.
    const os::Descriptor running(::open((folder / running_file).c_str(), O_RDONLY | O_CLOEXEC));
    struct stat file {};
    ::fstat(running.get(), &file);
    if (std::exchange(time_, file.st_mtim.tv_sec) != file.st_mtim.tv_sec) quiet_pulses_ = 0;
    return !fs::exists(folder / lasting_file) || ++quiet_pulses_ <= most_quiet_pulses;
  }

 private:
  static constexpr unsigned most_quiet_pulses = 8;

  std::time_t time_ = 0;
  unsigned quiet_pulses_ = 0;
};

/// Empty until the job has joined.
std::optional<membership::Transcript> entries_of_job(const fs::path& folder) try {
  Options job{.job_dir = job_dir_in(folder)};
  find_remote_job(job);
  if (!job.job_dir.empty() && !fs::exists(job.job_dir)) return std::nullopt;
  membership::Log log(job.job_dir.empty() ? membership::storage_of(job)
                                          : membership::storage_in_folder(job.job_dir));
  log.refresh();
  if (log.jobs().empty()) return std::nullopt;
  return log.jobs().front().transcript();
} catch (const std::exception&) {
  return std::nullopt;  // It is still starting, or has just ended.
}

/// A job with a checkpoint folder says so in its first commit. Any other may never make one.
bool starts_afresh(const fs::path& folder) {
  constexpr std::chrono::seconds time_to_restore{1};
  for (const auto end = Clock::now() + time_to_restore; Clock::now() < end;
       std::this_thread::sleep_for(look_period)) {
    const auto entries = entries_of_job(folder);
    for (std::uint64_t index = 0; entries && index < entries->length(); ++index) {
      const membership::Entry entry = entries->at(index);
      if (entry.kind == membership::Entry::Kind::commit)
        return checkpoint::tells_of_a_fresh_start(entry.text);
    }
  }
  return false;
}

void require_a_follower(Carrier& carrier) {
  carrier.work([](const Message&) {});
  if (carrier.is_closed()) throw std::runtime_error("nobody follows the job any more");
}

/// Throws once nobody listens. A pulse shows that.
void send_and_wait(Carrier& carrier, const Message& message) {
  carrier.send(message);
  for (;;) {
    require_a_follower(carrier);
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
  Upkeep upkeep;
  for (Clock::time_point next_pulse;;) {
    if (!fs::exists(folder)) fail_for_no_status(folder);
    const auto [status, is_running] = standing_in(folder);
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
    if (!is_running) fail_for_no_status(folder);
    if (Clock::now() >= next_pulse) {
      // Without pulses, the follower tries another host.
      upkeep.goes_on_in(folder) ? send_and_wait(carrier, {}) : require_a_follower(carrier);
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

}  // namespace

void remove_files(const fs::path& folder) {
  std::error_code ignored;
  for (const char* name : {record_file, "output", "errors", status_file, running_file, lasting_file,
                           "hosts", "secret"})
    fs::remove(folder / name, ignored);
  fs::remove(folder, ignored);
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
    Standing now;
    while (!(now = standing_in(folder)).status && now.is_running && !entries_of_job(folder))
      std::this_thread::sleep_for(look_period);
    status = now.status;
    if (!status && !now.is_running) fail_for_no_status(folder);
    if (!status && !setup.hosts.empty()) send_job_folder(folder, carrier);
    if (!status && starts_afresh(folder)) {
      send_and_wait(carrier, {.kind = Kind::output,
                              .stream = 1,
                              .text = "landfall: the checkpoint folder holds no checkpoint, so the "
                                      "work starts from its beginning\n"});
    }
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

}  // namespace landfall::launch
