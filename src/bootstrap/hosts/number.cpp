#include "bootstrap/hosts/number.hpp"

#include <algorithm>
#include <charconv>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

namespace landfall::bootstrap {
namespace {

/// A spreadsheet rounds what it shows as 2.68E+08 to this many digits, or to fewer in a narrow
/// column. A person or a program writes "1e6" or "1e+06", and means it.
constexpr std::size_t digits_of_a_rounded_number = 3;
constexpr int most_digits = 20;

struct RoundedNumber : std::invalid_argument {
  RoundedNumber()
      : invalid_argument("may have been rounded: format the column to show every digit") {}
};

bool is_digits(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

std::uint64_t read_digits(const std::string& digits) {
  if (!is_digits(digits)) throw std::invalid_argument("is not a whole number");
  std::uint64_t value = 0;
  if (!absl::SimpleAtoi(digits, &value)) throw std::invalid_argument("is too large");
  return value;
}

/// The digits of `text`, if `mark` parts them into thousands.
std::optional<std::string> ungrouped(const std::string& text, char mark) {
  const std::vector<std::string> groups = absl::StrSplit(text, mark);
  const bool in_threes = std::all_of(groups.begin() + 1, groups.end(),
                                     [](const std::string& group) { return group.size() == 3; });
  if (groups.size() < 2 || groups[0].size() > 3 || groups[0].starts_with('0') || !in_threes ||
      !std::ranges::all_of(groups, is_digits)) {
    return std::nullopt;
  }
  return absl::StrJoin(groups, "");
}

/// A mantissa, with its decimal mark one of `marks`, times the power of ten after `text[e]`.
std::uint64_t read_scientific(const std::string& text, std::size_t e, const char* marks) {
  const std::string mantissa = text.substr(0, e);
  const std::string exponent_text = text.substr(e + 1);
  const std::size_t mark = std::min(mantissa.find_first_of(marks), mantissa.size());
  const std::string fraction = mantissa.substr(std::min(mark + 1, mantissa.size()));
  std::string digits = mantissa.substr(0, mark) + fraction;
  int exponent = 0;
  if (!is_digits(digits) || !absl::SimpleAtoi(exponent_text, &exponent) || exponent < 0) {
    throw std::invalid_argument("is not a whole number");
  }
  if (exponent > most_digits) throw std::invalid_argument("is too large");

  std::ptrdiff_t zeros = exponent - std::ssize(fraction);
  const bool is_a_spreadsheets =
      text.find("E+") == e || digits.size() >= digits_of_a_rounded_number;
  if (zeros > 0 && is_a_spreadsheets) throw RoundedNumber();
  for (; zeros < 0 && digits.ends_with('0') && digits.size() > 1; ++zeros) digits.pop_back();
  if (zeros < 0) throw std::invalid_argument("is not a whole number");
  return read_digits(digits.append(zeros, '0'));
}

std::uint64_t read_formatted(std::string text, char separator) {
  if (text.empty()) throw std::invalid_argument("is empty");
  if ((text.size() > 1 && text.starts_with('-')) || text.starts_with("\u2212")) {
    throw std::invalid_argument("is negative");
  }
  if (text.starts_with('+')) text.erase(0, 1);
  absl::StrReplaceAll({{"\u00A0", " "}, {"\u202F", " "}, {"\u2019", "'"}}, &text);
  const char* const decimal_marks = separator == ',' ? "." : ".,";

  if (const std::size_t e = text.find_first_of("eE"); e != std::string::npos) {
    return read_scientific(text, e, decimal_marks);
  }
  const std::size_t mark = text.find_last_of(decimal_marks);
  if (mark != std::string::npos && ungrouped(text, text[mark])) {
    if (text.find(text[mark]) == mark) {
      throw std::invalid_argument("could be thousands or a fraction: write it in plain digits");
    }
  } else if (mark != std::string::npos &&
             text.find_first_not_of('0', mark + 1) == std::string::npos) {
    text.resize(mark);
  }
  for (const char group_mark : {',', '.', ' ', '\'', '_'}) {
    if (const auto digits = ungrouped(text, group_mark)) return read_digits(*digits);
  }
  return read_digits(text);
}

}  // namespace

std::uint64_t read_whole_number(std::string_view text, char separator) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc{} && end == text.end()) return value;
  return read_formatted(std::string(text), separator);
}

bool is_whole_number(std::string_view text, char separator) {
  try {
    read_whole_number(text, separator);
    return true;
  } catch (const RoundedNumber&) {
    return true;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

}  // namespace landfall::bootstrap
