#include "launch/output/lines.hpp"

namespace landfall::launch {

std::string Lines::add(std::string_view bytes) {
  std::string text;
  const bool has_ended = bytes.empty();
  for (std::size_t end = 0; (end = bytes.find('\n')) != std::string_view::npos;) {
    unfinished_.append(bytes.substr(0, end));
    bytes.remove_prefix(end + 1);
    finish_line(text);
  }
  unfinished_.append(bytes);
  if (unfinished_.size() >= (has_ended ? 1 : longest_line_bytes)) finish_line(text);
  return text;
}

std::string Lines::quote_unfinished() const {
  if (unfinished_.empty()) return {};
  return "landfall: the job finishes amid this line: " + label_ + unfinished_ + '\n';
}

void Lines::finish_line(std::string& text) {
  text.append(label_).append(unfinished_).push_back('\n');
  unfinished_.clear();
}

}  // namespace landfall::launch
