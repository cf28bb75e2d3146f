#include "launch/agent.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <csignal>
#include <memory>

#include "launch/process.hpp"
#include "launch/system.hpp"
#include "launch/trunk.hpp"

namespace landfall::launch {
namespace {

/// As a shell reports a command that it cannot run.
constexpr int cannot_start = 127;

struct Child {
  std::unique_ptr<Process> process{};
  os::Descriptor end_signal{};  ///< Empty once it has ended.
  int exit_code = cannot_start;
};

/// If that fails, the command's standard error has the cause.
Child start(Trunk& trunk, const Trunk::Message& order) {
  Pipe errors;
  try {
    errors = Pipe::open();
    trunk.add_source(order.command, STDERR_FILENO, std::move(errors.reading));
    Pipe input = Pipe::open();
    Pipe output = Pipe::open();
    trunk.add_sink(order.command, STDIN_FILENO, std::move(input.writing));
    trunk.add_source(order.command, STDOUT_FILENO, std::move(output.reading));
    auto process = std::make_unique<Process>(
        ProcessSpec{.command = absl::StrSplit(order.text, '\0'),
                    .input = input.reading.get(),
                    .open_outputs = {output.writing.get(), errors.writing.get()}});
    os::Descriptor end_signal = process->end_signal();
    return {std::move(process), std::move(end_signal)};
  } catch (const std::system_error& error) {
    ::dprintf(errors.writing.get(), "landfall: %s\n", error.what());
    trunk.drain(order.command);
    return {};
  }
}

}  // namespace

void serve_as_agent() {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  Trunk trunk(os::Descriptor(STDIN_FILENO), os::Descriptor(STDOUT_FILENO), /*is_agent=*/true);
  std::map<std::uint32_t, Child> children;
  while (!trunk.has_ended()) {
    Readiness readiness;
    trunk.add_interests(readiness);
    for (const auto& [command, child] : children) readiness.add(child.end_signal, POLLIN);
    readiness.wait();

    trunk.work(readiness, [&](const Trunk::Message& order) {
      trunk.remove(order.command);
      children.erase(order.command);
      if (order.kind == Trunk::Kind::start) children.emplace(order.command, start(trunk, order));
    });
    for (auto next = children.begin(); next != children.end();) {
      auto& [command, child] = *next;
      if (readiness.has(child.end_signal) && child.process->own_exit()) {
        child = {.exit_code = child.process->wait().code};
        trunk.drain(command);
      }
      const bool is_over = !child.process && !trunk.has_sources(command);
      if (is_over) {
        trunk.send({Trunk::Kind::exit, command, std::to_string(child.exit_code)});
        trunk.remove(command);
      }
      next = is_over ? children.erase(next) : std::next(next);
    }
  }
}

}  // namespace landfall::launch
