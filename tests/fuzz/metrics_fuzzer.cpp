#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "node/observing/http_server.hpp"

using namespace landfall;

namespace {

/// It listens on a socket of the file-less Unix kind, of which there is no shortage.
class Endpoint {
 public:
  Endpoint() {
    if (::bind(listener_.get(), name(), sizeof address_.sun_family) != 0 ||
        ::getsockname(listener_.get(), name(), &address_bytes_) != 0 ||
        ::listen(listener_.get(), 1) != 0) {
      std::abort();
    }
    server_.emplace(listener_, [](std::string_view path) {
      return path == "/metrics" ? std::optional<std::string>("page") : std::nullopt;
    });
  }

  std::string answer_to(std::string_view request) {
    const os::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM, 0));
    if (::connect(socket.get(), name(), address_bytes_) != 0) std::abort();
    ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
    ::shutdown(socket.get(), SHUT_WR);
    std::string answer;
    for (std::array<char, 1024> piece{};;) {
      // libFuzzer's timer interrupts it.
      const auto size = TEMP_FAILURE_RETRY(::recv(socket.get(), piece.data(), piece.size(), 0));
      if (size <= 0) return answer;
      answer.append(piece.data(), size);
    }
  }

 private:
  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address_); }

  os::Descriptor listener_{::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  sockaddr_un address_{.sun_family = AF_UNIX, .sun_path = {}};
  socklen_t address_bytes_ = sizeof address_;
  std::optional<detail::HttpServer> server_;
};

}  // namespace

/// Any bytes get an answer in HTTP, and so does the scraper that comes next.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  static Endpoint endpoint;
  const std::string bytes(data, size);
  for (const std::string& request : {bytes, "GET /metrics HTTP/1.1\r\n" + bytes + "\r\n\r\n"}) {
    if (!endpoint.answer_to(request).starts_with("HTTP/1.1 ")) std::abort();
  }
  if (!endpoint.answer_to("GET /metrics HTTP/1.1\r\n\r\n").ends_with("page")) std::abort();
  return 0;
}
