#include "launch/base/printing.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <future>
#include <utility>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::launch {
namespace {

struct Account {
  std::atomic<std::uint64_t> printed_bytes = 0;
  /// The kernel reports a failed sync only once.
  std::atomic<bool> has_failed = false;
  std::mutex mutex;  ///< For the rest.
  std::filesystem::path path;
  bool is_name_synced = false;
  /// The bytes printed and the file's size, at the last sync.
  std::pair<std::uint64_t, std::uint64_t> synced{};
};

/// They are never destroyed, since threads that wait for a disk are left behind at the exit.
Account& account_of(std::FILE* stream) {
  static auto* const accounts = new std::array<Account, 2>;
  return accounts->at(stream == stdout ? 0 : 1);
}

bool are_the_same(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

bool same_file(int one, int other) {
  struct stat first {};
  struct stat second {};
  return ::fstat(one, &first) == 0 && ::fstat(other, &second) == 0 && are_the_same(first, second);
}

}  // namespace

bool sync_file(int fd) { return ::fdatasync(fd) == 0 || errno == EINVAL; }

bool sync_names_in(const std::filesystem::path& folder) {
  const os::Descriptor names(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return names && (::fsync(names.get()) == 0 || errno == EINVAL);
}

void tie_to_file(std::FILE* stream, const std::filesystem::path& path) {
  Account& account = account_of(stream);
  const std::scoped_lock lock(account.mutex);
  account.path = path;
}

Synced sync_stream(std::FILE* stream) {
  Account& account = account_of(stream);
  const std::scoped_lock lock(account.mutex);
  const std::uint64_t printed = account.printed_bytes;
  struct stat file {};
  bool is_written = ::fstat(::fileno(stream), &file) == 0;
  Synced result{.size = static_cast<std::uint64_t>(file.st_size)};
  if (const std::pair now(printed, result.size); std::exchange(account.synced, now) != now)
    is_written = sync_file(::fileno(stream)) && is_written;
  if (!account.path.empty()) {
    struct stat named {};
    const bool has_name = ::stat(account.path.c_str(), &named) == 0 && are_the_same(file, named);
    result.is_cut = has_name && result.size < printed;
    if (!has_name || result.is_cut) result.size = 0;
    is_written = is_written && has_name && !result.is_cut;
    if (!std::exchange(account.is_name_synced, true))
      is_written = is_written && sync_names_in(account.path.parent_path());
  }
  if (!is_written) account.has_failed = true;
  result.is_written = !account.has_failed && std::ferror(stream) == 0;
  return result;
}

bool has_room_for_more(std::FILE* stream) {
  constexpr off_t bytes = 256 << 10;
  const int fd = ::fileno(stream);
  struct stat file {};
  rlimit size{};
  if (::fstat(fd, &file) != 0 || ::getrlimit(RLIMIT_FSIZE, &size) != 0) return true;
  if (S_ISCHR(file.st_mode)) return ::write(fd, "", 0) == 0 || errno != ENOSPC;
  if (!S_ISREG(file.st_mode) || static_cast<rlim_t>(file.st_size + bytes) > size.rlim_cur)
    return true;
  return ::fallocate(fd, FALLOC_FL_KEEP_SIZE, file.st_size, bytes) == 0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

bool is_all_written() {
  for (std::FILE* const stream : {stdout, stderr}) sync_stream(stream);
  return !has_failed_to_write();
}

bool has_failed_to_write() {
  return account_of(stdout).has_failed || account_of(stderr).has_failed ||
         std::ferror(stdout) != 0 || std::ferror(stderr) != 0;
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
    if (written <= 0) continue;
    text.remove_prefix(written);
    account_of(destination).printed_bytes += written;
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
  add({std::move(text), std::move(then)});
}

void Printer::print_and_sync(std::string text, std::function<void()> then) {
  add({std::move(text), std::move(then), /*wants_a_sync=*/true});
}

void Printer::add(Item item) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(item));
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
    const std::deque<Item> batch = std::exchange(queue_, {});
    lock.unlock();
    std::vector<const Item*> waiting;  // For the sync, or behind one that does.
    for (const Item& item : batch) {
      if (!item.text.empty()) print_whole(destination, item.text);
      if (!item.then) continue;
      item.wants_a_sync || !waiting.empty() ? waiting.push_back(&item) : item.then();
    }
    if (!waiting.empty()) sync_stream(destination);
    for (const Item* const item : waiting) item->then();
  }
}

}  // namespace landfall::launch
