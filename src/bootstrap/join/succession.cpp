#include "bootstrap/join/succession.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <cstring>
#include <span>
#include <string_view>

#include "bootstrap/environment.hpp"
#include "bootstrap/join/launcher_notes.hpp"
#include "bootstrap/secret.hpp"
#include "wire/checksum.hpp"

namespace landfall::bootstrap {
namespace {

constexpr unsigned random_bits = 48;

std::uint16_t program_mark() {
  const std::string_view name = program_invocation_short_name;
  return static_cast<std::uint16_t>(wire::checksum(std::as_bytes(std::span(name))));
}

/// Each job has a folder of its own, so only with hosts can programs run one after another.
bool is_launchers_first(const Options& options) {
  const bool meets_by_hosts = !options.hosts_file.empty() || options.job_dir.empty();
  return (meets_by_hosts && is_id_of_own_step(options.job_id)) ||
         launcher_notes::says_no_restart(options);
}

/// `run` with the mark of this process's launch in its first half, if it has a launcher.
wire::Run with_launch_mark(wire::Run run, const Options& options) {
  if (const std::uint32_t mark = launcher_notes::launch_checksum(options); mark != 0) {
    std::memcpy(run.data(), &mark, run.size() / 2);
    run.front() |= 1;
  }
  return run;
}

}  // namespace

std::uint64_t make_life() {
  return std::uint64_t{program_mark()} << random_bits |
         random_value<std::uint64_t>() >> (64 - random_bits) | 1;
}

wire::Run make_run(const Options& options) {
  auto run = random_value<wire::Run>();
  run.front() |= 1;
  return with_launch_mark(run, options);
}

std::string why_no_replacement(const Options& options, const wire::Member& holder) {
  const bool is_same_program = holder.life >> random_bits == program_mark();
  // The launcher restarts a rank's whole script, and cannot know which of its programs failed.
  const bool is_asked_for = (options.restarted && !is_on_by_launcher("LANDFALL_RESTARTED")) ||
                            (options.evict && !is_on_by_launcher("LANDFALL_EVICT"));
  const bool is_same_launch = with_launch_mark(holder.run, options) == holder.run;
  if (is_asked_for) return {};
  const bool is_past_command = launcher_notes::has_for_command(options, launcher_notes::passed) &&
                               !launcher_notes::has_for_command(options, launcher_notes::waited);
  if (launcher_notes::is_done_with(options, holder.run) || is_past_command) {
    return "a job is still running, but this rank had finished its program or this one";
  }
  // It may be that program resumed, or the next one after that had done its work.
  if (launcher_notes::ran_another_command(options, holder)) {
    return fmt::format(
        "a job is still running, but this rank had another command line in it. If this process is "
        "to replace rank {} of that job, set LANDFALL_RESTARTED=1",
        holder.rank);
  }
  if (is_same_program && is_same_launch && !is_launchers_first(options)) return {};
  return fmt::format(
      "an earlier job with the same id or folder is still running, and this process {}. If it is "
      "to replace rank {} of that job, set LANDFALL_RESTARTED=1",
      is_same_program ? "was not started as a replacement" : "runs another program", holder.rank);
}

}  // namespace landfall::bootstrap
