#include "checkpoint/shipping.hpp"

#include <algorithm>

#include "checkpoint/failure.hpp"
#include "checkpoint/posts.hpp"

namespace landfall::checkpoint {
namespace {

/// What passes from one member to another: the blocks' entries, a byte for each in return that says
/// whether it is wanted, and then those that are.
struct Route {
  std::vector<Shipment> shipments;
  std::vector<BlockEntry> entries;
  std::vector<std::uint8_t> wants;
};

/// Posts some blocks as one run of bytes. Both ends cut it into the same messages.
template <typename Buffer>
class Stream {
 public:
  Stream(Posts& posts, Rank peer) : posts_(posts), peer_(peer) {}

  void add(decltype(Buffer().bytes()) block) {
    while (!block.empty()) {
      const std::size_t size = std::min(block.size(), most_bytes - bytes_);
      // Blocks that one save has added lie side by side.
      const auto last = pieces_.empty() ? block.first(0) : pieces_.back().bytes();
      if (!last.empty() && last.data() + last.size() == block.data()) {
        pieces_.back() = {last.data(), last.size() + size};
      } else {
        pieces_.emplace_back(block.data(), size);
      }
      block = block.subspan(size);
      bytes_ += size;
      if (++blocks_ == most_blocks || bytes_ == most_bytes) flush();
    }
  }

  void flush() {
    if (bytes_ > 0) posts_.post(peer_, Posts::blocks_tag, std::span<const Buffer>(pieces_));
    pieces_.clear();
    bytes_ = blocks_ = 0;
  }

 private:
  static constexpr std::size_t most_bytes = 32 << 20;
  static constexpr std::size_t most_blocks = 4096;

  Posts& posts_;
  Rank peer_;
  std::vector<Buffer> pieces_;
  std::size_t bytes_ = 0;
  std::size_t blocks_ = 0;
};

/// The transfers may outlast a failed call, so each keeps this.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  explicit Exchange(KeptParts held) : held_(std::move(held)) {}

  /// False if there was no memory for what was offered.
  bool run(const Group& group, std::span<const Shipment> shipments, const KeptParts& last,
           Check meanwhile) {
    for (const Shipment& each : shipments) {
      if (each.blocks == 0 && each.to == group.seat())
        received.emplace(each.part, std::make_shared<KeptPart>(std::vector<BlockEntry>()));
      if (each.blocks == 0) continue;
      (each.to == group.seat() ? in_[group.rank_at(each.from)] : out_[group.rank_at(each.to)])
          .shipments.push_back(each);
    }
    Posts posts(group, shared_from_this());
    exchange_entries(posts);
    const bool has_room = make_room(last);

    // A member may send before its own receives have ended, since that waits for others' sends.
    Posts blocks(group, shared_from_this());
    for (auto& [rank, route] : in_) {
      receive_blocks(blocks, rank, route);
      blocks.send(rank, Posts::wants_tag, route.wants);
    }
    for (auto& [rank, route] : out_) posts.receive(rank, Posts::wants_tag, route.wants);
    posts.await();
    for (const auto& [rank, route] : out_) send_blocks(blocks, rank, route);
    meanwhile();
    blocks.await();
    return has_room;
  }

  KeptParts received;
  std::vector<BlockPlace> arrivals;

 private:
  void exchange_entries(Posts& posts) {
    for (auto& [rank, route] : in_) {
      for (const Shipment& each : route.shipments)
        route.entries.resize(route.entries.size() + each.blocks);
      route.wants.resize(route.entries.size());
      posts.receive(rank, Posts::entries_tag, route.entries);
    }
    for (auto& [rank, route] : out_) {
      for (const Shipment& each : route.shipments)
        std::ranges::copy(held_.at(each.part)->entries, std::back_inserter(route.entries));
      route.wants.resize(route.entries.size());
      posts.send(rank, Posts::entries_tag, route.entries);
    }
    posts.await();
  }

  /// A member that has no room wants nothing.
  bool make_room(const KeptParts& last) try {
    for (auto& [rank, route] : in_) {
      std::size_t first = 0;
      for (const Shipment& each : route.shipments) {
        const auto old = last.find(each.part);
        make_part(each.part, std::span(route.entries).subspan(first, each.blocks),
                  old != last.end() ? old->second.get() : nullptr,
                  std::span(route.wants).subspan(first));
        first += each.blocks;
      }
    }
    return true;
  } catch (const std::bad_alloc&) {
    received.clear();
    arrivals.clear();
    for (auto& [rank, route] : in_) std::ranges::fill(route.wants, 0);
    return false;
  }

  void make_part(PartId part, std::span<const BlockEntry> entries, const KeptPart* old,
                 std::span<std::uint8_t> wants) {
    Predecessors predecessors(old);
    const auto kept = std::make_shared<KeptPart>(std::vector(entries.begin(), entries.end()));
    std::vector<std::pair<std::size_t, std::size_t>> moved;  // Their new places and their old.
    for (std::size_t place = 0; place < entries.size(); ++place) {
      const auto found = predecessors.of(place, entries[place].key, entries[place].size);
      // A part that has passed to another member should not keep this program's pins for ever.
      if (!found || old->entries[*found] != entries[place] || old->blocks[*found].is_programs) {
        wants[place] = 1;
        arrivals.push_back({part, kept.get(), place});
      } else if (!old->blocks[*found].is_worth_sharing()) {
        moved.emplace_back(place, *found);
      } else {
        kept->blocks[place] = old->blocks[*found];
      }
    }
    kept->allocate_the_rest();
    for (const auto& [place, old_place] : moved)
      std::ranges::copy(old->bytes_of(old_place), kept->to_fill(place).begin());
    received.emplace(part, kept);
  }

  static void for_each_wanted(const Route& route, const auto& visit) {
    std::size_t index = 0;
    for (const Shipment& each : route.shipments) {
      for (std::size_t block = 0; block < each.blocks; ++block) {
        if (route.wants[index++] != 0) visit(each.part, block);
      }
    }
  }

  void receive_blocks(Posts& posts, Rank source, const Route& route) const {
    Stream<MutableBuffer> stream(posts, source);
    for_each_wanted(route, [&](PartId part, std::size_t block) {
      stream.add(received.at(part)->to_fill(block));
    });
    stream.flush();
  }

  void send_blocks(Posts& posts, Rank destination, const Route& route) const {
    Stream<ConstBuffer> stream(posts, destination);
    for_each_wanted(route, [&](PartId part, std::size_t block) {
      stream.add(held_.at(part)->bytes_of(block));
    });
    stream.flush();
  }

  KeptParts held_;
  std::map<Rank, Route> in_;
  std::map<Rank, Route> out_;
};

}  // namespace

KeptParts ship(const Group& group, std::span<const Shipment> shipments, const KeptParts& held,
               const KeptParts& last, Check meanwhile) {
  Error outcome_meanwhile;
  std::shared_ptr<Exchange> exchange;
  bool has_room = false;
  const Error error = error_of([&] {
    exchange = std::make_shared<Exchange>(held);
    has_room =
        exchange->run(group, shipments, last, [&] { outcome_meanwhile = error_of(meanwhile); });
  });
  // Another member may be left waiting for a message, so this one must not try to agree with it.
  if (error.code == ErrorCode::no_room || is_agreed(error.code))
    fail(ErrorCode::revoked, "a copy of a checkpoint could not be passed on: {}", error.message);
  throw_if(error);
  if (!has_room) throw std::bad_alloc();

  throw_if(outcome_meanwhile);
  require_sound(exchange->arrivals, ErrorCode::bad_checkpoint,
                [&] { group.waiter().require_view(); });
  return exchange->received;
}

}  // namespace landfall::checkpoint
