#include "membership/lifelines.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "os/socket.hpp"

namespace landfall::membership {
namespace {

constexpr char mark = 0;
constexpr char farewell = 1;

}  // namespace

Lifeline::~Lifeline() {
  if (socket_ && ::send(socket_->get(), &farewell, 1, MSG_NOSIGNAL) != 1) let_go();
}

void Lifeline::renew(std::shared_ptr<os::Descriptor> socket) {
  ::send(socket->get(), &mark, 1, MSG_NOSIGNAL);
  let_go();
  socket_ = std::move(socket);
}

void Lifeline::let_go() {
  if (socket_) os::reset_on_close(*socket_);
  socket_.reset();
}

Lifelines::Lifelines() : most_(bootstrap::descriptor_limit() / 4) {}

void Lifelines::hold(const wire::Member& process, std::shared_ptr<os::Descriptor> socket) {
  // The last one stays until the rank resets it, since the rank may die before it marks this one.
  if (held_.count(process.life) > 1) held_.erase(held_.lower_bound(process.life));
  if (held_.size() < most_ || held_.contains(process.life))
    held_.emplace(process.life, Held{process, std::move(socket)});
}

std::vector<Lifelines::End> Lifelines::find_ends() {
  std::vector<pollfd> sockets;
  sockets.reserve(held_.size());
  for (const auto& [life, held] : held_) sockets.push_back({held.socket->get(), POLLIN, 0});
  ::poll(sockets.data(), sockets.size(), 0);

  std::vector<End> ends;
  auto next = held_.begin();
  for (const pollfd& socket : sockets) {
    const auto line = next++;
    if (socket.revents == 0) continue;
    char byte = mark;
    const ssize_t read = ::recv(socket.fd, &byte, 1, 0);
    if (byte == farewell || (read == 0 && line->second.is_marked))
      ends.push_back({line->second.process, byte == farewell});
    line->second.is_marked = true;
    if (read <= 0 || byte == farewell) held_.erase(line);
  }
  return ends;
}

}  // namespace landfall::membership
