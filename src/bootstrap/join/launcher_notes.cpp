#include "bootstrap/join/launcher_notes.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <locale>
#include <map>
#include <memory>
#include <span>
#include <tuple>

#include "bootstrap/environment.hpp"
#include "bootstrap/join/script_marks.hpp"
#include "os/descriptor.hpp"
#include "wire/checksum.hpp"

namespace landfall::bootstrap::launcher_notes {
namespace {

using script_marks::mark;

std::string command_mark() { return mark(script_marks::of_command, command_checksum()); }

std::string run_mark(const wire::Run& run) {
  return mark(script_marks::of_run, wire::checksum(std::as_bytes(std::span(run))));
}

std::string life_mark(std::uint64_t life) {
  return mark(script_marks::of_life, wire::checksum(std::as_bytes(std::span(&life, 1))));
}

std::string size_mark(Rank size) { return mark(script_marks::of_size, size << 4); }

/// Never 0.
std::uint32_t number_of(const std::string& run) {
  return wire::checksum(std::as_bytes(std::span(run))) | 1;
}

std::string lives_file(const Options& options) {
  return options.hosts_file + lives + std::to_string(options.size);
}

void write_lines(const std::string& path, const std::string& lines) {
  // It is open for reading too, so that the write cannot raise SIGPIPE.
  const os::Descriptor file(
      ::open(path.c_str(), O_RDWR | O_APPEND | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  std::ignore = ::write(file.get(), lines.data(), lines.size());
}

/// Only the exit code tells a program that is finished from one that its script will resume: both
/// may have closed their nodes.
void tell_of_success_at_exit(const std::string& path) {
  struct Farewell {
    std::string path;
    pid_t process;  ///< A forked child inherits the handler.
  };
  constexpr auto tell = +[](int code, void* argument) {
    const std::unique_ptr<Farewell> farewell(static_cast<Farewell*>(argument));
    if (code == 0 && ::getpid() == farewell->process)
      write_lines(farewell->path, mark(script_marks::of_success, 0) + '\n');
  };
  static std::atomic_flag is_registered;
  if (is_registered.test_and_set()) return;
  // Such a handler cannot be withdrawn, so a plug-in that holds it must stay loaded.
  if (Dl_info module{}; ::dladdr(reinterpret_cast<void*>(tell), &module) != 0)
    ::dlopen(module.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
  ::on_exit(tell, new Farewell{path, ::getpid()});
}

/// A process that a rank starts for another job, or for another rank, inherits the variable too.
std::string own_restart_note(const Options& options) {
  std::string note = launchers_variable(restart_variable);
  if (!options.hosts_file.empty() || note != restart_note(options.job_dir, options.rank)) return {};
  return note;
}

/// Where this rank's marks go. Empty if no launcher would restart it.
std::string marks_file(const Options& options) {
  if (has(options, joined)) return options.hosts_file + joined;
  const std::string note = own_restart_note(options);
  return !note.empty() && ::access((note + trail).c_str(), F_OK) == 0 ? note + trail : "";
}

/// Whether this is a restart that has yet to join, and has that one of the `notes_on` its trail.
bool has_on_trail(const Options& options, const std::string& note) {
  if (!options.hosts_file.empty()) return has(options, again) && has(options, note);
  if (says_no_restart(options)) return false;
  std::ifstream file(marks_file(options));
  const std::vector<std::string> marks(std::istream_iterator<std::string>(file), {});
  return std::ranges::count(notes_on(marks), note) > 0;
}

}  // namespace

std::uint32_t command_checksum() {
  std::ifstream file("/proc/self/cmdline");
  std::uint32_t sum = 0;
  for (std::string word; std::getline(file, word, '\0');)
    sum = wire::checksum(std::as_bytes(std::span(word.c_str(), word.size() + 1)), sum);
  return sum;
}

std::string called_at(const Address& address) {
  return fmt::format(".landfall-called-at-{:02x}", fmt::join(address, ""));
}

std::string restart_note(const std::string& job_dir, Rank rank) {
  return fmt::format("{}/restart-{}", job_dir, rank);
}

std::vector<std::string> notes_on(const std::vector<std::string>& marks) {
  std::vector<std::string> notes;
  const auto note_ran = [&](const std::string& where, const std::string& command) {
    // The command's mark may have been lost on the way.
    if (!command.empty()) notes.insert(notes.end(), {ran + where, ran + where + command});
  };
  const auto programs = script_marks::programs_in(marks);
  const script_marks::Program last = programs.empty() ? script_marks::Program{} : programs.back();
  if (last.is_over()) {
    notes.push_back(done + last.run);
  } else {
    note_ran(last.run, last.command);
  }
  const auto attempts = script_marks::attempts_in(marks);
  for (const script_marks::Attempt& attempt : attempts) note_ran(attempt.life, attempt.command);
  if (attempts.empty()) return notes;
  notes.emplace_back(retries);
  // A script may run smaller jobs in between, of which the other ranks know nothing.
  std::map<std::string, std::string> last_runs;
  for (const script_marks::Program& program : programs) last_runs[program.size] = program.run;
  for (const auto& [size, run] : last_runs)
    notes.push_back(fmt::format("{}{}{}", retries, size, run));
  return notes;
}

bool has(const Options& options, const std::string& note) {
  return !options.hosts_file.empty() && ::access((options.hosts_file + note).c_str(), F_OK) == 0;
}

bool has_for_command(const Options& options, const char* note) {
  return has(options, again) && has(options, note + command_mark());
}

bool is_done_with(const Options& options, const wire::Run& run) {
  return has_on_trail(options, done + run_mark(run));
}

bool ran_another_command(const Options& options, const wire::Member& holder) {
  const auto is_another = [&](const std::string& note) {
    return has_on_trail(options, note) && !has_on_trail(options, note + command_mark());
  };
  return is_another(ran + run_mark(holder.run)) || is_another(ran + life_mark(holder.life));
}

bool says_no_restart(const Options& options) {
  const std::string note = own_restart_note(options);
  return has(options, first) || has(options, rejoined) ||
         (!note.empty() && ::access(note.c_str(), F_OK) != 0);
}

bool is_in_first_join(const Options& options) {
  return has(options, first) || (has(options, again) && !options.restarted);
}

bool would_restart(const Options& options, Rank rank) {
  return has(options, again) && !has(options, finished) &&
         !has(options, finished + std::to_string(rank));
}

std::uint32_t launch_checksum(const Options& options) {
  const bool has_notes = has(options, first) || has(options, again) || has(options, rejoined);
  const std::string launch =
      has_notes ? launchers_variable(launch_variable) : step_of_whole_job(options.size);
  return launch.empty() ? 0 : wire::checksum(std::as_bytes(std::span(launch))) | 1;
}

Options without_spent_marks(Options options) {
  if (!has(options, rejoined)) return options;
  if (is_on_by_launcher("LANDFALL_RESTARTED")) options.restarted = false;
  if (is_on_by_launcher("LANDFALL_EVICT")) options.evict = false;
  return options;
}

Past read_past(const Options& options) {
  Past past;
  if (has(options, again)) {
    past.is_retry = has(options, retries);
    const std::filesystem::path start = options.hosts_file + retries + size_mark(options.size);
    std::error_code error;
    for (std::filesystem::directory_iterator entry(start.parent_path(), error), end; entry != end;
         entry.increment(error)) {
      const std::string path = entry->path();
      if (path.starts_with(start.native()))
        past.last_run = number_of(path.substr(start.native().size()));
    }
  } else if (has(options, rejoined)) {
    std::ifstream file(lives_file(options));
    file >> past.last_run;
    past.lives.insert(std::istream_iterator<std::uint64_t>(file), {});
  }
  return past;
}

void tell_of_next_program(const Options& options) {
  const std::string path = marks_file(options);
  if (!path.empty() && says_no_restart(options) && !options.restarted && !options.evict)
    write_lines(path, mark(script_marks::of_next, command_checksum()) + '\n');
}

void tell_of_attempt(const Options& options, std::uint64_t life) {
  const std::string note = own_restart_note(options);
  if (!note.empty() && !launchers_variable(may_restart_variable).empty()) {
    const os::Descriptor created(
        ::open((note + trail).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  if (const std::string path = marks_file(options); !path.empty()) {
    write_lines(path,
                life_mark(life) + '\n' + mark(script_marks::of_attempt, command_checksum()) + '\n');
  }
}

void tell_of_join(const Options& options, const wire::Run& run,
                  const std::vector<wire::Member>& roster) {
  if (const std::string note = own_restart_note(options); !note.empty()) ::unlink(note.c_str());
  const std::string& hosts = options.hosts_file;
  for (const char* note : {first, again}) {
    if (has(options, note))
      std::ignore = std::rename((hosts + note).c_str(), (hosts + rejoined).c_str());
  }
  if (has(options, rejoined)) {
    std::ofstream file(lives_file(options));
    file.imbue(std::locale::classic());
    file << number_of(run_mark(run)) << '\n';
    for (const wire::Member& member : roster) file << member.life << '\n';
  }
  const std::string path = marks_file(options);
  if (path.empty()) return;
  write_lines(path, size_mark(options.size) + '\n' + run_mark(run) + '\n' + command_mark() + '\n');
  tell_of_success_at_exit(path);
}

}  // namespace landfall::bootstrap::launcher_notes
