#include "checkpoint/inventory.hpp"

#include "checkpoint/shared_folder.hpp"
#include "wire/handshake.hpp"
#include "wire/layout.hpp"

namespace landfall::checkpoint {
namespace {

/// The lives of the doomed follow it, and then the images' names.
struct Header {
  std::uint32_t saves_in_memory = 0;
  std::uint32_t is_leaving = 0;
  std::uint64_t doomed = 0;
};

}  // namespace

bool tells_of_a_fresh_start(std::string_view note) {
  if (!note.starts_with(found_note) || note.size() != found_note.size() + sizeof(Standing))
    return false;
  return wire::load<Standing>(std::as_bytes(std::span(note.substr(found_note.size()))))
             .base.number == 0;
}

std::optional<Label> label_in(std::string_view note) {
  static_assert(saved_note.size() == two_levels_note.size());
  const bool is_a_save = note.starts_with(saved_note) || note.starts_with(two_levels_note);
  if (!is_a_save || note.size() < saved_note.size() + sizeof(Label)) return std::nullopt;
  return wire::load<Label>(std::as_bytes(std::span(note.substr(saved_note.size()))));
}

std::optional<wire::KeptCopies> list_for_the_keeper(const Copies& copies, std::string_view note) {
  const std::optional<Label> label = label_in(note);
  if (!label) return std::nullopt;
  if (copies.is_in_folder(label->nonce)) return wire::KeptCopies{};
  wire::KeptCopies list{.all_parts = label->parts};
  for (const auto& [name, image] : copies.images_of(*label))
    list.parts.push_back(static_cast<std::uint32_t>(name.part));
  return list;
}

std::string encode(const Inventory& inventory) {
  const Header header{inventory.saves_in_memory, inventory.is_leaving, inventory.doomed.size()};
  std::string bytes;
  wire::append(bytes, wire::bytes_of(header));
  wire::append(bytes, std::as_bytes(std::span(inventory.doomed)));
  wire::append(bytes, std::as_bytes(std::span(inventory.images)));
  return bytes;
}

Inventory decode_inventory(std::string_view bytes) {
  if (bytes.size() < sizeof(Header)) return {};
  const auto header = wire::load<Header>(std::as_bytes(std::span(bytes)));
  const std::string_view lives = bytes.substr(sizeof header, header.doomed * sizeof(std::uint64_t));
  const std::string_view names = bytes.substr(sizeof header + lives.size());
  return {header.saves_in_memory != 0, header.is_leaving != 0,
          wire::Letter{{}, std::string(names)}.enclosed<ImageName>(),
          wire::Letter{{}, std::string(lives)}.enclosed<std::uint64_t>()};
}

}  // namespace landfall::checkpoint
