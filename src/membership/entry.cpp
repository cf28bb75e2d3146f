#include "membership/entry.hpp"

#include <array>
#include <span>

#include "bootstrap/failure.hpp"
#include "wire/checksum.hpp"
#include "wire/layout.hpp"

namespace landfall::membership {
namespace {

constexpr std::array<char, 4> magic{'L', 'F', 'L', 'G'};
/// Earlier versions have the same layout, and no stand-ins. Version 1 left the program and the
/// `Deaths` empty, which means unknown.
constexpr std::uint16_t format_version = 5;
constexpr Entry::Kind last_kind = Entry::Kind::summary;

/// Versions 4 and 5 each only add a kind.
std::uint16_t version_for(Entry::Kind kind) {
  if (kind <= Entry::Kind::dropped) return 3;
  return kind == Entry::Kind::plan ? 4 : format_version;
}

/// The members, the text and a checksum of all three follow it.
struct Header {
  std::array<char, 4> magic{};
  std::uint16_t version = 0;
  Entry::Kind kind = Entry::Kind::found;
  std::uint32_t member_count = 0;
  std::uint32_t text_bytes = 0;
  std::uint64_t number = 0;
};
static_assert(wire::Packed<Header> && sizeof(Header) == 24);

std::span<const std::byte> bytes_in(std::string_view text) {
  return std::as_bytes(std::span(text));
}

/// Takes one entry off the front of `bytes`.
Entry take_entry(std::string_view& bytes, std::string_view source) {
  const auto require = [source](bool is_sound) {
    if (!is_sound) bootstrap::give_up("the job's log is damaged, in {}", source);
  };
  require(bytes.size() >= sizeof(Header));
  const auto header = wire::load<Header>(bytes_in(bytes));
  require(header.magic == magic);
  if (header.version == 0 || header.version > format_version || header.kind > last_kind) {
    bootstrap::give_up(
        "{} was written by another release (log format {}, and this one reads up to {})", source,
        header.version, format_version);
  }
  const std::size_t member_bytes = header.member_count * sizeof(wire::Member);
  const std::size_t end = sizeof header + member_bytes + header.text_bytes;
  require(bytes.size() >= end + sizeof(std::uint32_t));
  require(wire::load<std::uint32_t>(bytes_in(bytes.substr(end))) ==
          wire::checksum(bytes_in(bytes.substr(0, end))));

  Entry entry{header.kind, std::vector<wire::Member>(header.member_count), header.number,
              std::string(bytes.substr(sizeof header + member_bytes, header.text_bytes))};
  bytes.copy(reinterpret_cast<char*>(entry.members.data()), member_bytes, sizeof header);
  for (Rank rank = 0; entry.kind == Entry::Kind::found && rank < entry.members.size(); ++rank)
    require(entry.members[rank].rank == rank && entry.members[rank].run == entry.members[0].run);
  require(!entry.is_a_stand_in() ||
          (entry.members.size() == 1 && entry.number > 0 && entry.number < 1ULL << 40));
  bytes.remove_prefix(end + sizeof(std::uint32_t));
  return entry;
}

}  // namespace

std::string encode(const Entry& entry) {
  const Header header{magic,
                      version_for(entry.kind),
                      entry.kind,
                      static_cast<std::uint32_t>(entry.members.size()),
                      static_cast<std::uint32_t>(entry.text.size()),
                      entry.number};
  std::string bytes;
  wire::append(bytes, wire::bytes_of(header));
  wire::append(bytes, std::as_bytes(std::span(entry.members)));
  bytes += entry.text;
  const std::uint32_t checksum = wire::checksum(bytes_in(bytes));
  wire::append(bytes, wire::bytes_of(checksum));
  return bytes;
}

std::vector<Entry> pack_commits(std::vector<Entry> entries) {
  const auto is_commit = [](const Entry& entry) {
    return entry.members.size() == 1 &&
           (entry.kind == Entry::Kind::commit || entry.kind == Entry::Kind::dropped);
  };
  const auto are_of_a_run = [&](const Entry& first, const Entry& second) {
    return is_commit(first) && is_commit(second) && first.members[0].run == second.members[0].run;
  };
  std::vector<Entry> kept;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (i + 1 == entries.size() || !are_of_a_run(entries[i], entries[i + 1])) {
      kept.push_back(std::move(entries[i]));
    } else if (!kept.empty() && are_of_a_run(kept.back(), entries[i])) {
      kept.back().number += entries[i].indices();
    } else {
      kept.push_back({Entry::Kind::dropped, entries[i].members, entries[i].indices()});
    }
  }
  return kept;
}

std::vector<Entry> skip(std::vector<Entry> entries, std::uint64_t indices) {
  auto first = entries.begin();
  for (; first != entries.end() && first->indices() <= indices; ++first)
    indices -= first->indices();
  if (first != entries.end()) first->number -= indices;
  entries.erase(entries.begin(), first);
  return entries;
}

std::vector<Entry> decode(std::string_view bytes, std::string_view source) {
  std::vector<Entry> entries;
  while (!bytes.empty()) entries.push_back(take_entry(bytes, source));
  return entries;
}

}  // namespace landfall::membership
