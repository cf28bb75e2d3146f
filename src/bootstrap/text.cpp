#include "bootstrap/text.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <filesystem>

#include "bootstrap/failure.hpp"
#include "bootstrap/notes.hpp"
#include "os/own_files.hpp"

#include "bootstrap/escaped.hpp"

namespace landfall::bootstrap {
namespace {

/// Whether it is beside the rank's notes, in the folder that its launcher has made.
bool is_launchers(const std::filesystem::path& file) {
  const char* const notes =
      std::getenv(notes_variable);  // NOLINT(concurrency-mt-unsafe): we never set one
  return notes != nullptr && file.has_parent_path() &&
         file.parent_path() == std::filesystem::path(notes).parent_path();
}

}  // namespace

std::optional<NumberRange> parse_range(std::string_view text) {
  const auto ends = split(text, '-');
  const auto first = parse_number<std::uint32_t>(trim(ends.front()));
  const auto last = parse_number<std::uint32_t>(trim(ends.back()));
  if (ends.size() > 2 || !first || !last || *first > *last) return std::nullopt;
  return NumberRange{*first, *last};
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  if (text.empty()) return {text};  // Abseil would give no piece for a null view.
  std::vector<std::string_view> pieces;
  for (const auto piece : absl::StrSplit(absl::string_view(text.data(), text.size()), separator)) {
    pieces.emplace_back(piece.data(), piece.size());
  }
  return pieces;
}

std::string_view trim(std::string_view text, std::string_view unwanted) {
  const std::size_t first = text.find_first_not_of(unwanted);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(unwanted) - first + 1);
}

std::string quote(std::string_view text) {
  constexpr std::size_t longest = 80;
  return fmt::format("{}{}", escaped(text.substr(0, longest)), text.size() > longest ? "..." : "");
}

std::string name_ranks(std::span<const Rank> ranks) {
  constexpr std::size_t longest = 200;
  std::string text = ranks.size() == 1 ? "rank " : "ranks ";
  for (std::size_t first = 0; first < ranks.size();) {
    if (text.size() > longest) return fmt::format("{} and {} more", text, ranks.size() - first);
    std::size_t last = first;
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    text += fmt::format("{}{}", first == 0 ? "" : ", ", ranks[first]);
    if (last > first) text += fmt::format("-{}", ranks[last]);
    first = last + 1;
  }
  return text;
}

std::string read_file(const std::string& path, std::string_view role) {
  constexpr std::size_t largest_bytes = 16 << 20;
  const os::Descriptor file = is_launchers(path)
                                  ? os::open_own_file(path.c_str(), O_RDONLY)
                                  : os::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) refuse("cannot open the {} {}: {}", role, path, errno_text());
  std::string contents;
  std::array<char, 4096> block{};
  while (const ssize_t got = TEMP_FAILURE_RETRY(::read(file.get(), block.data(), block.size()))) {
    if (got < 0) refuse("cannot read the {} {}: {}", role, path, errno_text());
    contents.append(block.data(), static_cast<std::size_t>(got));
    if (contents.size() > largest_bytes) refuse("the {} {} is over 16 MiB", role, path);
  }
  return contents;
}

}  // namespace landfall::bootstrap
