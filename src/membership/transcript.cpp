#include "membership/transcript.hpp"

#include <algorithm>

#include "bootstrap/program.hpp"
#include "wire/layout.hpp"

namespace landfall::membership {
namespace {

using Kind = Entry::Kind;

/// A digest's lower half tells the last entry if that is a commit, and is 0 if it has been dropped.
/// The upper half covers all before that run of commits.
constexpr std::uint64_t upper_half = 0xFFFF'FFFF'0000'0000;

bool is_a_commit(Kind kind) { return kind == Kind::commit || kind == Kind::dropped; }

/// Each founder makes the first entry itself, and may have the executable under another name.
std::string encode_alike(const Entry& entry) {
  if (entry.kind != Entry::Kind::found) return encode(entry);
  return encode({entry.kind, entry.members, entry.number,
                 std::string(bootstrap::without_file_name(entry.text))});
}

}  // namespace

void Transcript::add(const Entry& entry) {
  constexpr std::uint64_t odd_mixer = 0x9E37'79B9'7F4A'7C15;
  const std::uint64_t before = digest(length());
  if (items_.empty() && !entry.members.empty()) founder_ = entry.members.front();
  if (entry.is_a_stand_in()) {
    items_.push_back({length() + entry.number, before & upper_half, Kind::dropped, {}});
  } else {
    std::string bytes = encode_alike(entry);
    // An entry ends with its own checksum.
    const auto checksum =
        wire::load<std::uint32_t>(std::as_bytes(std::span(bytes)).last(sizeof(std::uint32_t)));
    const std::uint64_t digest =
        entry.kind == Kind::commit
            ? (before & upper_half) | checksum | 2
            : (((before * odd_mixer ^ checksum) * odd_mixer) & upper_half) | 1;
    items_.push_back({length() + 1, digest, entry.kind, std::move(bytes)});
  }
  drop_old_commits();
}

void Transcript::drop_old_commits() {
  while (old_items_ + remembered_commits < items_.size()) {
    const auto item = items_.begin() + static_cast<std::ptrdiff_t>(old_items_++);
    if (!is_a_commit(item->kind) || !is_a_commit(std::next(item)->kind)) continue;
    *item = {item->end, item->digest & upper_half, Kind::dropped, {}};
    if (item == items_.begin() || std::prev(item)->kind != Kind::dropped) continue;
    items_.erase(std::prev(item));
    --old_items_;
  }
}

std::deque<Transcript::Item>::const_iterator Transcript::find(std::uint64_t index) const {
  return std::ranges::upper_bound(items_, index, {}, &Item::end);
}

std::uint64_t Transcript::digest(std::uint64_t length) const {
  return length == 0 ? 0 : find(length - 1)->digest;
}

bool Transcript::begins_with(std::uint64_t length, std::uint64_t digest) const {
  if (length > this->length()) return false;
  const std::uint64_t own = this->digest(length);
  if (own == digest) return true;
  // The commit that this copy has next makes up for one that either has dropped.
  const bool is_dropped = own == (digest & upper_half) || digest == (own & upper_half);
  return is_dropped && length > 0 && length < this->length() && is_a_commit(find(length)->kind);
}

Entry Transcript::at(std::uint64_t index) const {
  const Item& item = *find(index);
  if (item.kind == Kind::dropped) return {Kind::dropped, {founder_}, item.end - index};
  return std::move(decode(item.bytes, "this process's memory").front());
}

std::string Transcript::bytes_from(std::uint64_t index, std::size_t enough_bytes) const {
  std::string bytes;
  for (auto item = find(index); item != items_.end(); index = item++->end) {
    bytes += item->kind == Kind::dropped ? encode(at(index)) : item->bytes;
    if (bytes.size() >= enough_bytes && item->kind != Kind::dropped) break;
  }
  return bytes;
}

}  // namespace landfall::membership
