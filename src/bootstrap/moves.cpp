#include "bootstrap/moves.hpp"

#include <filesystem>

#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {

namespace fs = std::filesystem;

Moves::Moves(const std::string& hosts_file) : path_(launchers_variable(moves_variable)) {
  if (fs::path(path_).parent_path() != fs::path(hosts_file).parent_path()) path_.clear();
}

std::vector<Move> Moves::take_new() {
  std::error_code is_missing;
  if (path_.empty() || fs::file_size(path_, is_missing) == read_bytes_ || is_missing) return {};
  const std::string text = read_file(path_, "list of moved ranks");
  std::vector<Move> moves;
  for (std::size_t end = 0; (end = text.find('\n', read_bytes_)) != std::string::npos;) {
    const std::string line = text.substr(read_bytes_, end - read_bytes_);
    read_bytes_ = end + 1;
    const std::size_t space = line.find(' ');
    if (const auto rank = parse_number<Rank>(line.substr(0, space)))
      moves.push_back({*rank, parse_hosts(line.substr(space + 1), path_).front()});
  }
  return moves;
}

}  // namespace landfall::bootstrap
