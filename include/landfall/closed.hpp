#pragma once

#include <atomic>
#include <concepts>
#include <iosfwd>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <version>
#ifdef __cpp_lib_format
#include <format>
#endif

#include "landfall/error.hpp"
#include "landfall/function.hpp"

namespace landfall {
namespace detail {

/// What the copies of one `Closed` share.
class ErrorOfClose {
 public:
  /// `leave_unheard` is like a result of `keep_unheard`.
  ErrorOfClose(Error error, Function<void()> leave_unheard)
      : error_(std::move(error)), leave_unheard_(std::move(leave_unheard)) {}
  ~ErrorOfClose() {
    if (leave_unheard_) leave_unheard_();
  }

  const Error& hear() {
    if (!is_heard_.exchange(true)) leave_unheard_ = {};
    return error_;
  }

 private:
  const Error error_;
  Function<void()> leave_unheard_;
  std::atomic<bool> is_heard_ = false;
};

/// Nothing can tell that a plain field has been read, so these two stand in for those of `Error`.
class CodeOfClose {
 public:
  explicit CodeOfClose(std::shared_ptr<ErrorOfClose> error) : error_(std::move(error)) {}

  operator ErrorCode() const {  // NOLINT(google-explicit-constructor)
    return error_ ? error_->hear().code : ErrorCode::ok;
  }
  template <std::integral Number>
  explicit operator Number() const {
    return static_cast<Number>(operator ErrorCode());
  }

 private:
  std::shared_ptr<ErrorOfClose> error_;
};

class MessageOfClose {
 public:
  explicit MessageOfClose(std::shared_ptr<ErrorOfClose> error) : error_(std::move(error)) {}

  // NOLINTBEGIN(google-explicit-constructor)
  operator std::string_view() const { return text(); }
  operator std::string() const { return std::string(text()); }
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] const char* c_str() const { return error_ ? error_->hear().message.c_str() : ""; }
  [[nodiscard]] const char* data() const { return c_str(); }
  [[nodiscard]] std::size_t size() const { return text().size(); }
  [[nodiscard]] std::size_t length() const { return size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t find(const auto& part, std::size_t from = 0) const {
    return text().find(part, from);
  }
  [[nodiscard]] bool starts_with(const auto& part) const { return text().starts_with(part); }
  [[nodiscard]] bool ends_with(const auto& part) const { return text().ends_with(part); }
  [[nodiscard]] std::string substr(std::size_t from, std::size_t count = std::string::npos) const {
    return std::string(text().substr(from, count));
  }

  bool operator==(std::string_view other) const { return text() == other; }
  std::string operator+(const auto& after) const { return substr(0) += after; }
  friend std::string operator+(std::string before, const MessageOfClose& message) {
    return before += message.text();
  }
  template <typename Traits>
  friend auto& operator<<(std::basic_ostream<char, Traits>& out, const MessageOfClose& message) {
    return out << message.text();
  }
  /// For the library fmt.
  friend std::string_view format_as(const MessageOfClose& message) { return message.text(); }

 private:
  [[nodiscard]] std::string_view text() const {
    return error_ ? std::string_view(error_->hear().message) : std::string_view();
  }

  std::shared_ptr<ErrorOfClose> error_;
};

}  // namespace detail

/// The result of `Node::close`. Use it as an `Error`: test it, read a field, or convert it to one.
/// Any of these counts as hearing of its failure. Otherwise that is still unheard afterwards.
struct Closed {
  explicit Closed(const std::shared_ptr<detail::ErrorOfClose>& error = nullptr)
      : code(error), message(error) {}
  Closed& operator=(Error error) {
    *this = Closed(std::make_shared<detail::ErrorOfClose>(std::move(error), Function<void()>()));
    return *this;
  }

  explicit operator bool() const { return code != ErrorCode::ok; }
  operator Error() const { return {code, message}; }  // NOLINT(google-explicit-constructor)

  detail::CodeOfClose code;
  detail::MessageOfClose message;
};

}  // namespace landfall

#ifdef __cpp_lib_format
template <>
struct std::formatter<landfall::detail::MessageOfClose> : std::formatter<std::string_view> {};
#endif
