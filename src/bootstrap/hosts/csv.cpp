#include "bootstrap/hosts/csv.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>

namespace landfall::bootstrap {
namespace {

constexpr std::string_view line_ends = "\r\n";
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

std::size_t count_line_ends(std::string_view text) {
  std::size_t count = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '\n' || (text[at] == '\r' && !text.substr(at + 1).starts_with('\n'))) ++count;
  }
  return count;
}

/// By its byte-order mark, or by the zero bytes of a first letter in ASCII. Null for single bytes.
const char* wide_encoding_of(std::string_view bytes) {
  using namespace std::string_view_literals;
  if (bytes.starts_with("\xFF\xFE\0\0"sv) || bytes.starts_with("\0\0\xFE\xFF"sv)) return "UTF-32";
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) return "UTF-16";
  if (bytes.size() < 2 || (bytes[0] == 0) == (bytes[1] == 0)) return nullptr;
  return bytes[0] == 0 ? "UTF-16BE" : "UTF-16LE";
}

}  // namespace

bool says_total(std::string_view cell) {
  constexpr std::array labels{"total",      "totals", "totale",   "totaal",      "subtotal",
                              "grandtotal", "sum",    "summe",    "somme",       "suma",
                              "summa",      "gesamt", "ergebnis", "gesamtsumme", "gesamtergebnis"};
  std::string word = absl::AsciiStrToLower(std::string(cell));
  std::erase_if(word, [](char c) { return c == ' ' || c == '_' || c == '-' || c == ':'; });
  return std::ranges::count(labels, word) > 0;
}

std::optional<std::string> to_utf8(std::string bytes) {
  if (bytes.starts_with(byte_order_mark)) bytes.erase(0, byte_order_mark.size());
  const char* const encoding = wide_encoding_of(bytes);
  if (encoding == nullptr) return bytes;

  std::string text(bytes.size() * 3 / 2, '\0');
  char* in = bytes.data();
  char* out = text.data();
  std::size_t in_left = bytes.size();
  std::size_t out_left = text.size();
  iconv_t converter = iconv_open("UTF-8", encoding);
  iconv(converter, &in, &in_left, &out, &out_left);
  iconv_close(converter);
  if (in_left != 0) return std::nullopt;
  text.resize(text.size() - out_left);
  return text;
}

bool CsvReader::next() {
  while (at_ < text_.size()) {
    read_row();
    if (!fields_.empty()) return true;
  }
  return false;
}

bool CsvReader::has_stray_quotes_after(std::size_t index) const {
  // A file that ends inside quotes has most likely been cut short.
  return unclosed_field_ > index && row_.end() != text_.end() &&
         row_.find_first_of(line_ends) == std::string_view::npos;
}

std::optional<std::string> CsvReader::quote_problem(
    const std::function<bool(const CsvReader&)>& is_data) const {
  if (unclosed_field_) return "a double quote is not closed";
  if (separators_in_long_fields_ == 0) return std::nullopt;
  // To reach its own column in the next row, a field has to pass a whole row's separators.
  const bool spans_a_row = separators_in_long_fields_ + 1 >= width_;
  const auto is_a_row = [&](std::string_view line, std::size_t least_width) {
    CsvReader alone(line, separator_);
    return alone.next() && alone.width() >= least_width && is_data(alone);
  };
  for (std::size_t end = row_.find_first_of(line_ends); end != std::string_view::npos;) {
    const std::size_t begin = end + 1;
    end = row_.find_first_of(line_ends, begin);
    const std::string_view line = row_.substr(begin, end - begin);
    // Otherwise only what the field takes in counts, since its own row goes on after the quote.
    // A note may well have one comma, but not just before its closing quote.
    const std::string_view inside = line.substr(0, line.find('"'));
    if (spans_a_row ? is_a_row(line, 2) : is_a_row(inside, inside.ends_with(separator_) ? 2 : 3)) {
      return fmt::format(
          "a double quote is not closed until after the start of line {}, which looks like a row "
          "of its own: close the quote, or keep the field on one line",
          line_ + count_line_ends(row_.substr(0, begin)));
    }
  }
  return std::nullopt;
}

void CsvReader::read_row() {
  line_ = next_line_++;
  fields_.clear();
  unclosed_field_.reset();
  separators_in_long_fields_ = 0;
  const std::size_t begin = at_;
  const std::size_t first = text_.find_first_not_of(separator_ == '\t' ? " " : " \t", begin);
  starts_with_hash_ = first != std::string_view::npos && text_[first] == '#';
  char end = separator_;
  while (end == separator_) {
    fields_.push_back(read_field());
    row_ = text_.substr(begin, at_ - begin);
    end = at_ < text_.size() ? text_[at_++] : '\n';
  }
  if (end == '\r' && text_.substr(at_).starts_with('\n')) ++at_;
  width_ = fields_.size();
  while (!fields_.empty() && fields_.back().empty()) fields_.pop_back();
}

bool CsvReader::ends_field(std::size_t at) const {
  return at >= text_.size() || text_[at] == separator_ || text_[at] == '\n' || text_[at] == '\r';
}

std::string_view CsvReader::read_field() {
  while (at_ < text_.size() && text_[at_] == ' ') ++at_;
  const std::size_t begin = at_;
  if (at_ < text_.size() && text_[at_] == '"') skip_quoted();
  while (!ends_field(at_)) ++at_;
  const std::string_view field = trimmed(text_.substr(begin, at_ - begin));
  const bool quoted = field.size() >= 2 && field.front() == '"' && field.back() == '"';
  return quoted ? trimmed(field.substr(1, field.size() - 2)) : field;
}

/// A quote that is not closed is left as an ordinary character, so that in a title or a comment it
/// swallows no rows.
void CsvReader::skip_quoted() {
  std::size_t end = at_;
  do {
    end = text_.find('"', end + 1);
    if (end == std::string_view::npos) {
      unclosed_field_ = unclosed_field_.value_or(fields_.size());
      return;
    }
  } while (text_.substr(++end).starts_with('"'));
  const std::string_view field = text_.substr(at_, end - at_);
  if (const std::size_t lines = count_line_ends(field); lines > 0) {
    // A quote at the start of a field, with text after it, opens a field of a later row.
    const bool opens_a_field = ends_field(text_.find_last_not_of(' ', end - 2)) &&
                               !ends_field(text_.find_first_not_of(' ', end));
    if (starts_with_hash_ || opens_a_field) {
      unclosed_field_ = unclosed_field_.value_or(fields_.size());
      return;
    }
    next_line_ += lines;
    separators_in_long_fields_ += std::ranges::count(field, separator_);
  }
  at_ = end;
}

}  // namespace landfall::bootstrap
