#include "collectives/multicast.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <map>

#include "collectives/relay_plan.hpp"

namespace landfall::collectives {
namespace {

// Indices into the `TagBlock` of whoever receives.
constexpr std::uint64_t control_index = guard_index + 1;

/// Each chunk has a tag of its own, so none can take the place of another that failed.
constexpr std::uint64_t index_of_chunk(std::size_t stripe, std::size_t index) {
  return control_index + 1 + index * stripe_count + stripe;
}
static_assert(index_of_chunk(0, max_chunks_in_stripe) <= 1U << TagBlock::local_index_bits);

struct Ready {
  TagBlock tags;
  std::uint64_t buffer_bytes = 0;
};

struct Start {
  TagBlock root_tags;
  std::uint64_t tile_bytes = 0;
  Feeders feeders{};
};

constexpr Rank nobody = max_ranks;

struct Feed {
  TagBlock tags;
  Rank newcomer = nobody;
  std::uint32_t stripe = 0;
};

/// What the root and the receivers have in common: passing on the chunks that they hold.
class Relay : public Operation {
 protected:
  using Operation::Operation;

  void set_tile(std::span<const std::byte> tile) {
    tile_ = tile;
    result_.size = tile.size();
  }
  [[nodiscard]] Chunking chunking() const { return Chunking(tile_.size()); }

  void feed(const Feed& feed) {
    feeds_.push_back(feed);
    for (std::size_t index = 0; index < max_chunks_in_stripe; ++index) {
      if (chunks_held_[feed.stripe][index]) send_chunk(feed, index);
    }
  }

  void hold(std::size_t stripe, std::size_t index) {
    chunks_held_[stripe].set(index);
    for (const Feed& feed : feeds_) {
      if (feed.stripe == stripe) send_chunk(feed, index);
    }
  }

 private:
  void send_chunk(const Feed& feed, std::size_t index) {
    send(feed.newcomer, feed.tags[index_of_chunk(feed.stripe, index)],
         chunking().chunk(tile_, feed.stripe, index));
  }

  std::span<const std::byte> tile_;
  std::array<std::bitset<max_chunks_in_stripe>, stripe_count> chunks_held_{};
  std::vector<Feed> feeds_;
};

class Root final : public Relay {
 public:
  Root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
       std::span<const std::byte> tile)
      : Relay(std::move(setting)), plan_(channel().rank()) {
    set_tile(tile);
    result_.peer = channel().rank();
    result_.tag = tag;
    for (const Rank rank : receivers) receivers_[rank] = {};
  }

 private:
  /// What passes between the root and one receiver, kept here while the posts borrow it.
  struct Dialogue {
    Ready ready;
    Start start;
    std::array<Feed, stripe_count> feeds;  ///< The orders to this receiver's feeders.
  };

  void begin() override {
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      for (std::size_t index = 0; index < chunking().chunks_in(stripe); ++index)
        hold(stripe, index);
    }
    for (auto& [rank, dialogue] : receivers_) {
      receive(rank, result_.tag, {bytes_of(dialogue.ready)}, [this, rank = rank] { admit(rank); });
    }
  }

  void admit(Rank rank) {
    auto& [ready, start, feeds] = receivers_[rank];
    if (ready.buffer_bytes < result_.size) {
      fail(ErrorCode::too_large, rank,
           fmt::format("the tile has {} bytes, but rank {} has room for {}", result_.size, rank,
                       ready.buffer_bytes));
      return;
    }
    start = {tags(), result_.size, plan_.add(rank)};
    tell(rank, bytes_of(start).bytes());
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe) {
      if (chunking().chunks_in(stripe) == 0) continue;
      feeds[stripe] = {ready.tags, rank, stripe};
      if (start.feeders[stripe] == channel().rank()) {
        feed(feeds[stripe]);
      } else {
        tell(start.feeders[stripe], bytes_of(feeds[stripe]).bytes());
      }
    }
    receive(rank, tags()[control_index], {}, [this, rank] { release(rank); });
  }

  void release(Rank rank) {
    plan_.retire(rank);
    tell(rank, bytes_of(no_more_feeds_).bytes());
  }

  void tell(Rank rank, ConstBuffer order) {
    send(rank, receivers_[rank].ready.tags[control_index], order);
  }

  RelayPlan plan_;
  std::map<Rank, Dialogue> receivers_;
  Feed no_more_feeds_;
};

class Receiver final : public Relay {
 public:
  Receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer)
      : Relay(std::move(setting)), root_(root), buffer_(buffer), ready_{tags(), buffer.size()} {
    result_.peer = root;
    result_.tag = tag;
  }

 private:
  [[nodiscard]] bool is_awaited_by_all() const override { return false; }

  void begin() override {
    send(root_, result_.tag, bytes_of(ready_).bytes());
    receive(root_, tags()[control_index], {bytes_of(start_)}, [this] { receive_tile(); });
  }

  void receive_tile() {
    set_tile(buffer_.first(start_.tile_bytes));
    await_feed();
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      for (std::size_t index = 0; index < chunking().chunks_in(stripe); ++index) {
        ++chunks_missing_;
        receive(start_.feeders[stripe], tags()[index_of_chunk(stripe, index)],
                {chunking().chunk(buffer_, stripe, index)},
                [this, stripe, index] { handle_chunk(stripe, index); });
      }
    }
    report_if_whole();
  }

  void handle_chunk(std::size_t stripe, std::size_t index) {
    hold(stripe, index);
    --chunks_missing_;
    report_if_whole();
  }

  void report_if_whole() {
    if (chunks_missing_ > 0) return;
    send(root_, start_.root_tags[control_index], {});
  }

  void await_feed() {
    auto obey = [this] {
      if (next_feed_.newcomer == nobody) return;
      feed(next_feed_);
      await_feed();
    };
    receive(root_, tags()[control_index], {bytes_of(next_feed_)}, obey);
  }

  Rank root_;
  std::span<std::byte> buffer_;
  Ready ready_;
  Start start_;
  Feed next_feed_;
  std::size_t chunks_missing_ = 0;
};

}  // namespace

void start_multicast_root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
                          std::span<const std::byte> tile) {
  std::make_shared<Root>(std::move(setting), receivers, tag, tile)->start();
}

void start_multicast_receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer) {
  std::make_shared<Receiver>(std::move(setting), root, tag, buffer)->start();
}

}  // namespace landfall::collectives
