#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "landfall/view.hpp"

namespace landfall::detail {

/// The newest view's notice, and those that wait for one. Any thread may use it.
class Notices {
 public:
  /// The callback of one `View::on_notice`, which only the first `tell` runs.
  class Listener {
   public:
    Listener(Channel channel, Callback callback)
        : channel_(std::move(channel)), callback_(std::move(callback)) {}
    void tell(Error error);

   private:
    Channel channel_;
    Callback callback_;
    std::atomic<bool> is_told_ = false;
  };

  [[nodiscard]] Notice of(std::uint64_t view) const;
  void set(std::uint64_t view, Notice notice);
  /// Its owner tells it if the view ends first.
  void add(std::uint64_t view, const std::shared_ptr<Listener>& listener);

 private:
  mutable std::mutex mutex_;
  std::uint64_t view_ = 0;
  Notice notice_;
  std::vector<std::weak_ptr<Listener>> listeners_;
};

}  // namespace landfall::detail
