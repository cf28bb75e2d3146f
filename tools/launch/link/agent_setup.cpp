#include "launch/link/agent_setup.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <unistd.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "bootstrap/environment.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AgentSetup, errand, job_dir, typed_folder, record, command,
                                   folder, variables, secret, hosts, job_id, supervisor, port,
                                   patience, slow_after_ms, place, attempt, launch, doomed_boot,
                                   is_on_trial, is_direct, is_task, remote_start, program, logins,
                                   names, agents_port, keeper_port, printed, work, address)

namespace {

/// For any login shell. csh expands a ! even within quotes.
std::string shell_line(const Command& words) {
  std::string line = "exec";
  for (const std::string& word : words)
    line += " '" + absl::StrReplaceAll(word, {{"'", R"('\'')"}, {"!", R"('\!')"}}) + "'";
  return line;
}

}  // namespace

void AgentSetup::take_the_working_folder() {
  folder = std::filesystem::current_path();
  const std::unique_ptr<char, void (*)(void*)> typed(::get_current_dir_name(), std::free);
  typed_folder = typed && typed.get() != folder ? typed.get() : "";
}

void AgentSetup::find_the_working_folder() {
  std::error_code is_missing;
  if (typed_folder.empty() || std::filesystem::is_directory(folder, is_missing) ||
      !std::filesystem::is_directory(typed_folder, is_missing))
    return;
  if (job_dir.starts_with(folder + '/')) job_dir.replace(0, folder.size(), typed_folder);
  folder = typed_folder;
}

// Not as JSON text, since an argument need not be UTF-8.
std::string AgentSetup::encode() const {
  std::string bytes;
  nlohmann::json::to_cbor(*this, bytes);
  return bytes;
}

AgentSetup AgentSetup::decode(const std::string& bytes) {
  return nlohmann::json::from_cbor(bytes).get<AgentSetup>();
}

wire::Secret AgentSetup::key() const {
  return bootstrap::with_name(bootstrap::secret_from_text(secret),
                              fmt::format("agents {} of {}", link_format, job_id), "");
}

std::uint64_t AgentSetup::hash_of_layout() const {
  std::string text = hosts + '\n' + work;
  for (const char* name : {"LANDFALL_SIZE", "LANDFALL_RECOVERS", "LANDFALL_STAGE"})
    text += '\n' + (variables.contains(name) ? variables.at(name) : "");
  return bootstrap::hash_of_stage(text);
}

Command AgentSetup::command_for(std::uint32_t other_place) const {
  const std::string& login = logins.at(other_place);
  if (login.empty()) return {"/proc/self/exe", "agent", "--link", link_format};
  constexpr const char* script =
      R"sh([ -x "$1" ] || set -- landfall; command -v "$1" >/dev/null && exec "$1" agent --link "$0"; )sh"
      R"sh(echo "landfall: this host lacks the landfall command: install it" >&2; exit 127)sh";
  return wrapped(remote_start,
                 {login, shell_line({"/bin/sh", "-c", script, link_format, program})});
}

std::string AgentSetup::id_of_ranks() const {
  return fmt::format("{}{}{:016x}", job_id, job_id.empty() ? "" : ".", launch);
}

std::string port_in_use(std::uint16_t port) {
  return fmt::format("port {}, on which the job's agents are to call, is in use, as by another job",
                     port);
}

std::chrono::seconds patience_with_silence() {
  using std::chrono::seconds;
  const auto timeout = std::chrono::ceil<seconds>(bootstrap::peer_timeout_from_environment());
  return 5 * std::clamp(timeout, seconds(6), seconds(86'400)) + seconds(4);
}

}  // namespace landfall::launch
