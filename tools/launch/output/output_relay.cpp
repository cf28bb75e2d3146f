#include "launch/output/output_relay.hpp"

#include <fcntl.h>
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

#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

constexpr int bytes_a_read = 64 << 10;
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

class LineReader {
 public:
  explicit LineReader(LabelledPipe* pipe)
      : pipe_(*pipe), fd_(open_pipe(pipe->path, O_RDONLY)), lines_(pipe->label) {
    std::error_code lacks_proc;
    const fs::path lasting =
        "/proc" / fs::read_symlink("/proc/thread-self", lacks_proc) / "fd" / std::to_string(fd());
    if (!lacks_proc && ::prctl(PR_GET_DUMPABLE) == 1) pipe->path = lasting;
  }

  [[nodiscard]] int fd() const { return fd_.get(); }

  /// Returns false if there was nothing.
  bool copy_some() {
    std::array<char, bytes_a_read> bytes;
    const auto read = [&] { return pipe_.progress->read(fd(), bytes); };
    ssize_t count = read();
    if (count == 0) {
      print({});
      count = read();
    }
    if (count > 0) copied_bytes_ += count;
    if (count >= 0) print({bytes.data(), static_cast<std::size_t>(count)});
    return count > 0;
  }

  /// No more than the pipe holds, since a process that outlived the job may go on writing.
  void copy_the_rest() {
    const std::size_t most_bytes = copied_bytes_ + std::max(::fcntl(fd(), F_GETPIPE_SZ), 0);
    while (copied_bytes_ < most_bytes && copy_some()) continue;
    print({});
  }

 private:
  void print(std::string_view bytes) {
    if (const std::string text = lines_.add(bytes); !text.empty())
      print_whole(pipe_.destination, text);
    pipe_.progress->note_printed(pipe_.destination == stdout ? lines_.quote_unfinished() : "");
  }

  LabelledPipe pipe_;
  os::Descriptor fd_;
  Lines lines_;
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

}  // namespace

void PipeProgress::add_seam(const fs::path& pipe) {
  const std::uint64_t offset = written_to(pipe);
  const std::scoped_lock lock(mutex_);
  if (seams_.empty() || seams_.back() != offset) seams_.push_back(offset);
}

std::uint64_t PipeProgress::written_to(const fs::path& pipe) {
  const os::Descriptor file = open_pipe(pipe, O_RDONLY);
  const std::scoped_lock lock(mutex_);
  return read_bytes_ + unread_bytes_in(file);
}

void PipeProgress::note_printed(std::string quote) {
  const std::scoped_lock lock(mutex_);
  printed_bytes_ = read_bytes_;
  quote_ = std::move(quote);
}

std::optional<std::string> PipeProgress::quote_after(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  return printed_bytes_ >= bytes ? std::optional(quote_) : std::nullopt;
}

ssize_t PipeProgress::read(int fd, std::span<char> bytes) {
  const std::scoped_lock lock(mutex_);
  if (!seams_.empty() && seams_.front() <= read_bytes_) {
    seams_.pop_front();
    return 0;
  }
  const std::uint64_t room = seams_.empty() ? bytes.size() : seams_.front() - read_bytes_;
  bytes = bytes.first(std::min<std::uint64_t>(room, bytes.size()));
  const ssize_t count = ::read(fd, bytes.data(), bytes.size());
  if (count > 0) read_bytes_ += count;
  return count;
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

}  // namespace landfall::launch
