#include <malloc.h>
#include <zmq.h>

#include <array>
#include <cstring>
#include <deque>
#include <stdexcept>

#include <fmt/format.h>

#include "bench/peers/matcher.hpp"
#include "bench/peers/peer_messenger.hpp"
#include "bench/peers/roster.hpp"

namespace landfall::bench {
namespace {

/// Up to here, one copied frame is cheaper than a header frame and a borrowed one.
constexpr std::size_t copied_up_to_bytes = 8 << 10;
constexpr int receives_per_turn = 64;
constexpr int linger_ms = 200;

void require(int result, const char* call) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", call, zmq_strerror(zmq_errno())));
}

template <typename T>
T option(void* socket, int name) {
  T value{};
  std::size_t size = sizeof value;
  require(zmq_getsockopt(socket, name, &value, &size), "zmq_getsockopt");
  return value;
}

struct Header {
  Rank source;
  std::uint32_t tag;
};

/// A received frame, whose payload follows `offset` bytes of header.
struct Frame {
  Frame() { zmq_msg_init(&message); }
  Frame(Frame&& other) noexcept : Frame() {
    zmq_msg_move(&message, &other.message);
    offset = other.offset;
  }
  ~Frame() { zmq_msg_close(&message); }

  zmq_msg_t message{};
  std::size_t offset = 0;
};

/// A context with one I/O thread, a PULL socket, and a PUSH socket for each destination. ZeroMQ
/// has neither tags nor posted buffers, so this matches arrivals and copies them into place.
class ZeromqTransport final : public Transport {
 public:
  ZeromqTransport(Roster& roster, const std::string& host)
      : rank_(roster.rank()), context_(zmq_ctx_new()), outlets_(roster.size()) {
    const bool is_v6 = host.find(':') != std::string::npos;
    zmq_ctx_set(context_, ZMQ_IPV6, is_v6 ? 1 : 0);
    inlet_ = zmq_socket(context_, ZMQ_PULL);
    const std::string anywhere = is_v6 ? "tcp://[" + host + "]:*" : "tcp://" + host + ":*";
    require(zmq_bind(inlet_, anywhere.c_str()), "zmq_bind");
    addresses_ = roster.exchange(option<std::array<char, 256>>(inlet_, ZMQ_LAST_ENDPOINT).data());
  }

  ~ZeromqTransport() override {
    zmq_close(inlet_);
    for (const Outlet& outlet : outlets_) zmq_close(outlet.socket);
    zmq_ctx_term(context_);
  }

  void start(Operation& op) override {
    if (!op.is_send) {
      if (std::optional<Frame> frame = matcher_.post(op)) deliver(*frame, op);
      return;
    }
    Outlet& outlet = outlet_to(op.peer);
    if (!outlet.backlog.empty() || !try_send(outlet, op)) outlet.backlog.push_back(&op);
  }

  bool progress() override {
    bool active = false;
    for (Outlet& outlet : outlets_) {
      while (!outlet.backlog.empty() && try_send(outlet, *outlet.backlog.front())) {
        outlet.backlog.pop_front();
        active = true;
      }
    }
    for (int frames = 0; frames < receives_per_turn && try_receive(); ++frames) active = true;
    return active;
  }

  bool prepare_to_sleep(std::vector<pollfd>& descriptors) override {
    const auto watch = [&descriptors](void* socket, int event) {
      descriptors.push_back({option<int>(socket, ZMQ_FD), POLLIN, 0});
      return (option<int>(socket, ZMQ_EVENTS) & event) == 0;
    };
    return watch(inlet_, ZMQ_POLLIN) && std::ranges::all_of(outlets_, [&](const Outlet& outlet) {
             return outlet.backlog.empty() || watch(outlet.socket, ZMQ_POLLOUT);
           });
  }

 private:
  struct Outlet {
    void* socket = nullptr;
    std::deque<Operation*> backlog;  ///< Held back by the high-water mark.
  };

  Outlet& outlet_to(Rank rank) {
    Outlet& outlet = outlets_[rank];
    if (outlet.socket != nullptr) return outlet;
    outlet.socket = zmq_socket(context_, ZMQ_PUSH);
    zmq_setsockopt(outlet.socket, ZMQ_LINGER, &linger_ms, sizeof linger_ms);
    require(zmq_connect(outlet.socket, addresses_[rank].c_str()), "zmq_connect");
    return outlet;
  }

  bool try_send(const Outlet& outlet, Operation& op) const {
    const Header header{rank_, op.short_tag()};
    const bool copied = op.bytes.size() <= copied_up_to_bytes;
    zmq_msg_t frame;
    zmq_msg_init_size(&frame, sizeof header + (copied ? op.bytes.size() : 0));
    auto* const bytes = static_cast<std::byte*>(zmq_msg_data(&frame));
    std::memcpy(bytes, &header, sizeof header);
    if (copied) std::ranges::copy(op.bytes, bytes + sizeof header);
    if (zmq_msg_send(&frame, outlet.socket, ZMQ_DONTWAIT | (copied ? 0 : ZMQ_SNDMORE)) < 0) {
      zmq_msg_close(&frame);
      return false;
    }
    if (copied) {
      op.lane->finish(op);
      return true;
    }
    const auto written = [](void* /*data*/, void* hint) {
      auto& sent = *static_cast<Operation*>(hint);
      sent.lane->finish_elsewhere(sent);
    };
    zmq_msg_init_data(&frame, op.bytes.data(), op.bytes.size(), written, &op);
    require(zmq_msg_send(&frame, outlet.socket, 0), "zmq_msg_send");
    return true;
  }

  bool try_receive() {
    Frame frame;
    if (zmq_msg_recv(&frame.message, inlet_, ZMQ_DONTWAIT) < 0) return false;
    Header header{};
    std::memcpy(&header, zmq_msg_data(&frame.message), sizeof header);
    if (zmq_msg_more(&frame.message) != 0) {
      require(zmq_msg_recv(&frame.message, inlet_, 0), "zmq_msg_recv");
    } else {
      frame.offset = sizeof header;
    }
    if (Operation* const op = matcher_.arrive(header.source, header.tag, frame))
      deliver(frame, *op);
    return true;
  }

  static void deliver(Frame& frame, Operation& op) {
    if (zmq_msg_size(&frame.message) - frame.offset != op.bytes.size()) {
      return op.lane->finish(op, {ErrorCode::too_large, "a message does not fit its buffer"});
    }
    std::copy_n(static_cast<const std::byte*>(zmq_msg_data(&frame.message)) + frame.offset,
                op.bytes.size(), op.bytes.data());
    op.lane->finish(op);
  }

  Rank rank_;
  void* context_;
  void* inlet_ = nullptr;
  std::vector<std::string> addresses_;
  std::vector<Outlet> outlets_;
  Matcher<Frame> matcher_;
};

}  // namespace

Endpoint join_zeromq(const Setup& setup) {
  // ZeroMQ allocates each message anew. Keeping freed memory spares it the page faults.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 64 << 20);
  Roster roster;
  Endpoint endpoint{roster.rank(), roster.size(), roster.host()};
  for (unsigned lane = 0; lane < setup.all_lanes(); ++lane) {
    endpoint.transports.push_back(std::make_unique<ZeromqTransport>(roster, endpoint.host));
  }
  return endpoint;
}

}  // namespace landfall::bench
