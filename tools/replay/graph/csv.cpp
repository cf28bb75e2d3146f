#include "replay/graph/csv.hpp"

#include <iconv.h>

#include <algorithm>
#include <stdexcept>

#include <absl/strings/ascii.h>

namespace landfall::replay {
namespace {

constexpr std::string_view no_break_space = "\xC2\xA0";
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

std::string_view trimmed(std::string_view text) {
  // Nearly every field starts and ends in a digit.
  if (text.empty() || (absl::ascii_isdigit(text.front()) && absl::ascii_isdigit(text.back()))) {
    return text;
  }
  for (std::size_t size = 0; size != text.size();) {
    size = text.size();
    for (const std::string_view blank :
         {std::string_view(" "), {"\t"}, no_break_space, byte_order_mark, {"\x1A"}}) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
  }
  return text;
}

/// A row that starts with a spreadsheet's #REF! or #### is damaged data, and must not be skipped.
bool is_comment(const std::vector<std::string_view>& fields) {
  const std::string_view first = fields.front();
  if (!first.starts_with('#')) return first.starts_with("```");
  return fields.size() == 1 ||
         (first.size() > 1 && (first[1] == ' ' || absl::ascii_isdigit(first[1])));
}

}  // namespace

std::string to_utf8(std::string bytes) {
  if (bytes.starts_with(byte_order_mark)) bytes.erase(0, byte_order_mark.size());
  if (!bytes.starts_with("\xFF\xFE") && !bytes.starts_with("\xFE\xFF")) return bytes;

  std::string text(bytes.size() * 3 / 2, '\0');
  char* in = bytes.data();
  char* out = text.data();
  std::size_t in_left = bytes.size();
  std::size_t out_left = text.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &in, &in_left, &out, &out_left);
  iconv_close(converter);
  if (in_left != 0)
    throw std::invalid_argument("the file starts as UTF-16 but is not valid UTF-16");
  text.resize(text.size() - out_left);
  return text;
}

bool CsvReader::next() {
  while (at_ < text_.size()) {
    read_row();
    if (!fields_.empty() && !is_comment(fields_)) return true;
  }
  return false;
}

void CsvReader::read_row() {
  line_ = next_line_++;
  fields_.clear();
  const bool may_be_quoted = text_[at_] != '#';
  char end = separator_;
  while (end == separator_) {
    fields_.push_back(read_field(may_be_quoted));
    end = at_ < text_.size() ? text_[at_++] : '\n';
  }
  if (end == '\r' && text_.substr(at_).starts_with('\n')) ++at_;
  width_ = fields_.size();
  while (!fields_.empty() && fields_.back().empty()) fields_.pop_back();
}

std::string_view CsvReader::read_field(bool may_be_quoted) {
  while (at_ < text_.size() && text_[at_] == ' ') ++at_;
  const std::size_t begin = at_;
  if (may_be_quoted && at_ < text_.size() && text_[at_] == '"') skip_quoted();
  while (at_ < text_.size() && text_[at_] != separator_ && text_[at_] != '\n' &&
         text_[at_] != '\r') {
    ++at_;
  }
  const std::string_view field = trimmed(text_.substr(begin, at_ - begin));
  const bool quoted = field.size() >= 2 && field.front() == '"' && field.back() == '"';
  return quoted ? trimmed(field.substr(1, field.size() - 2)) : field;
}

/// A quote that is never closed is left as an ordinary character, and so cannot swallow the file.
void CsvReader::skip_quoted() {
  std::size_t end = at_;
  do {
    end = text_.find('"', end + 1);
    if (end == std::string_view::npos) return;
  } while (text_.substr(++end).starts_with('"'));
  next_line_ += std::ranges::count(text_.substr(at_, end - at_), '\n');
  at_ = end;
}

}  // namespace landfall::replay
