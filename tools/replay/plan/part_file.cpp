#include "replay/plan/part_file.hpp"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <stdexcept>
#include <system_error>

#include <fmt/format.h>

#include "os/rename.hpp"
#include "replay/graph/graph.hpp"

namespace landfall::replay {
namespace {

static_assert(std::endian::native == std::endian::little,
              "parts are written as they lie in memory");

using Magic = std::array<char, 8>;
constexpr Magic part_magic{'L', 'F', 'P', 'A', 'R', 'T', '\r', '\n'};
/// Version 1 had the same layout, with 0 in the place of each block's `is_relayed`.
constexpr std::uint32_t part_version = 2;

/// The file is this, the four arrays, and a CRC-64 of all that.
struct Header {
  Magic magic;
  std::uint32_t version;
  Rank rank;
  Totals totals;
  std::array<std::uint64_t, 4> counts;
};
static_assert(sizeof(Header) == 152 && sizeof(Part::Task) == 16 && sizeof(Part::Block) == 32 &&
                  sizeof(Part::Send) == 12,
              "a new layout needs a new version");

void for_each_array(auto& part, auto visit) {
  visit(0, part.tasks);
  visit(1, part.blocks);
  visit(2, part.inputs);
  visit(3, part.sends);
}

std::uint64_t checksum(const Header& header, const Part& part) {
  std::uint64_t crc = 0;
  const auto add = [&](std::span<const std::byte> bytes) {
    crc = crc64_ecma_refl(crc, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  add(std::as_bytes(std::span(&header, 1)));
  for_each_array(part, [&](int, const auto& array) { add(std::as_bytes(std::span(array))); });
  return crc;
}

bool has_sound_blocks(const Part& part) {
  const Machine& machine = part.totals.machine;
  return machine.ranks <= max_ranks && part.rank < machine.ranks && machine.cores > 0 &&
         part.totals.tasks <= max_tasks && part.tasks.size() <= part.blocks.size() &&
         std::ranges::all_of(part.blocks, [&](const Part::Block& block) {
           return block.position < part.totals.tasks && block.source < machine.ranks &&
                  (block.source != part.rank) == part.is_incoming(&block - part.blocks.data());
         });
}

/// The runner follows these indices without a check, and would wait for ever on another order.
bool has_sound_tasks(const Part& part) {
  std::size_t input = 0;
  std::size_t send = 0;
  std::size_t next_incoming = part.tasks.size();
  for (BlockIndex task = 0; task < part.tasks.size(); ++task) {
    const auto [work_us, inputs_end, sends_end] = part.tasks[task];
    const Position position = part.blocks[task].position;
    if (task > 0 && position <= part.blocks[task - 1].position) return false;
    if (inputs_end < input || inputs_end > part.inputs.size()) return false;
    if (sends_end < send || sends_end > part.sends.size()) return false;
    for (; input < inputs_end; ++input) {
      const BlockIndex block = part.inputs[input];
      if (block > next_incoming || block >= part.blocks.size()) return false;
      if (part.blocks[block].position >= position) return false;
      if (block == next_incoming) ++next_incoming;
    }
    for (; send < sends_end; ++send) {
      const auto [destination, priority, needed_at] = part.sends[send];
      if (destination == part.rank || destination >= part.totals.machine.ranks) return false;
      if (needed_at <= position || needed_at >= part.totals.tasks) return false;
    }
  }
  return input == part.inputs.size() && send == part.sends.size() &&
         next_incoming == part.blocks.size();
}

template <typename T>
void put(std::ostream& file, const T* items, std::size_t count = 1) {
  file.write(reinterpret_cast<const char*>(items), static_cast<std::streamsize>(count * sizeof(T)));
}

template <typename T>
void get(std::istream& file, T* items, std::size_t count = 1) {
  file.read(reinterpret_cast<char*>(items), static_cast<std::streamsize>(count * sizeof(T)));
}

}  // namespace

std::filesystem::path part_path(const std::filesystem::path& folder, Rank rank) {
  return folder / fmt::format("rank-{}.part", rank);
}

void write_part(const std::filesystem::path& folder, const Part& part) {
  Header header{part_magic, part.knows_relays ? part_version : 1, part.rank, part.totals, {}};
  for_each_array(part, [&](int i, const auto& array) { header.counts[i] = array.size(); });
  const std::uint64_t crc = checksum(header, part);

  std::filesystem::create_directories(folder);
  const std::filesystem::path path = part_path(folder, part.rank);
  const std::string unfinished = path.string() + ".unfinished";
  std::ofstream file(unfinished, std::ios::binary);
  put(file, &header);
  for_each_array(part, [&](int, const auto& array) { put(file, array.data(), array.size()); });
  put(file, &crc);
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot write " + unfinished);
  if (!os::rename_draft(unfinished, path))
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

Part read_part(const std::filesystem::path& folder, Rank rank) {
  const std::string path = part_path(folder, rank);
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path);
  const auto require = [&](bool condition, std::string_view problem) {
    if (condition) return;
    throw std::runtime_error(fmt::format("{} {}: run `landfall prepare` again", path, problem));
  };

  Header header{};
  get(file, &header);
  require(header.magic == part_magic, "is not a part of a graph");
  require(header.version >= 1 && header.version <= part_version,
          "was written by another version of Landfall");
  Part part{.totals = header.totals, .rank = header.rank, .knows_relays = header.version >= 2};
  const std::uint64_t file_bytes = std::filesystem::file_size(path);
  for_each_array(part, [&](int i, auto& array) {
    require(header.counts[i] <= file_bytes / sizeof(array[0]), "is cut short or damaged");
    array.resize(header.counts[i]);
    get(file, array.data(), array.size());
  });
  std::uint64_t crc = 0;
  get(file, &crc);
  require(file.good() && crc == checksum(header, part), "is cut short or damaged");
  require(header.rank == rank, fmt::format("holds the part of rank {}", header.rank));
  require(has_sound_blocks(part) && has_sound_tasks(part), "contradicts itself");
  return part;
}

}  // namespace landfall::replay
