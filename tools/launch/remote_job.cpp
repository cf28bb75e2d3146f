#include "launch/remote_job.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <sys/random.h>
#include <sys/resource.h>

#include "landfall/hosts.hpp"
#include "launch/rank_set.hpp"
#include "launch/supervisor.hpp"

namespace landfall::launch {
namespace {

// Runs on the rank's host, in a session of its own, with the working folder and the command as its
// arguments. The secret and the hosts file come on standard input, so no command line shows them.
// A background loop then passes on the signals named there, and ends the rank when the input ends,
// which it does however the launcher goes. One line, for the sake of login shells such as csh.
constexpr const char* keeper =
    R"(cd "$1" && folder=$(mktemp -d) || exit; shift; )"
    R"(export LANDFALL_SECRET_FILE="$folder/secret" LANDFALL_HOSTS="$folder/hosts"; )"
    R"(for file in "$LANDFALL_SECRET_FILE" "$LANDFALL_HOSTS"; do )"
    R"(read -r text && (umask 077; echo "$text" | base64 -d >"$file") || )"
    R"({ rm -r "$folder"; exit 1; }; done; )"
    R"(caught="HUP INT QUIT TERM USR1 USR2"; trap "" $caught; exec 3<&0 </dev/null; )"
    R"({ while read -r signal; do kill -s "$signal" 0; done; rm -r "$folder"; kill -s KILL 0; } )"
    R"(<&3 >/dev/null 2>&1 & )"
    R"(trap : $caught; (exec "$@" 3<&-); code=$?; )"
    R"(rm -r "$folder"; trap "" TERM; kill -s TERM 0; exit $code)";

std::string shell_line(const Command& words) {
  std::string line = "exec";
  for (const std::string& word : words) {
    line += " '" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
  }
  return line;
}

std::string random_hex(std::size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  checked(::getrandom(bytes.data(), bytes.size(), 0), "draw random bytes");
  return absl::BytesToHexString(bytes);
}

std::string secret_text(const Environment& environment) {
  const auto named = environment.find("LANDFALL_SECRET_FILE");
  if (named == environment.end() || named->second.empty()) return random_hex(32);
  std::string text = contents_of(named->second);
  if (text.empty()) {
    throw std::invalid_argument(
        fmt::format("the secret file {} is missing, empty or not readable", named->second));
  }
  return text;
}

/// NAME=value for each option that the user has set, and for an id that no earlier job had.
Command option_assignments(Environment environment) {
  for (const char* ours : {"RANK", "SIZE", "JOB_DIR", "HOSTS", "HOST_LIST", "SECRET_FILE"}) {
    environment.erase(std::string("LANDFALL_") + ours);
  }
  if (std::string& id = environment["LANDFALL_JOB_ID"]; id.empty()) id = random_hex(8);
  Command assignments;
  for (const auto& [name, value] : environment) {
    if (name.starts_with("LANDFALL_")) assignments.push_back(fmt::format("{}={}", name, value));
  }
  return assignments;
}

/// The launcher holds a socket for each remote rank.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int run_remote_job(const RemoteJobSpec& spec, unsigned restarts) {
  const std::vector<HostSlot> slots = read_hosts_file(spec.hosts_file);
  const Rank size = spec.ranks != 0 ? spec.ranks : static_cast<Rank>(slots.size());
  if (size > slots.size()) {
    throw std::invalid_argument(fmt::format("{} has room for {} ranks, not {}: add hosts or slots",
                                            spec.hosts_file, slots.size(), size));
  }
  const Environment environment = current_environment();
  const std::string input = fmt::format("{}\n{}\n", absl::Base64Escape(secret_text(environment)),
                                        absl::Base64Escape(contents_of(spec.hosts_file)));
  const Command with_options = wrapped({"env"}, option_assignments(environment));
  const Command kept = wrapped(
      {"setsid", "--wait", "/bin/sh", "-c", keeper, "landfall", std::filesystem::current_path()},
      spec.command);

  raise_descriptor_limit();
  const Guardian guardian({});
  RankSet ranks(size, Output::labelled, guardian);
  for (Rank rank = 0; rank < size; ++rank) {
    const Command place{fmt::format("LANDFALL_RANK={}", rank),
                        fmt::format("LANDFALL_SIZE={}", size)};
    const std::string line = shell_line(wrapped(wrapped(with_options, place), kept));
    const HostSlot& slot = slots[rank];
    ranks.start(rank, {.command = wrapped(spec.remote_start,
                                          {slot.login.empty() ? slot.host : slot.login, line}),
                       .remote_input = input});
  }
  return supervise(ranks, restarts);
}

}  // namespace landfall::launch
