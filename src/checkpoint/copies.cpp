#include "checkpoint/copies.hpp"

#include "checkpoint/failure.hpp"
#include "os/cgroups.hpp"

namespace landfall::checkpoint {
namespace {

constexpr Seat nobody = UINT32_MAX;
/// A checkpoint must not hold up the blocks that tasks are waiting for.
constexpr std::int32_t lowest_priority = INT32_MIN;

/// What a census of the members finds out about one part.
struct Holders {
  Seat first = nobody;
  Seat second = nobody;  ///< On another host than the first.
};

std::uint64_t room_of_the_host() { return os::free_memory_bytes() / 4; }

/// Lends the images to the store, and takes them back even if the exchange fails.
class Published {
 public:
  Published(const Store& store, const Images& images) : store_(store) {
    for (const auto& [name, image] : images) {
      keys_.push_back(name.key());
      store.publish(keys_.back(), image,
                    detail::Waking(detail::any_sleeper(), [kept = image](const Completion&) {}));
    }
  }
  Published(const Published&) = delete;
  ~Published() {
    for (const BlockKey key : keys_) store_.withdraw(key);
  }

 private:
  const Store& store_;
  std::vector<BlockKey> keys_;
};

std::vector<Pinned> fetch(const Group& group, std::span<const BlockName> names) {
  const auto fetched = std::make_shared<std::vector<Pinned>>();
  group.waiter().await([&](Callback then) {
    const std::thread::id sleeper = then.sleeper();
    auto keep = [fetched, then = std::move(then)](Completion done,
                                                  std::vector<Pinned> all) mutable {
      *fetched = std::move(all);
      then(std::move(done));
    };
    group.store().get_all({names.begin(), names.end()}, detail::Waking(sleeper, std::move(keep)),
                          {.priority = lowest_priority});
  });
  return std::move(*fetched);
}

}  // namespace

void Copies::add(const ImageName& name, Pinned image) {
  const std::scoped_lock lock(mutex_);
  images_.emplace(name, std::move(image));
}

Pinned Copies::find(const ImageName& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = images_.find(name);
  return found != images_.end() ? found->second : Pinned();
}

Images Copies::images_of(const Label& label) const {
  const std::scoped_lock lock(mutex_);
  return {images_.lower_bound({label.nonce, 0}), images_.lower_bound({label.nonce, label.parts})};
}

void Copies::keep_only(const Label& label) {
  Images dropped;  // Freed outside the lock, for which the control thread may be waiting.
  const std::scoped_lock lock(mutex_);
  for (auto image = images_.begin(); image != images_.end();) {
    const auto next = std::next(image);
    if (image->first.nonce != label.nonce) dropped.insert(dropped.end(), images_.extract(image));
    image = next;
  }
  std::erase_if(unfinished_, [&](const auto& image) { return image.first.nonce != label.nonce; });
}

void Copies::drop_damaged(const Label& label) {
  for (const auto& image : images_of(label)) {
    const Error error = error_of([&] { read_image(image.second, "a copy"); });
    if (error.code != ErrorCode::bad_checkpoint) {
      throw_if(error);
      continue;
    }
    const std::scoped_lock lock(mutex_);
    images_.erase(image.first);
  }
}

std::uint64_t Copies::take(const Piece& piece, std::span<const std::byte> bytes) {
  const std::scoped_lock lock(mutex_);
  if (images_.contains(piece.name)) return piece.image_bytes;
  auto found = unfinished_.find(piece.name);
  if (found == unfinished_.end()) {
    std::uint64_t& taken = taken_bytes_[piece.name.nonce];
    // Unlike `new`, this does not have the control thread wait for memory.
    void* data = nullptr;
    if (piece.offset > 0 || piece.image_bytes > room_bytes_ - taken ||
        ::posix_memalign(&data, image_alignment, piece.image_bytes) != 0)
      return refused;
    taken += piece.image_bytes;
    Unfinished image{{data, ::free}, {static_cast<std::byte*>(data), piece.image_bytes}};
    found = unfinished_.emplace(piece.name, std::move(image)).first;
  }
  auto& [memory, whole, filled] = found->second;
  if (piece.offset > filled || bytes.size() > whole.size() - piece.offset) return refused;
  std::ranges::copy(bytes, whole.subspan(piece.offset).begin());
  filled = std::max(filled, piece.offset + bytes.size());
  if (filled < whole.size()) return filled;
  images_.emplace(piece.name, Pinned(whole, std::move(memory)));
  unfinished_.erase(found);
  return piece.image_bytes;
}

Images Copies::images() const {
  const std::scoped_lock lock(mutex_);
  return images_;
}

void Copies::measure_room() {
  const std::uint64_t bytes = room_of_the_host();
  const std::scoped_lock lock(mutex_);
  room_bytes_ = bytes;
  taken_bytes_.clear();
}

/// Without a limit, the last rank of a job that ends without `finish` would get every part.
void Copies::measure_room(const Group& group) {
  const View& view = group.view();
  const auto ranks_here = std::ranges::count(view.members(), view.host_of(view.channel().rank()),
                                             [&](Rank rank) { return view.host_of(rank); });
  const std::uint64_t share = room_of_the_host() / ranks_here;
  std::uint64_t room = share;
  std::map<std::uint64_t, std::uint64_t> held;
  for (const auto& [name, image] : images())
    room = std::max(room, held[name.nonce] += image.size());
  const std::scoped_lock lock(mutex_);
  room_bytes_ = room;
  taken_bytes_.clear();
}

void Copies::spread(Group& group, const Label& label, std::span<const PartId> wanted,
                    const std::function<void()>& last_step) {
  const Images held = images_of(label);
  const Published published(group.store(), held);

  std::vector<Holders> census(label.parts);
  for (const auto& [name, image] : held) census[name.part].first = group.seat();
  census = group.reduce(std::move(census), [hosts = group.hosts()](Holders lower, Holders higher) {
    if (!hosts.has(lower.first)) return higher;
    if (!hosts.has(lower.second) && hosts.has(higher.first))
      lower.second = hosts.are_apart(lower.first, higher.first) ? higher.first : higher.second;
    return lower;
  });

  std::set<std::pair<Rank, Rank>> pairs;
  std::vector<ImageName> missing;
  std::vector<BlockName> names;
  for (PartId part = 0; part < label.parts; ++part) {
    const auto [first, second] = census[part];
    if (!group.hosts().has(first)) {
      fail(ErrorCode::bad_checkpoint,
           "the checkpoint of step {} is lost, with both ranks that kept part {}", label.step,
           part);
    }
    const Seat partner = group.hosts().has(second) ? second : group.hosts().partner_of(first);
    pairs.emplace(group.rank_at(first), group.rank_at(partner));
    const bool must_keep = partner == group.seat();
    const ImageName name{label.nonce, part};
    if (held.contains(name) || !(must_keep || std::ranges::binary_search(wanted, part))) continue;
    missing.push_back(name);
    names.push_back({group.rank_at(first), name.key()});
  }
  group.together([&] {
    // Each takes a few pending operations, of which a process has only so many.
    constexpr std::size_t most_at_once = 1024;
    for (std::size_t next = 0; next < names.size();) {
      const auto some = std::span(names).subspan(next, std::min(most_at_once, names.size() - next));
      for (Pinned& image : fetch(group, some)) add(missing[next++], std::move(image));
    }
    measure_room(group);
    last_step();
  });
  pairs_ = std::move(pairs);
}

}  // namespace landfall::checkpoint
