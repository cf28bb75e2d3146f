#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "protocol/base/list.hpp"
#include "wire/observation.hpp"

struct tcp_info;

namespace landfall::net {

tcp_info statistics_of(int descriptor);

/// Reads the kernel's statistics of the connections that carry messages, by peer. Any thread may
/// call it.
class LinkMeter {
 public:
  /// A socket's entry. It must go before the socket is closed.
  class Entry {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    void enter(LinkMeter& meter, int descriptor, Rank peer);
    void note_write() { may_hold_data_.store(true, std::memory_order_relaxed); }

   private:
    friend LinkMeter;

    LinkMeter* meter_ = nullptr;
    int descriptor_ = -1;
    Rank peer_ = 0;
    std::atomic<bool> may_hold_data_ =
        false;  // Samples skip the sockets that are known to be empty.
    protocol::ListHook hook_;
  };

  /// Counts one sample for each peer to which data is queued in the network.
  void sample();
  [[nodiscard]] std::map<Rank, wire::LinkActivity> read();

 private:
  std::mutex mutex_;
  protocol::List<Entry, &Entry::hook_> entries_;
  bool has_been_read_ = false;                 // Until then, nobody needs closed sockets' counts.
  std::map<Rank, wire::LinkActivity> totals_;  // The samples, and the counts of closed sockets.
};

}  // namespace landfall::net
