#include "checkpoint/copies.hpp"

#include "checkpoint/failure.hpp"
#include "os/cgroups.hpp"

namespace landfall::checkpoint {
namespace {

std::uint64_t room_of_the_host() { return os::free_memory_bytes() / 4; }

}  // namespace

void Parcel::append_to(std::string& text, std::uint64_t offset, std::size_t size) const {
  if (!kept_) return wire::append(text, packed_.as<std::byte>().subspan(offset, size));
  text.resize(text.size() + size);
  kept_->read_packed(offset, std::as_writable_bytes(std::span(text)).last(size));
}

void Copies::replace(const ImageName& name, std::shared_ptr<const KeptPart> kept) {
  Images::node_type
      dropped;  // Freed outside the lock, for which the control thread may be waiting.
  const std::scoped_lock lock(mutex_);
  dropped = images_.extract(name);
  if (kept) images_.emplace(name, Parcel(std::move(kept)));
}

void Copies::add(const Label& label, const KeptParts& parts) {
  for (const auto& [part, kept] : parts) replace({label.nonce, part}, kept);
}

std::uint64_t Copies::size_of(const ImageName& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = images_.find(name);
  return found != images_.end() ? found->second.size() : 0;
}

Images Copies::images_of(const Label& label) const {
  const std::scoped_lock lock(mutex_);
  return {images_.lower_bound({label.nonce, 0}), images_.lower_bound({label.nonce, label.parts})};
}

KeptParts Copies::parts_of(const Label& label) const {
  KeptParts parts;
  for (const auto& [name, parcel] : images_of(label)) {
    if (parcel.kept_) parts.emplace_hint(parts.end(), name.part, parcel.kept_);
  }
  return parts;
}

void Copies::unpack(const Label& label, Check check) {
  for (auto& [name, parcel] : images_of(label)) {
    if (const Pinned packed = std::move(parcel.packed_))
      replace(name, KeptPart::unpack(packed.as<std::byte>(), check));
  }
}

void Copies::keep_only(const Label& label) {
  Images dropped;  // As in `replace`.
  const std::scoped_lock lock(mutex_);
  for (auto image = images_.begin(); image != images_.end();) {
    const auto next = std::next(image);
    if (image->first.nonce != label.nonce) dropped.insert(dropped.end(), images_.extract(image));
    image = next;
  }
  std::erase_if(unfinished_, [&](const auto& image) { return image.first.nonce != label.nonce; });
  std::erase_if(promised_, [&](const ImageName& name) { return name.nonce != label.nonce; });
}

void Copies::drop_surplus(const Label& label, std::span<const PartId> parts) {
  Images dropped;  // As in `replace`.
  const std::scoped_lock lock(mutex_);
  for (const PartId part : parts) {
    if (!promised_.contains({label.nonce, part}))
      dropped.insert(images_.extract({label.nonce, part}));
  }
}

std::uint64_t Copies::promise(const ImageName& name) {
  const std::scoped_lock lock(mutex_);
  const auto found = images_.find(name);
  if (found == images_.end()) return 0;
  promised_.insert(name);
  return found->second.size();
}

void Copies::drop_damaged(const Label& label, Check check) {
  const KeptParts parts = parts_of(label);
  for (const BlockPlace& place : damaged_among(places_in(parts), check))
    replace({label.nonce, place.part}, nullptr);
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
  images_.emplace(piece.name, Parcel(Pinned(whole, std::move(memory))));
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
  const std::vector<Site>& sites = group.sites();
  const auto ranks_here = std::ranges::count(sites, sites[group.seat()].address, &Site::address);
  const std::uint64_t share = room_of_the_host() / ranks_here;
  std::uint64_t room = share;
  std::map<std::uint64_t, std::uint64_t> held;
  for (const auto& [name, image] : images())
    room = std::max(room, held[name.nonce] += image.size());
  const std::scoped_lock lock(mutex_);
  room_bytes_ = room;
  taken_bytes_.clear();
}

}  // namespace landfall::checkpoint
