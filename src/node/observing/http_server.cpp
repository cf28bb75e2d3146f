#include "node/observing/http_server.hpp"

// The library must export none of Asio's symbols.
#define BOOST_ASIO_DISABLE_VISIBILITY
#define BOOST_ASIO_DISABLE_CO_AWAIT
// ThreadSanitizer cannot follow Asio's fences, which order nothing here: all handlers share a
// thread.
#if defined(__SANITIZE_THREAD__) && !defined(__clang__)
#pragma GCC diagnostic ignored "-Wtsan"
#endif

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>

#include "net/progress_thread.hpp"

namespace landfall::detail {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t most_connections = 8;
constexpr std::size_t largest_request_bytes = 8192;
constexpr auto longest_visit = 10s;

/// One request and its answer.
class Visit : public std::enable_shared_from_this<Visit> {
 public:
  Visit(tcp::socket socket, const HttpServer::Pages& pages)
      : socket_(std::move(socket)),
        deadline_(socket_.get_executor(), longest_visit),
        pages_(pages) {}

  void start() {
    deadline_.async_wait([self = shared_from_this()](error_code) { self->close(); });
    http::async_read(
        socket_, buffer_, request_,
        [self = shared_from_this()](error_code error, std::size_t) { self->respond(!error); });
  }

  void close() {
    error_code ignored;
    socket_.close(ignored);
    deadline_.cancel();
  }

 private:
  void respond(bool is_request_valid) {
    const std::string_view target(request_.target().data(), request_.target().size());
    if (!is_request_valid) {
      response_.result(http::status::bad_request);
    } else if (request_.method() != http::verb::get) {
      response_.result(http::status::method_not_allowed);
      response_.set(http::field::allow, "GET");
    } else if (auto page = pages_(target.substr(0, target.find('?')))) {
      response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
      response_.body() = std::move(*page);
    } else {
      response_.result(http::status::not_found);
    }
    response_.keep_alive(false);
    response_.prepare_payload();
    http::async_write(socket_, response_,
                      [self = shared_from_this()](error_code, std::size_t) { self->close(); });
  }

  tcp::socket socket_;
  asio::steady_timer deadline_;
  const HttpServer::Pages& pages_;
  boost::beast::flat_static_buffer<largest_request_bytes> buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

class HttpServer::State {
 public:
  State(const os::Descriptor& listener, Pages pages) : pages_(std::move(pages)) {
    // Asio uses the family only to read addresses, which this server never does.
    acceptor_.assign(tcp::v6(), ::fcntl(listener.get(), F_DUPFD_CLOEXEC, 0));
    accept();
    thread_ = net::start_spare_thread([this] {
      pthread_setname_np(pthread_self(), "lf-metrics");
      context_.run();
    });
  }

  ~State() {
    context_.stop();
    thread_.join();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) admit(std::move(socket));
      // Without descriptors, trying again at once would spin.
      pause_.expires_after(error ? 100ms : 0ms);
      pause_.async_wait([this](error_code) { accept(); });
    });
  }

  /// The oldest connection makes way, so idle ones cannot keep a scraper out.
  void admit(tcp::socket socket) {
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    std::erase_if(open_, [](const auto& visit) { return visit.expired(); });
    if (open_.size() == most_connections) {
      open_.front().lock()->close();
      open_.pop_front();
    }
    const auto visit = std::make_shared<Visit>(std::move(socket), pages_);
    open_.emplace_back(visit);
    visit->start();
  }

  Pages pages_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer pause_{context_};
  std::deque<std::weak_ptr<Visit>> open_;
  os::Thread thread_;
};

HttpServer::HttpServer(const os::Descriptor& listener, Pages pages) try
    : state_(std::make_unique<State>(listener, std::move(pages))) {
} catch (const boost::system::system_error& error) {
  throw std::system_error(error.code().value(), std::generic_category(), "cannot serve metrics");
}

HttpServer::~HttpServer() = default;

}  // namespace landfall::detail
