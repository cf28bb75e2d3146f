#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "os/descriptor.hpp"

namespace landfall::detail {

/// Answers GET requests with plain text, on a thread of its own. It bounds its connections, and the
/// size and duration of each.
class HttpServer {
 public:
  /// Gives the page at a path, or nothing if there is none.
  using Pages = std::function<std::optional<std::string>(std::string_view path)>;

  /// Throws `std::system_error`.
  HttpServer(const os::Descriptor& listener, Pages pages);
  ~HttpServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace landfall::detail
