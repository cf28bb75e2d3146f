#pragma once

#include <span>

#include "protocol/base/bundle.hpp"
#include "protocol/base/ledger.hpp"
#include "protocol/messaging/flows.hpp"

namespace landfall::protocol {

/// Brings into the cache what a group of frames or posts is about to need. It changes nothing.
///
/// Handling a message follows a chain of pointers, from a table to an operation and on to its
/// buffer, and after a pause each link of that chain is a cache miss. Taking one link at a time for
/// a whole group lets those misses overlap. See journal/record-rate.md.
class Lookahead {
 public:
  static constexpr std::size_t group_size = 16;

  Lookahead(const Ledger& ledger, Table<SourceBucket>& receives, Table<SendQueue>& sends)
      : ledger_(ledger), receives_(receives), sends_(sends) {}

  /// For the first `group_size` frames in `bytes`, which need be neither verified nor whole.
  void prepare_for_frames(Rank peer, std::span<const std::byte> bytes);
  /// For the sends and receives among `first` and the jobs behind it, `group_size` in all.
  void prepare_for_posts(const Job& first);
  /// For completing the members.
  void prepare_for_release(const Bundle& bundle);

 private:
  void prepare_for_messages(std::span<const Key> keys);
  void prepare_for_confirms(std::span<const std::uint64_t> ids);

  const Ledger& ledger_;
  Table<SourceBucket>& receives_;
  Table<SendQueue>& sends_;
};

}  // namespace landfall::protocol
