#pragma once

#include <poll.h>
#include <sys/epoll.h>
#include <sys/uio.h>

#include <span>

#include "tests/sim/plane/host/scheduler.hpp"

namespace landfall::sim::plane {

/// Lower descriptors are the real host's, such as those of a job folder's files, but for any
/// standard streams that a process has been given.
inline constexpr int first_descriptor = 1 << 24;

/// What a simulated descriptor stands for.
class File {
 public:
  explicit File(Process& owner) : owner_(owner) {}
  virtual ~File() = default;

  /// As `poll` gives them, which are the same bits as epoll's.
  [[nodiscard]] virtual std::uint32_t events() const = 0;
  virtual void close() {}
  /// How often it has changed, for those that watch its edges.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 protected:
  void note_change();

  Process& owner_;

 private:
  std::uint64_t changes_ = 1;
};

/// Bytes in order. The calls never wait, and return a count or a negated errno value.
class Stream : public File {
 public:
  using File::File;

  virtual ssize_t write(std::string bytes) = 0;
  virtual ssize_t read(std::span<const iovec> into) = 0;
  virtual void shut_down() = 0;
  [[nodiscard]] virtual std::size_t unread_bytes() const = 0;
};

/// Moves as much as fits from the front of `bytes`.
ssize_t scatter(std::string& bytes, std::span<const iovec> into);

/// An eventfd, or a timerfd.
class Counter final : public File, public std::enable_shared_from_this<Counter> {
 public:
  using File::File;

  [[nodiscard]] std::uint32_t events() const override { return count_ > 0 ? POLLIN : 0; }
  void add(std::uint64_t count);
  std::uint64_t take() { return std::exchange(count_, 0); }
  void set_timer(Time time);

 private:
  std::uint64_t count_ = 0;
  Time timer_ = never;
};

class Epoll final : public File {
 public:
  using File::File;

  [[nodiscard]] std::uint32_t events() const override;
  /// Returns an errno value, or 0.
  int control(int operation, int descriptor, const epoll_event* interest);
  std::size_t collect(std::span<epoll_event> into);

 private:
  struct Watch {
    const File* file = nullptr;
    epoll_event interest{};
    std::uint64_t reported_changes = 0;
    bool is_spent = false;

    [[nodiscard]] std::uint32_t events() const;
  };

  std::map<int, Watch> watches_;
};

/// Gives it the calling process's lowest free descriptor.
int add_file(std::shared_ptr<File> file);
void close_file(int descriptor);

/// Of the calling process. Null if it has none of that kind.
template <typename Kind = File>
Kind* find_file(int descriptor) {
  const auto& files = Scheduler::caller()->files;
  const auto found = files.find(descriptor);
  return found == files.end() ? nullptr : dynamic_cast<Kind*>(found->second.get());
}

}  // namespace landfall::sim::plane
