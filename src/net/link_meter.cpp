#include "net/link_meter.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <set>

namespace landfall::net {

tcp_info statistics_of(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

namespace {

void add_counts(const tcp_info& info, wire::LinkActivity& link) {
  link.bytes += info.tcpi_bytes_acked;
  link.segments += info.tcpi_data_segs_out;
  link.retransmissions += info.tcpi_total_retrans;
}

/// A receiver may take its time to acknowledge up to two segments, so those prove nothing. Nor does
/// data that waits behind a closed window, which is the receiver's doing.
bool is_congested(const tcp_info& info, unsigned held_bytes) {
  const bool is_repairing = info.tcpi_retransmits > 0 || info.tcpi_retrans > 0;
  return info.tcpi_unacked > 0 && (is_repairing || held_bytes > 2 * info.tcpi_snd_mss);
}

}  // namespace

LinkMeter::Entry::~Entry() {
  if (meter_ == nullptr) return;
  const std::scoped_lock lock(meter_->mutex_);
  hook_.unlink();
  if (meter_->has_been_read_) add_counts(statistics_of(descriptor_), meter_->totals_[peer_]);
}

void LinkMeter::Entry::enter(LinkMeter& meter, int descriptor, Rank peer) {
  const std::scoped_lock lock(meter.mutex_);
  meter_ = &meter;
  descriptor_ = descriptor;
  peer_ = peer;
  meter.entries_.push_back(*this);
}

void LinkMeter::sample() {
  const std::scoped_lock lock(mutex_);
  std::set<Rank> congested;
  for (Entry& entry : entries_) {
    if (!entry.may_hold_data_.exchange(false, std::memory_order_relaxed)) continue;
    unsigned held_bytes = 0;
    ioctl(entry.descriptor_, SIOCOUTQ, &held_bytes);
    if (held_bytes == 0) continue;
    entry.note_write();
    if (is_congested(statistics_of(entry.descriptor_), held_bytes)) congested.insert(entry.peer_);
  }
  for (const Rank peer : congested) ++totals_[peer].congested;
}

std::map<Rank, wire::LinkActivity> LinkMeter::read() {
  const std::scoped_lock lock(mutex_);
  has_been_read_ = true;
  std::map<Rank, wire::LinkActivity> links = totals_;
  for (const Entry& entry : entries_) {
    const tcp_info info = statistics_of(entry.descriptor_);
    wire::LinkActivity& link = links[entry.peer_];
    add_counts(info, link);
    if (link.round_trip_us == 0 || info.tcpi_rtt < link.round_trip_us)
      link.round_trip_us = info.tcpi_rtt;
  }
  return links;
}

}  // namespace landfall::net
