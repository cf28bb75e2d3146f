#include "launch/output_relay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <future>
#include <map>
#include <mutex>
#include <span>

#include "bootstrap/text.hpp"
#include "launch/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

constexpr int bytes_a_read = 64 << 10;
/// A longer line is broken, so that a rank that never ends one cannot fill our memory.
constexpr std::size_t longest_line_bytes = 1 << 20;
/// Each fork copies the descriptor table, and 2,000 pipes in it double the time to start a rank.
constexpr std::size_t max_pipes_per_table = 512;

os::Descriptor open_pipe(const fs::path& path, int access) {
  return os::Descriptor(checked(::open(path.c_str(), access | O_NONBLOCK | O_CLOEXEC),
                                "open a pipe for a rank's output (see ulimit -n)"));
}

void make_pipe(const fs::path& path) {
  checked(::mkfifo(path.c_str(), S_IRUSR | S_IWUSR), "make a pipe for a rank's output");
}

std::size_t unread_bytes_in(const os::Descriptor& pipe) {
  int count = 0;
  ::ioctl(pipe.get(), FIONREAD, &count);
  return count;
}

ssize_t read_watched(const LabelledPipe& pipe, int fd, std::span<char> bytes) {
  return pipe.farewell->watch(bytes, [&] { return ::read(fd, bytes.data(), bytes.size()); });
}

class LineReader {
 public:
  explicit LineReader(LabelledPipe* pipe) : pipe_(*pipe), fd_(open_pipe(pipe->path, O_RDONLY)) {
    std::error_code lacks_proc;
    const fs::path lasting =
        "/proc" / fs::read_symlink("/proc/thread-self", lacks_proc) / "fd" / std::to_string(fd());
    if (!lacks_proc && ::prctl(PR_GET_DUMPABLE) == 1) pipe->path = lasting;
  }

  [[nodiscard]] int fd() const { return fd_.get(); }

  /// Returns false if there was nothing.
  bool copy_some() {
    std::array<char, bytes_a_read> bytes;
    const auto read = [&] { return pipe_.seams->read(pipe_, fd(), bytes); };
    ssize_t count = read();
    if (count == 0) {
      finish_line();
      count = read();
    }
    if (count > 0) copied_bytes_ += count;
    if (count > 0) print_lines({bytes.data(), static_cast<std::size_t>(count)});
    if (count == 0 || unfinished_.size() >= longest_line_bytes) finish_line();
    return count > 0;
  }

  /// No more than the pipe holds, since a process that outlived the job may go on writing.
  void copy_the_rest() {
    const std::size_t most_bytes =
        copied_bytes_ + pipe_.seams->held_bytes() + std::max(::fcntl(fd(), F_GETPIPE_SZ), 0);
    while (copied_bytes_ < most_bytes && copy_some()) continue;
    finish_line();
  }

 private:
  void finish_line() {
    if (!unfinished_.empty()) print_lines("\n");
  }

  void print_lines(std::string_view text) {
    std::string lines;
    bool wants_receipt = false;
    for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos;) {
      unfinished_.append(text.substr(0, end));
      text.remove_prefix(end + 1);
      if (pipe_.farewell->strip(unfinished_)) continue;
      if (bootstrap::trim(unfinished_).ends_with(receipt::request)) {
        wants_receipt = true;
      } else if (!pipe_.farewell->is_echo(unfinished_)) {
        lines.append(pipe_.label).append(unfinished_).push_back('\n');
      }
      unfinished_.clear();
    }
    unfinished_.append(text);
    print_whole(pipe_.destination, lines);
    if (!wants_receipt) return;
    using enum receipt::Answer;
    *pipe_.answer = is_all_written(pipe_.destination) ? written : refused;
  }

  LabelledPipe pipe_;
  os::Descriptor fd_;
  std::string unfinished_;
  std::size_t copied_bytes_ = 0;
};

/// One thread's share of the pipes.
class Shard {
 public:
  Shard(std::span<LabelledPipe* const> pipes, const fs::path& stop_path)
      : epoll_(checked(::epoll_create1(EPOLL_CLOEXEC), "watch the ranks' output")),
        stop_(open_pipe(stop_path, O_RDONLY)),
        readers_(pipes.begin(), pipes.end()) {
    checked(watch(EPOLL_CTL_ADD, stop_.get(), nullptr), "watch the ranks' output");
    for (LineReader& reader : readers_) {
      checked(watch(EPOLL_CTL_ADD, reader.fd(), &reader), "watch a rank's output");
    }
  }

  void copy_until_stopped() {
    for (;;) {
      epoll_event event{};
      if (::epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
      auto* reader = static_cast<LineReader*>(event.data.ptr);
      if (reader == nullptr) break;
      // Registering again moves a busy pipe to the back of epoll's ready list.
      if (reader->copy_some()) watch(EPOLL_CTL_MOD, reader->fd(), reader);
    }
    for (LineReader& reader : readers_) reader.copy_the_rest();
  }

 private:
  /// Edge-triggered, because a pipe stays hung up between a rank's processes.
  int watch(int operation, int fd, LineReader* reader) const {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = reader}};
    return ::epoll_ctl(epoll_.get(), operation, fd, &event);
  }

  os::Descriptor epoll_;
  os::Descriptor stop_;
  std::vector<LineReader> readers_;
};

void relay(std::span<LabelledPipe* const> pipes, const fs::path& stop_path, bool own_table,
           std::promise<void> opened) {
  try {
    if (own_table) {
      // A handler that ran on this thread would not find its descriptors.
      sigset_t handled;
      ::sigfillset(&handled);
      for (const int own : {SIGPIPE, SIGTTOU, SIGSEGV, SIGBUS}) ::sigdelset(&handled, own);
      ::pthread_sigmask(SIG_BLOCK, &handled, nullptr);
      checked(::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE),
              "relay the output of so many ranks (see ulimit -n)");
    }
    Shard shard(pipes, stop_path);
    opened.set_value();
    shard.copy_until_stopped();
  } catch (const std::system_error&) {
    opened.set_exception(std::current_exception());
  }
}

std::size_t pipes_per_table() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 2, 1, max_pipes_per_table);
}

bool same_file(int one, int other) {
  struct stat first {};
  struct stat second {};
  return ::fstat(one, &first) == 0 && ::fstat(other, &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

}  // namespace

void Seams::add(const fs::path& pipe) {
  const os::Descriptor file = open_pipe(pipe, O_RDONLY);
  const std::scoped_lock lock(mutex_);
  const std::uint64_t offset = read_bytes_ + held_.size() + unread_bytes_in(file);
  if (offsets_.empty() || offsets_.back() != offset) offsets_.push_back(offset);
}

ssize_t Seams::read(const LabelledPipe& pipe, int fd, std::span<char> bytes) {
  const std::scoped_lock lock(mutex_);
  if (!offsets_.empty() && offsets_.front() == read_bytes_) {
    offsets_.pop_front();
    return 0;
  }
  const std::uint64_t room = offsets_.empty() ? bytes.size() : offsets_.front() - read_bytes_;
  bytes = bytes.first(std::min<std::uint64_t>(room, bytes.size()));
  ssize_t count = std::min(std::ssize(held_), std::ssize(bytes));
  std::copy_n(held_.begin(), count, bytes.begin());
  held_.erase(held_.begin(), held_.begin() + count);
  if (count == 0) count = read_watched(pipe, fd, bytes);
  if (count > 0) read_bytes_ += count;
  return count;
}

Seams::Level Seams::level(const fs::path& pipe) {
  const os::Descriptor file = open_pipe(pipe, O_RDWR);
  const std::scoped_lock lock(mutex_);
  pollfd room{.fd = file.get(), .events = POLLOUT, .revents = 0};
  return {read_bytes_ + held_.size() + unread_bytes_in(file), ::poll(&room, 1, 0) == 0};
}

std::size_t Seams::hold(const LabelledPipe& pipe) {
  const os::Descriptor file = open_pipe(pipe.path, O_RDONLY);
  const std::scoped_lock lock(mutex_);
  // The byte that stays in the pipe wakes the reader, for as long as any are held.
  std::vector<char> bytes(std::max<std::size_t>(unread_bytes_in(file), 1) - 1);
  bytes.resize(std::max<ssize_t>(read_watched(pipe, file.get(), bytes), 0));
  held_.insert(held_.end(), bytes.begin(), bytes.end());
  return bytes.size();
}

std::size_t Seams::held_bytes() {
  const std::scoped_lock lock(mutex_);
  return held_.size();
}

OutputRelay::OutputRelay(const std::vector<LabelledPipe*>& pipes, const fs::path& scratch) {
  const fs::path stop_path = scratch / "stop";
  make_pipe(stop_path);
  stop_pipe_ = open_pipe(stop_path, O_RDWR);
  for (const LabelledPipe* pipe : pipes) make_pipe(pipe->path);

  // Each destination has its own threads, so that errors appear while nobody reads the output.
  std::map<std::FILE*, std::vector<LabelledPipe*>> by_destination;
  for (LabelledPipe* pipe : pipes) by_destination[pipe->destination].push_back(pipe);
  const std::size_t share = pipes_per_table();
  try {
    for (const auto& [destination, own] : by_destination) {
      for (std::size_t first = 0; first < own.size(); first += share) {
        std::promise<void> opened;
        std::future<void> ready = opened.get_future();
        threads_.emplace_back(relay,
                              std::span(own).subspan(first, std::min(share, own.size() - first)),
                              stop_path, pipes.size() > share, std::move(opened));
        ready.get();
      }
    }
  } catch (...) {
    stop();
    throw;
  }
}

OutputRelay::~OutputRelay() { stop(); }

void OutputRelay::stop() {
  std::ignore = ::write(stop_pipe_.get(), "", 1);
  threads_.clear();
}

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

}  // namespace landfall::launch
