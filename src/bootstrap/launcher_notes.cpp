#include "bootstrap/launcher_notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <span>
#include <tuple>

#include "bootstrap/environment.hpp"
#include "os/descriptor.hpp"
#include "wire/checksum.hpp"

namespace landfall::bootstrap::launcher_notes {
namespace {

std::string command_mark() {
  std::ifstream file("/proc/self/cmdline");
  std::uint32_t sum = 0;
  for (std::string word; std::getline(file, word, '\0');)
    sum = wire::checksum(std::as_bytes(std::span(word.c_str(), word.size() + 1)), sum);
  return fmt::format("{:0{}x}", sum, mark_digits);
}

/// A process that a rank starts for another job, or for another rank, inherits the variable too.
std::string own_restart_note(const Options& options) {
  std::string note = launchers_variable(restart_variable);
  if (!options.hosts_file.empty() || note != restart_note(options.job_dir, options.rank)) return {};
  return note;
}

}  // namespace

std::string restart_note(const std::string& job_dir, Rank rank) {
  return fmt::format("{}/restart-{}", job_dir, rank);
}

bool has(const Options& options, const std::string& note) {
  return !options.hosts_file.empty() && ::access((options.hosts_file + note).c_str(), F_OK) == 0;
}

bool has_for_command(const Options& options, const char* note) {
  return has(options, again) && has(options, note + command_mark());
}

bool says_no_restart(const Options& options) {
  const std::string note = own_restart_note(options);
  return has(options, first) || has(options, rejoined) ||
         (!note.empty() && ::access(note.c_str(), F_OK) != 0);
}

bool would_restart(const Options& options, Rank rank) {
  return has(options, again) && !has(options, finished) &&
         !has(options, finished + std::to_string(rank));
}

std::string launch_of(const Options& options) {
  if (has(options, first) || has(options, again) || has(options, rejoined))
    return launchers_variable(launch_variable);
  return step_of_whole_job(options.size);
}

Options without_spent_marks(Options options) {
  if (!has(options, rejoined)) return options;
  if (is_on_by_launcher("LANDFALL_RESTARTED")) options.restarted = false;
  if (is_on_by_launcher("LANDFALL_EVICT")) options.evict = false;
  return options;
}

void tell_of_join(const Options& options) {
  if (const std::string note = own_restart_note(options); !note.empty()) ::unlink(note.c_str());
  const std::string& hosts = options.hosts_file;
  if (has(options, again))
    std::ignore = std::rename((hosts + again).c_str(), (hosts + rejoined).c_str());
  if (!has(options, joined)) return;
  // It is open for reading too, so that the write cannot raise SIGPIPE.
  const os::Descriptor pipe(
      ::open((hosts + joined).c_str(), O_RDWR | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  const std::string line = command_mark() + '\n';
  std::ignore = ::write(pipe.get(), line.data(), line.size());
}

}  // namespace landfall::bootstrap::launcher_notes
