#pragma once

#include <atomic>
#include <latch>
#include <memory>

#include "traffic/traffic.hpp"

namespace landfall::programs {

/// Keeps one transfer of each of `sizes` in flight between two ranks. Every rank makes one, and the
/// transfers end when the receiver destroys its own.
class Stream {
 public:
  Stream(const Node& node, Rank from, Rank to, std::vector<std::size_t> sizes)
      : channel_(node.channel(1 + from * node.size() + to)),
        receives_(node.rank() == to),
        peer_(receives_ ? from : to),
        sizes_(std::move(sizes)) {
    if (node.rank() != from && !receives_) sizes_.clear();
    if (receives_) inboxes_ = std::vector<Bytes>(sizes_.begin(), sizes_.end());
    open_slots_ = std::make_shared<std::latch>(sizes_.size());
    for (std::size_t slot = 0; slot < sizes_.size(); ++slot) post(slot);
  }

  ~Stream() {
    if (receives_) channel_.revoke("the experiment is over");
    open_slots_->wait();
  }

  [[nodiscard]] const std::atomic<std::uint64_t>& bytes() const { return bytes_; }

 private:
  void post(std::size_t slot) {
    Callback again = [this, slot](const Completion& done) {
      // The copy keeps the latch alive while the destructor, which it wakes, runs.
      if (done.error.code == ErrorCode::revoked) return std::shared_ptr(open_slots_)->count_down();
      if (!done.ok()) fail(done.error.message);
      if (receives_) verify(slot, inboxes_[slot]);
      bytes_ += done.size;
      post(slot);
    };
    if (receives_) {
      channel_.receive(peer_, slot, inboxes_[slot], std::move(again));
    } else {
      channel_.send(peer_, slot, payload(slot, sizes_[slot]), std::move(again));
    }
  }

  Channel channel_;
  bool receives_;
  Rank peer_;
  std::vector<std::size_t> sizes_;
  std::vector<Bytes> inboxes_;
  std::shared_ptr<std::latch> open_slots_;
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace landfall::programs
