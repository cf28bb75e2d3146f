#include <sched.h>
#include <sys/mount.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <system_error>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <ucp/api/ucp.h>

#include "bench/peers/peer_messenger.hpp"
#include "bench/peers/roster.hpp"

namespace landfall::bench {
namespace {

constexpr std::chrono::milliseconds linger{30};

void require(ucs_status_t status, const char* call) {
  if (status == UCS_OK) return;
  throw std::runtime_error(fmt::format("{}: {}", call, ucs_status_string(status)));
}

/// UCX looks for devices in /sys, which shows the network of whoever mounted it. A rank with a
/// network of its own mounts a private copy, as `ip netns exec` does.
void show_in_sysfs(const std::string& interface) {
  if (std::filesystem::exists("/sys/class/net/" + interface)) return;
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("sysfs", "/sys", "sysfs", MS_RDONLY, nullptr) != 0) {
    throw std::system_error(errno, std::generic_category(), "mounting /sys for UCX");
  }
}

/// One UCP worker, with tag matching.
class UcxTransport final : public Transport {
 public:
  UcxTransport(const Setup& setup, Roster& roster) : setup_(setup), rank_(roster.rank()) {
    ucp_params_t context_parameters{};
    context_parameters.field_mask = UCP_PARAM_FIELD_FEATURES;
    context_parameters.features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP;
    ucp_context_h context = nullptr;
    require(ucp_init(&context_parameters, nullptr, &context), "ucp_init");

    ucp_worker_params_t worker_parameters{};
    worker_parameters.field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE;
    worker_parameters.thread_mode = UCS_THREAD_MODE_SERIALIZED;
    require(ucp_worker_create(context, &worker_parameters, &worker_), "ucp_worker_create");
    require(ucp_worker_get_efd(worker_, &events_), "ucp_worker_get_efd");

    ucp_address_t* address = nullptr;
    std::size_t length = 0;
    require(ucp_worker_get_address(worker_, &address, &length), "ucp_worker_get_address");
    for (std::string& each : roster.exchange({reinterpret_cast<const char*>(address), length})) {
      peers_.push_back({this, std::move(each)});
    }
    ucp_worker_release_address(worker_, address);
  }

  /// Lets the last messages out. The process is about to end, which frees the worker and the
  /// receives still posted to it.
  ~UcxTransport() override {
    for (const auto end = Clock::now() + linger; Clock::now() < end;) ucp_worker_progress(worker_);
  }

  void start(Operation& op) override {
    if (peers_[op.peer].failure != UCS_OK) return finish(op, peers_[op.peer].failure);
    ucp_request_param_t parameters{};
    parameters.op_attr_mask = UCP_OP_ATTR_FIELD_CALLBACK | UCP_OP_ATTR_FIELD_USER_DATA;
    parameters.user_data = &op;
    const ucp_tag_t tag = ucp_tag_t{op.is_send ? rank_ : op.peer} << 32 | op.short_tag();
    ucs_status_ptr_t request = nullptr;
    if (op.is_send) {
      parameters.cb.send = ended;
      request = (setup_.confirm ? ucp_tag_send_sync_nbx : ucp_tag_send_nbx)(
          endpoint(op.peer), op.bytes.data(), op.bytes.size(), tag, &parameters);
    } else {
      parameters.cb.recv = [](void* request, ucs_status_t status, const ucp_tag_recv_info_t*,
                              void* op) { ended(request, status, op); };
      request = ucp_tag_recv_nbx(worker_, op.bytes.data(), op.bytes.size(), tag, ~ucp_tag_t{0},
                                 &parameters);
    }
    if (!UCS_PTR_IS_PTR(request)) return finish(op, UCS_PTR_STATUS(request));
    if (setup_.detect_failures && !op.is_send) receives[request] = op.peer;
  }

  bool progress() override { return ucp_worker_progress(worker_) != 0; }

  bool prepare_to_sleep(std::vector<pollfd>& descriptors) override {
    descriptors.push_back({events_, POLLIN, 0});
    return ucp_worker_arm(worker_) == UCS_OK;
  }

 private:
  struct Peer {
    UcxTransport* transport;
    std::string address;
    ucp_ep_h endpoint = nullptr;
    ucs_status_t failure = UCS_OK;
  };

  static void finish(Operation& op, ucs_status_t status) {
    op.lane->finish(
        op, status == UCS_OK ? Error{} : Error{ErrorCode::peer_lost, ucs_status_string(status)});
  }

  static void ended(void* request, ucs_status_t status, void* op) {
    if (!receives.empty()) receives.erase(request);
    ucp_request_free(request);
    finish(*static_cast<Operation*>(op), status);
  }

  /// A tagged receive belongs to no endpoint, so those from a failed one are the caller's to end.
  static void endpoint_failed(void* argument, ucp_ep_h /*endpoint*/, ucs_status_t status) {
    Peer& peer = *static_cast<Peer*>(argument);
    peer.failure = status;
    ucp_request_param_t at_once{};
    at_once.op_attr_mask = UCP_OP_ATTR_FIELD_FLAGS;
    at_once.flags = UCP_EP_CLOSE_FLAG_FORCE;
    ucp_ep_close_nbx(peer.endpoint, &at_once);
    for (const auto& [request, source] : absl::flat_hash_map<void*, Rank>(receives)) {
      if (&peer.transport->peers_[source] == &peer) {
        ucp_request_cancel(peer.transport->worker_, request);
      }
    }
  }

  ucp_ep_h endpoint(Rank rank) {
    Peer& peer = peers_[rank];
    if (peer.endpoint != nullptr) return peer.endpoint;
    ucp_ep_params_t parameters{};
    parameters.field_mask = UCP_EP_PARAM_FIELD_REMOTE_ADDRESS;
    parameters.address = reinterpret_cast<const ucp_address_t*>(peer.address.data());
    if (setup_.detect_failures) {
      parameters.field_mask |=
          UCP_EP_PARAM_FIELD_ERR_HANDLING_MODE | UCP_EP_PARAM_FIELD_ERR_HANDLER;
      parameters.err_mode = UCP_ERR_HANDLING_MODE_PEER;
      parameters.err_handler = {endpoint_failed, &peer};
    }
    require(ucp_ep_create(worker_, &parameters, &peer.endpoint), "ucp_ep_create");
    return peer.endpoint;
  }

  /// This lane's pending receives and their sources, kept only to detect failures.
  static inline thread_local absl::flat_hash_map<void*, Rank> receives;

  const Setup& setup_;
  Rank rank_;
  ucp_worker_h worker_ = nullptr;
  int events_ = -1;
  std::vector<Peer> peers_;
};

}  // namespace

Endpoint join_ucx(const Setup& setup) {
  if (setup.detect_failures && setup.direct) {
    throw std::invalid_argument("--detect-failures does not go with --direct");
  }
  Roster roster;
  Endpoint endpoint{roster.rank(), roster.size(), roster.host()};
  const std::string interface = find_interface(endpoint.host).name;
  show_in_sysfs(interface);
  setenv("UCX_TLS", "tcp", 1);
  setenv("UCX_NET_DEVICES", interface.c_str(), 1);
  for (unsigned lane = 0; lane < setup.all_lanes(); ++lane) {
    endpoint.transports.push_back(std::make_unique<UcxTransport>(setup, roster));
  }
  return endpoint;
}

}  // namespace landfall::bench
