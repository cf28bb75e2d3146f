#include "tests/sim/plane/host/pipe.hpp"

#include <cerrno>

#include "tests/sim/plane/host/network.hpp"

namespace landfall::sim::plane {
namespace {

std::uint64_t pipes_made = 0;

}  // namespace

void Pipe::End::note_change() const {
  for (Pipe* const holder : holders) holder->note_change();
}

Pipe::Pipe(Process& owner)
    : Stream(owner),
      own_(std::make_shared<End>(End{++pipes_made, {this}})),
      other_(std::make_shared<End>(End{own_->number})) {}

std::array<std::shared_ptr<Pipe>, 2> Pipe::open(Process& owner) {
  const auto one = std::make_shared<Pipe>(owner);
  const auto other = std::make_shared<Pipe>(owner);
  other->own_->number = one->number();
  one->other_ = other->own_;
  other->other_ = one->own_;
  return {one, other};
}

std::shared_ptr<Pipe> Pipe::open_to(Process& owner, Watcher watcher) {
  auto pipe = std::make_shared<Pipe>(owner);
  pipe->other_->watcher = std::move(watcher);
  return pipe;
}

std::shared_ptr<Pipe> Pipe::share_with(Process& other) {
  auto copy = std::make_shared<Pipe>(other);
  copy->own_ = own_;
  copy->other_ = other_;
  own_->holders.push_back(copy.get());
  return copy;
}

int Pipe::listen_as(const std::string& name) {
  if (!owner_.host.local_listeners.emplace(name, this).second) return EADDRINUSE;
  name_ = name;
  return 0;
}

int Pipe::call(const std::string& name) {
  const auto found = owner_.host.local_listeners.find(name);
  if (found == owner_.host.local_listeners.end()) return ECONNREFUSED;
  callee_ = found->second->owner_.id;
  return 0;
}

ssize_t Pipe::write(std::string bytes) {
  if (other_->watcher) {
    other_->watcher(bytes);
  } else {
    if (other_->holders.empty() || own_->has_stopped_writing) return -EPIPE;
    other_->unread += bytes;
    other_->note_change();
  }
  return std::ssize(bytes);
}

ssize_t Pipe::read(std::span<const iovec> into) {
  if (own_->unread.empty() && !other_->has_stopped_writing) return -EAGAIN;
  return scatter(own_->unread, into);
}

void Pipe::shut_down() {
  own_->has_stopped_writing = true;
  other_->note_change();
}

void Pipe::close() {
  if (!name_.empty()) owner_.host.local_listeners.erase(name_);
  std::erase(own_->holders, this);
  if (own_->holders.empty()) shut_down();
}

std::uint32_t Pipe::events() const {
  if (other_->has_stopped_writing) return POLLIN | POLLOUT | POLLHUP;
  return POLLOUT | (own_->unread.empty() ? 0 : POLLIN);
}

}  // namespace landfall::sim::plane
