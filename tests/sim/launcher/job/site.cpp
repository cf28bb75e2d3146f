#include "tests/sim/launcher/job/site.hpp"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "tests/sim/plane/host/pipe.hpp"
#include "tests/sim/plane/host/socket.hpp"

namespace landfall::sim::launcher {
namespace {

using Role = Task::Role;

constexpr Duration look_period = 50ms;
/// Far more than the hosts' processes have peers, so that only a loop with no pause makes them.
constexpr std::uint64_t most_calls = 1000;
constexpr Duration time_for_calls = 250ms;

}  // namespace

Site::Site(const Layout& layout, const std::filesystem::path& scratch, Witness::Condemn condemn)
    : layout(layout), witness(std::move(condemn)), scratch_(scratch) {
  // The C++ library reads the real variable.
  setenv("TMPDIR", scratch.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): no thread runs yet.
  std::ofstream hosts_file(scratch / "hosts");
  for (unsigned number = 0; number < layout.hosts + layout.spares; ++number) {
    const Host& host = network.add_host(scratch / fmt::format("host{}", number));
    hosts_file << host.address() << " slots=" << layout.slots << '\n';
  }
  std::ofstream(scratch / "secret") << std::string(64, 'a');
  std::filesystem::permissions(scratch / "secret", std::filesystem::perms::owner_read);
  kernel.program = [this] { return run_program(habits, witness); };
  kernel.after_end = [this](const Task& task) { witness.note_end(task); };
  watch_calls();
}

void Site::watch_calls() {
  for (const Host& host : network.hosts()) {
    const std::uint64_t calls = host.calls - std::exchange(calls_seen_[&host], host.calls);
    witness.require(calls <= most_calls, "no_storm_of_calls", "h{} has had {} in {} s", host.number,
                    calls, seconds(time_for_calls));
  }
  world().at(world().now() + time_for_calls, [this] { watch_calls(); });
}

Hosts Site::hosts() {
  Hosts all;
  for (Host& host : network.hosts()) all.push_back(&host);
  return all;
}

Hosts Site::working_hosts() {
  Hosts working = hosts();
  std::erase_if(working, [this](const Host* host) {
    return std::ranges::none_of(running(Role::rank, host),
                                [this](const Task* rank) { return witness.has_had_a_view(*rank); });
  });
  return working;
}

std::vector<Task*> Site::running(Role role, const Host* host) {
  std::vector<Task*> found;
  for (Task& task : kernel.tasks()) {
    if (task.is_running() && task.role == role && (host == nullptr || &task.process.host == host))
      found.push_back(&task);
  }
  return found;
}

Host& Site::supervisors_host() {
  const std::deque<Task>& tasks = kernel.tasks();
  const auto newest =
      std::ranges::find(tasks.rbegin(), tasks.rend(), Role::supervisor, &Task::role);
  return newest == tasks.rend() ? network.hosts().front() : newest->process.host;
}

Task& Site::start(Host& host, const Kernel::Words& command) {
  Task& task = kernel.start(host, command,
                            {{"TMPDIR", host.temporary_folder},
                             {"LANDFALL_SECRET_FILE", scratch_ / "secret"},
                             {"LANDFALL_JOB_ID", "job"}});
  const auto watch = [this, &task](std::string_view text) { witness.note_output(task, text); };
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    task.process.files[stream] = plane::Pipe::open_to(task.process, watch);
  return task;
}

Task& Site::start_agent(Host& host) {
  // A new one each time, as if a reboot had emptied TMPDIR.
  const std::string folder = host.temporary_folder / fmt::format("job{}", job_folders_.size());
  Kernel::Words words{"landfall", "agent", "--hosts", scratch_ / "hosts", "--job-dir", folder};
  const auto add = [&](const char* option, unsigned value) {
    words.insert(words.end(), {option, std::to_string(value)});
  };
  if (layout.restarts) {
    words.emplace_back("--restart");
    add("--max-restarts", 1000);
  }
  if (layout.shrinks) add("--min-ranks", layout.size() / 2);
  if (layout.spares > 0) add("--spare-hosts", layout.spares);
  words.emplace_back("program");
  Task& agent = start(host, words);
  job_folders_[&agent] = folder;
  return agent;
}

Task& Site::start_command(const std::string& command, const Host& about) {
  Host& host = supervisors_host();
  world().trace("the operator runs {} for h{}", command, about.number);
  const std::string& folder = job_folders_.at(running(Role::agent, &host).at(0));
  return start(host, {"landfall", command, folder, about.address()});
}

void Site::signal(Task& task, int number) {
  world().trace("{} gets SIG{}", task.process.name, sigabbrev_np(number));
  kernel.signal(task, number);
}

void Site::set_paused(const Host& host, bool is_paused) {
  for (Task& task : kernel.tasks()) {
    if (&task.process.host == &host) kernel.set_paused(task, is_paused);
  }
}

void Site::reset_connections(Task& task) {
  world().trace("the connections of {} are reset", task.process.name);
  for (const auto& [number, file] : task.process.files) {
    if (auto* const socket = dynamic_cast<plane::Socket*>(file.get())) socket->reset_both_ends();
  }
}

void Site::cut_power(Host& host) {
  world().trace("h{} loses its power", host.number);
  host.is_up = false;
  for (Task& task : kernel.tasks()) {
    if (&task.process.host == &host) kernel.signal(task, SIGKILL);
  }
}

void Site::separate(const Host& host, plane::Path path) {
  for (const Host& other : network.hosts()) network.set_path(host, other, path);
  constexpr std::array words{"reachable", "cut off", "behind a firewall"};
  world().trace("h{} is {}", host.number, words.at(static_cast<std::size_t>(path)));
}

bool Site::await(Duration limit, const std::function<bool()>& is_done) {
  for (const Time end = world().now() + limit; !is_done(); world().sleep_for(look_period)) {
    if (world().now() >= end) return false;
  }
  return true;
}

}  // namespace landfall::sim::launcher
