#include "tests/sim/plane/host/files.hpp"

#include <algorithm>
#include <cerrno>

namespace landfall::sim::plane {

void File::note_change() {
  ++changes_;
  Scheduler::instance().note_change(owner_);
}

ssize_t scatter(std::string& bytes, std::span<const iovec> into) {
  std::size_t moved = 0;
  for (const iovec& part : into)
    moved += bytes.copy(static_cast<char*>(part.iov_base), part.iov_len, moved);
  bytes.erase(0, moved);
  return static_cast<ssize_t>(moved);
}

void Counter::add(std::uint64_t count) {
  count_ += count;
  note_change();
}

void Counter::set_timer(Time time) {
  count_ = 0;
  timer_ = time;
  Scheduler::instance().at(time, [self = shared_from_this(), time] {
    if (self->timer_ == time) self->add(1);
  });
}

std::uint32_t Epoll::Watch::events() const {
  if (is_spent || ((interest.events & EPOLLET) != 0 && reported_changes == file->changes()))
    return 0;
  return file->events() & (interest.events | EPOLLERR | EPOLLHUP);
}

std::uint32_t Epoll::events() const {
  const auto is_ready = [](const auto& watch) { return watch.second.events() != 0; };
  return std::ranges::any_of(watches_, is_ready) ? POLLIN : 0;
}

int Epoll::control(int operation, int descriptor, const epoll_event* interest) {
  if (operation == EPOLL_CTL_DEL) return watches_.erase(descriptor) > 0 ? 0 : ENOENT;
  const File* const file = find_file(descriptor);
  if (file == nullptr) return EBADF;
  if (watches_.contains(descriptor) == (operation == EPOLL_CTL_ADD))
    return operation == EPOLL_CTL_ADD ? EEXIST : ENOENT;
  watches_[descriptor] = {file, *interest};
  note_change();
  return 0;
}

std::size_t Epoll::collect(std::span<epoll_event> into) {
  std::size_t count = 0;
  for (auto& [descriptor, watch] : watches_) {
    const std::uint32_t events = watch.events();
    if (events == 0 || count == into.size()) continue;
    into[count++] = {.events = events, .data = watch.interest.data};
    watch.reported_changes = watch.file->changes();
    watch.is_spent = (watch.interest.events & EPOLLONESHOT) != 0;
  }
  return count;
}

int add_file(std::shared_ptr<File> file) {
  auto& files = Scheduler::caller()->files;
  int descriptor = first_descriptor;
  for (auto taken = files.lower_bound(descriptor);
       taken != files.end() && taken->first == descriptor; ++taken)
    ++descriptor;
  files.emplace(descriptor, std::move(file));
  return descriptor;
}

void close_file(int descriptor) {
  auto& files = Scheduler::caller()->files;
  for (const auto& [number, file] : files) {
    if (auto* const epoll = dynamic_cast<Epoll*>(file.get()))
      epoll->control(EPOLL_CTL_DEL, descriptor, nullptr);
  }
  files.at(descriptor)->close();
  files.erase(descriptor);
}

}  // namespace landfall::sim::plane
