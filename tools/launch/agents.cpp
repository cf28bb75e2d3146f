#include "launch/agents.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/eventfd.h>

#include <csignal>

#include "launch/system.hpp"

namespace landfall::launch {
namespace {

os::Descriptor owned(int file) {
  return os::Descriptor(checked(file, "reach a rank through its host's agent (see ulimit -n)"));
}

os::Descriptor copy_of(int file) { return owned(::fcntl(file, F_DUPFD_CLOEXEC, 0)); }

os::Descriptor writing_to(const std::filesystem::path& pipe) {
  return owned(::open(pipe.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

class Agents::Handle final : public DistantProcess {
 public:
  Handle(Agents& agents, std::shared_ptr<Errand> errand)
      : agents_(agents), errand_(std::move(errand)) {}

  std::optional<Exit> exit() override {
    const std::scoped_lock lock(agents_.mutex_);
    return errand_->exit;
  }

  /// No more of its output is written once this returns.
  void kill() override {
    const std::scoped_lock lock(agents_.mutex_);
    if (errand_->exit) return;
    errand_->exit = Exit{128 + SIGKILL, SIGKILL};
    for (Connection& connection : agents_.connections_) connection.trunk.remove(errand_->number);
    ::eventfd_write(agents_.bell_.get(), 1);
  }

 private:
  Agents& agents_;
  std::shared_ptr<Errand> errand_;
};

Agents::Agents(Plan plan)
    : plan_(std::move(plan)), bell_(owned(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {
  for (std::size_t i = 0; i < plan_.hosts.size(); ++i) {
    const std::size_t family = plan_.fan_out == 0 ? 0 : i / plan_.fan_out;
    hosts_[plan_.hosts[i]].parent = family == 0 ? "" : plan_.hosts[family - 1];
  }
  Pipe down = Pipe::open();
  Pipe up = Pipe::open();
  // It needs no guardian, since its input ends with this process.
  root_.emplace(ProcessSpec{.command = {plan_.program, "agent", Trunk::format},
                            .input = down.reading.get(),
                            .open_outputs = {up.writing.get(), -1}});
  connections_.push_back({{std::move(up.reading), std::move(down.writing), /*is_agent=*/false}});
  thread_ = std::jthread(std::bind_front(&Agents::serve, this));
}

Agents::~Agents() {
  thread_.request_stop();
  ::eventfd_write(bell_.get(), 1);
  thread_.join();
  connections_.clear();
  if (root_) root_->wait_until_stopped();
}

std::unique_ptr<Process> Agents::start(const ProcessSpec& spec) {
  const std::string& host = spec.command.at(plan_.remote_start.size());
  const std::scoped_lock lock(mutex_);
  if (!hosts_.contains(host)) return std::make_unique<Process>(spec);
  const auto errand = std::make_shared<Errand>(Errand{
      spec.command, {copy_of(spec.input), writing_to(spec.output), writing_to(spec.errors)}});
  hosts_[host].errors = spec.errors;
  connection_for(host).errands.push_back(errand);
  ::eventfd_write(bell_.get(), 1);
  return std::make_unique<Process>(std::make_unique<Handle>(*this, errand));
}

void Agents::disconnect(const std::string& host, std::chrono::seconds silence) {
  const std::scoped_lock lock(mutex_);
  Connection* const connection = hosts_.contains(host) ? hosts_[host].connection : nullptr;
  if (connection == nullptr ||
      std::chrono::steady_clock::now() - connection->trunk.heard_at() < silence)
    return;
  hosts_[host].connection = nullptr;
  connection->trunk.end();
  connection->carrier->exit = Exit{no_connection};
  ::eventfd_write(bell_.get(), 1);
}

Agents::Connection& Agents::connection_for(const std::string& name) {
  if (hosts_[name].lacks_agent) return connections_.front();
  Host& host = hosts_[name];
  if (host.connection != nullptr) return *host.connection;
  // Only the first attempt goes through the parent, which may be lost by the time of a later one.
  Connection* const parent =
      host.parent.empty() ? nullptr : hosts_[std::exchange(host.parent, {})].connection;
  Pipe down = Pipe::open();
  Pipe up = Pipe::open();
  // If the parent fails, the attempt from here says why.
  const auto carrier =
      std::make_shared<Errand>(Errand{wrapped(plan_.remote_start, {name, plan_.agent_line}),
                                      {std::move(down.reading), std::move(up.writing),
                                       writing_to(parent == nullptr ? host.errors : "/dev/null")},
                                      /*reaches_an_agent=*/true});
  (parent == nullptr ? connections_.front() : *parent).errands.push_back(carrier);
  connections_.push_back({{std::move(up.reading), std::move(down.writing), /*is_agent=*/false},
                          carrier,
                          name,
                          parent == nullptr});
  return *(host.connection = &connections_.back());
}

void Agents::serve(const std::stop_token& stop) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    Readiness readiness;
    readiness.add(bell_, POLLIN);
    for (const Connection& connection : connections_) connection.trunk.add_interests(readiness);
    lock.unlock();
    readiness.wait();
    lock.lock();
    eventfd_t rings = 0;
    ::eventfd_read(bell_.get(), &rings);
    for (auto next = connections_.begin(); next != connections_.end();)
      next = look_after(*next, readiness) ? std::next(next) : connections_.erase(next);
  }
}

bool Agents::look_after(Connection& connection, const Readiness& readiness) {
  connection.trunk.work(readiness, [&](const Trunk::Message& message) {
    const auto errand = std::ranges::find(connection.errands, message.command, &Errand::number);
    if (int code = 0; errand != connection.errands.end() && absl::SimpleAtoi(message.text, &code))
      (*errand)->told_code = code;
  });
  const bool has_ended = connection.trunk.has_ended() && connection.carrier;
  if (has_ended) {
    if (!connection.trunk.is_greeted() && !connection.carrier->exit) return true;
    if (Host& host = hosts_[connection.host]; host.connection == &connection)
      host.connection = nullptr;
    if (!connection.trunk.is_greeted()) find_another_way(connection);
  }
  connection.errands.remove_if(
      [&](const auto& errand) { return !look_after(connection, *errand); });
  return !has_ended || !connection.errands.empty();
}

void Agents::find_another_way(Connection& connection) {
  if (connection.is_direct && connection.carrier->exit.value_or(Exit{}).code == no_connection)
    return;
  hosts_[connection.host].lacks_agent = connection.is_direct;
  try {
    std::list<std::shared_ptr<Errand>>& errands = connection_for(connection.host).errands;
    errands.splice(errands.end(), connection.errands);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): they end as unreached.
  }
  ::eventfd_write(bell_.get(), 1);
}

bool Agents::look_after(Connection& connection, Errand& errand) {
  Trunk& trunk = connection.trunk;
  if (errand.exit) {
    if (errand.number != 0) trunk.send({Trunk::Kind::kill, errand.number});
  } else if ((errand.told_code || trunk.has_ended()) && !trunk.has_unwritten_bytes(errand.number)) {
    errand.exit = Exit{errand.told_code.value_or(no_connection)};
    ::kill(::getpid(), SIGCHLD);
  } else if (errand.number == 0 && trunk.is_greeted()) {
    errand.number = ++errands_started_;
    const bool is_there = connection.carrier && !errand.reaches_an_agent;
    const Command command =
        is_there ? Command{"/bin/sh", "-c", errand.from_afar.back()} : errand.from_afar;
    trunk.send({Trunk::Kind::start, errand.number, absl::StrJoin(command, std::string(1, '\0'))});
    trunk.add_source(errand.number, STDIN_FILENO, std::move(errand.streams[STDIN_FILENO]));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
      trunk.add_sink(errand.number, stream, std::move(errand.streams.at(stream)));
  }
  if (!errand.exit) return true;
  trunk.remove(errand.number);
  errand.streams = {};
  return false;
}

}  // namespace landfall::launch
