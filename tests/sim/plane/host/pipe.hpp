#pragma once

#include "tests/sim/plane/host/files.hpp"

namespace landfall::sim::plane {

/// One process's hold on an end of a pipe or of a Unix socket. Both carry bytes either way, at
/// once, and never fill.
class Pipe final : public Stream {
 public:
  using Watcher = std::function<void(std::string_view)>;

  /// It has no other end, as a new socket.
  explicit Pipe(Process& owner);

  static std::array<std::shared_ptr<Pipe>, 2> open(Process& owner);
  /// One whose other end is always read, as a terminal's.
  static std::shared_ptr<Pipe> open_to(Process& owner, Watcher watcher);
  /// As a child inherits it. The end is closed once no process holds it.
  std::shared_ptr<Pipe> share_with(Process& other);

  // Under an abstract name. These return an errno value or 0. A call only finds out who listens.
  int listen_as(const std::string& name);
  int call(const std::string& name);
  [[nodiscard]] pid_t callee() const { return callee_; }

  ssize_t write(std::string bytes) override;
  ssize_t read(std::span<const iovec> into) override;
  void shut_down() override;
  void close() override;
  [[nodiscard]] std::uint32_t events() const override;
  [[nodiscard]] std::size_t unread_bytes() const override { return own_->unread.size(); }
  /// The same for both ends, as an inode's.
  [[nodiscard]] std::uint64_t number() const { return own_->number; }

 private:
  struct End {
    std::uint64_t number = 0;
    std::vector<Pipe*> holders{};
    std::string unread{};
    Watcher watcher{};
    bool has_stopped_writing = false;

    void note_change() const;
  };

  std::shared_ptr<End> own_;
  std::shared_ptr<End> other_;
  std::string name_;
  pid_t callee_ = 0;
};

}  // namespace landfall::sim::plane
