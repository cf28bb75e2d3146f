#include "checkpoint/subject.hpp"

#include <algorithm>

#include "bootstrap/text.hpp"

namespace landfall::checkpoint {
namespace {

bool lists(std::string_view text, std::string_view name) {
  return std::ranges::count(bootstrap::split(text, '\0'), name) > 0;
}

}  // namespace

std::string_view title_of(std::string_view text) { return text.substr(0, text.find('\0')); }

bool Subject::matches(std::string_view saved) const {
  if (!is_default) return saved == text;
  // Release 0.4 saved the default as an empty subject. Either job may have lost its lowest ranks.
  return saved.empty() || lists(text, title_of(saved)) || lists(saved, title_of(text));
}

Programs::Programs(std::string_view text, bool is_agreed)
    : is_agreed_(is_agreed), size_(text.copy(text_.data(), text_.size())) {}

Programs Programs::merge(const Programs& lower, const Programs& higher) {
  const bool is_swapped = higher.is_agreed_ && !lower.is_agreed_;
  std::string text = (is_swapped ? higher : lower).text();
  const std::string more = (is_swapped ? lower : higher).text();
  for (const std::string_view name : bootstrap::split(more, '\0')) {
    if (lists(text, name) || text.size() + name.size() >= lower.text_.size()) continue;
    text.append(text.empty() ? 0 : 1, '\0').append(name);
  }
  return Programs(text, lower.is_agreed_ || higher.is_agreed_);
}

}  // namespace landfall::checkpoint
