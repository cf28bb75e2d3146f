#include "launch/link/remote_start.hpp"

#include <poll.h>
#include <termios.h>

#include <utility>

#include "launch/process/input_socket.hpp"

namespace landfall::launch {
namespace {

void send_on(int stream, const Message& message) {
  const std::string line = Carrier::line_of(message);
  std::ignore = ::write(stream, line.data(), line.size());
}

}  // namespace

RemoteStart::RemoteStart(const AgentSetup& setup, const Poller& poller, std::uint64_t key,
                         int registry)
    : setup_(setup.encode()) {
  InputSocket input = InputSocket::open();
  Pipe output = Pipe::open();
  Pipe errors = Pipe::open();
  process_.emplace(ProcessSpec{.command = setup.command_for(setup.place),
                               .input = input.childs.get(),
                               .registry = registry,
                               .open_outputs = {output.writing.get(), errors.writing.get()}});
  carrier_ = std::make_shared<Carrier>(std::move(output.reading), std::move(input.ours));
  errors_.emplace(std::move(errors.reading));
  carrier_->watch(poller, key);
  errors_->watch(poller, key);
}

std::size_t RemoteStart::work(const Handlers& handlers) {
  const auto take = [&](const Message& message) {
    if (message.kind == Message::Kind::goodbye) {
      has_brought_a_goodbye_ = true;
    } else if (message.kind != Message::Kind::ready) {
      handlers.on_message(message);
    } else if (!setup_.empty()) {
      carrier_->send({.kind = Message::Kind::setup, .text = std::exchange(setup_, {})});
    }
  };
  errors_->work(take, handlers.on_errors);
  return carrier_->work(
      [&](const Message& message) {
        has_spoken_ = true;
        take(message);
      },
      [&](std::string_view line) {
        // What a login prints must not get among the job's results.
        if (const auto& print = has_spoken_ ? handlers.on_output : handlers.on_errors) print(line);
      });
}

AgentSetup receive_setup(Carrier& carrier) {
  // A terminal, as from `ssh -tt`, would echo the secret and cut long lines.
  if (termios mode{}; ::tcgetattr(STDIN_FILENO, &mode) == 0) {
    ::cfmakeraw(&mode);
    ::tcsetattr(STDIN_FILENO, TCSANOW, &mode);
  }
  // The command on the way may hold back either stream.
  const Message ready{.kind = Message::Kind::ready};
  send_on(STDERR_FILENO, ready);
  carrier.send(ready);
  constexpr int patience_ms = 35'000;
  std::optional<AgentSetup> setup;
  while (!setup) {
    if (carrier.is_closed()) throw std::runtime_error("the launcher has given this agent no job");
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
    if (::poll(&input, 1, patience_ms) == 0) {
      throw std::runtime_error(
          "the launcher does not hear this agent: --remote-start must not hold back its errors");
    }
    carrier.work([&](const Message& message) {
      if (message.kind == Message::Kind::setup) setup = AgentSetup::decode(message.text);
    });
  }
  return *setup;
}

void say_goodbye(bool is_direct) {
  send_on(STDERR_FILENO, {.kind = Message::Kind::goodbye});
  if (!is_direct) send_on(STDOUT_FILENO, {.kind = Message::Kind::goodbye});
}

}  // namespace landfall::launch
