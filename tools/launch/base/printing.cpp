#include "launch/base/printing.hpp"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <future>

namespace landfall::launch {
namespace {

bool same_file(int one, int other) {
  struct stat first {};
  struct stat second {};
  return ::fstat(one, &first) == 0 && ::fstat(other, &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

}  // namespace

bool is_all_written(std::FILE* destination) {
  // A pipe or a terminal cannot be synced.
  return std::ferror(destination) == 0 &&
         (::fdatasync(::fileno(destination)) == 0 || errno == EINVAL);
}

void print_whole(std::FILE* destination, std::string_view text) {
  static const bool one_file = same_file(STDOUT_FILENO, STDERR_FILENO);
  static std::mutex output;
  static std::mutex errors;
  const std::scoped_lock lock(destination == stdout || one_file ? output : errors);
  std::fflush(destination);
  // The stream may be a non-blocking pipe, on which stdio would drop what does not fit.
  const int fd = ::fileno(destination);
  while (!text.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(fd, text.data(), text.size()));
    if (written < 0 && errno != EAGAIN) break;
    pollfd room{.fd = fd, .events = POLLOUT, .revents = 0};
    if (written < 0) ::poll(&room, 1, -1);
    if (written > 0) text.remove_prefix(written);
  }
  if (text.empty()) return;
  // This fails too, and so marks the stream for whoever checks it at the end.
  std::fwrite(text.data(), 1, text.size(), destination);
  std::fflush(destination);
}

Printer::Printer(std::FILE* destination) : thread_(&Printer::run, this, destination) {}

Printer::~Printer() {
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Printer::print(std::string text, std::function<void()> then) {
  const std::scoped_lock lock(mutex_);
  queue_.emplace_back(std::move(text), std::move(then));
  changed_.notify_one();
}

void Printer::drain() {
  const auto printed = std::make_shared<std::promise<void>>();
  const std::future<void> end = printed->get_future();
  print({}, [printed] { printed->set_value(); });
  end.wait();
}

void Printer::run(std::FILE* destination) {
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_closed_ || !queue_.empty(); });
    if (queue_.empty()) return;
    const auto [text, then] = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    if (!text.empty()) print_whole(destination, text);
    if (then) then();
  }
}

}  // namespace landfall::launch
