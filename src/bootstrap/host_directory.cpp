#include <absl/strings/ascii.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "bootstrap/directory.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "landfall/hosts.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

// Below the kernel's ephemeral range, where an outgoing connection could take a rank's port.
constexpr NumberRange default_ports{24'600, 32'767};

std::optional<Address> literal_address(const std::string& host) {
  return host == "localhost" ? loopback_address : parse_address(host);
}

bool is_own_name(std::string_view host) {
  std::array<char, 256> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  const std::string name = absl::AsciiStrToLower(buffer.data());
  return host == name || host == split(name, '.').front();
}

Listing resolve(const std::string& host) {
  if (const auto address = literal_address(host)) return {{{*address}}};
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list);
  Listing listing;
  for (const addrinfo* item = list; item != nullptr; item = item->ai_next) {
    const wire::Endpoint endpoint = os::endpoint_of(*item->ai_addr);
    if (!is_link_local(endpoint.address)) listing.endpoints.push_back(endpoint);
  }
  if (list != nullptr) freeaddrinfo(list);
  if (listing.endpoints.empty() && is_own_name(host)) return {{{loopback_address}}};
  if (listing.endpoints.empty()) {
    listing.problem =
        fmt::format("cannot resolve {}: {}", host, gai_strerror(error != 0 ? error : EAI_NODATA));
  }
  return listing;
}

/// Ranks without a port of their own take their host's free ports in turn.
void assign_ports(std::vector<HostSlot>& slots, NumberRange ports) {
  std::map<std::string, std::uint32_t> next_port;
  std::map<std::string, std::vector<std::uint16_t>> listed;
  for (const HostSlot& slot : slots) {
    if (slot.port != 0) listed[slot.host].push_back(slot.port);
  }
  for (HostSlot& slot : slots) {
    if (slot.port != 0) continue;
    std::uint32_t& port = next_port.emplace(slot.host, ports.first).first->second;
    while (std::ranges::count(listed[slot.host], port) > 0) ++port;
    if (port > ports.last) {
      refuse("the ports {} to {} are too few for the ranks on {}: widen LANDFALL_PORTS",
             ports.first, ports.last, slot.host);
    }
    slot.port = static_cast<std::uint16_t>(port++);
  }
}

class HostDirectory final : public Directory {
 public:
  HostDirectory(const Options& options, Role role) : job_id_(options.job_id) {
    const bool has_file = !options.hosts_file.empty();
    const std::string source = has_file ? options.hosts_file : "the host list";
    slots_ = has_file ? read_hosts_file(source) : parse_hosts(options.host_list, source);
    if (slots_.size() < options.size) {
      refuse("{} has room for {} of the job's {} ranks: add lines, or slots=N to a line", source,
             slots_.size(), options.size);
    }
    if (role == Role::member || options.size > 1) slots_.resize(options.size);
    assign_ports(slots_, options.first_port == 0
                             ? default_ports
                             : NumberRange{options.first_port, options.last_port});
    if (options.secret_file.empty()) {
      refuse("{} needs LANDFALL_SECRET_FILE: a private file with the same text on every host",
             source);
    }
    key_ = read_secret_file(options.secret_file);
  }

  [[nodiscard]] std::optional<Assignment> assignment(Rank rank) const override {
    return Assignment{literal_address(slots_[rank].host), slots_[rank].port};
  }

  Listing look_up(Rank rank) override {
    const HostSlot& slot = slots_[rank];
    Listing& cached = resolved_[slot.host];
    if (cached.endpoints.empty()) cached = resolve(slot.host);
    Listing listing = cached;
    for (wire::Endpoint& endpoint : listing.endpoints) endpoint.port = slot.port;
    return listing;
  }

  [[nodiscard]] Rank size() const override { return static_cast<Rank>(slots_.size()); }

 private:
  [[nodiscard]] wire::Secret key() const override { return key_; }
  [[nodiscard]] std::string identity() const override { return job_id_; }

  std::string job_id_;
  std::vector<HostSlot> slots_;
  wire::Secret key_{};
  std::map<std::string, Listing> resolved_;
};

}  // namespace

std::unique_ptr<Directory> open_host_directory(const Options& options, Role role) {
  return std::make_unique<HostDirectory>(options, role);
}

}  // namespace landfall::bootstrap
