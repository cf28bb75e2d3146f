#include <algorithm>
#include <map>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/directory/host_mark.hpp"
#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/moves.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "landfall/hosts.hpp"

namespace landfall::bootstrap {
namespace {

// Below the kernel's ephemeral range, where an outgoing connection could take a rank's port.
constexpr NumberRange default_ports{24'600, 32'767};

/// Ranks without a port of their own take their host's free ports in turn.
void assign_ports(std::vector<HostSlot>& slots, NumberRange ports) {
  std::map<std::string, std::uint32_t> next_port;
  std::map<std::string, std::vector<std::uint16_t>> listed;
  for (const HostSlot& slot : slots) {
    if (slot.port != 0) listed[slot.host].push_back(slot.port);
  }
  for (HostSlot& slot : slots) {
    if (slot.port != 0 || slot.host == vacant_host) continue;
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
  HostDirectory(const Options& options, Role role)
      : Directory(options), job_id_(options.job_id), moves_(options.hosts_file) {
    const bool has_file = !options.hosts_file.empty();
    const std::string source = has_file ? options.hosts_file : "the host list";
    slots_ = has_file ? read_hosts_file(source) : parse_hosts(options.host_list, source);
    if (slots_.size() < count_founders(options.size)) {
      refuse("{} has room for {} of the job's {} ranks: add lines, or slots=N to a line", source,
             slots_.size(), options.size);
    }
    // A rank may move to a spare host, which is listed beyond the job's size.
    for (const HostSlot& slot : slots_) {
      if (!slot.rack.empty()) racks_.emplace(slot.host, slot.rack);
    }
    if (role == Role::member || options.size > 1) slots_.resize(options.size, {vacant_host});
    if (options.first_port != 0) ports_ = {options.first_port, options.last_port};
    assign_ports(slots_, ports_);
    follow_moves();
    if (options.secret_file.empty()) {
      refuse("{} needs LANDFALL_SECRET_FILE: a private file with the same text on every host",
             source);
    }
    key_ = read_secret_file(options.secret_file);
    // A lone rank has nobody to be confused about.
    if (role == Role::observer || options.size == 1) return;
    if (job_id_.empty()) {
      refuse(
          "{} needs LANDFALL_JOB_ID: any text that all ranks share, and that is new for each run",
          source);
    }
    mark_.emplace(secret(), options.rank);
  }

  [[nodiscard]] std::optional<Assignment> assignment(Rank rank) const override {
    return Assignment{literal_address(slots_[rank].host), slots_[rank].port, spare_port(rank)};
  }

  [[nodiscard]] std::string rack_of(Rank rank) const override {
    const auto found = racks_.find(slots_[rank].host);
    return found != racks_.end() ? found->second : "";
  }

  Listing look_up(Rank rank) override {
    follow_moves();
    const HostSlot& slot = slots_[rank];
    if (slot.host == vacant_host) return {.problem = "it is vacant"};
    Listing listing = resolver_.look_up(slot.host);
    for (wire::Endpoint& endpoint : listing.endpoints) endpoint.port = slot.port;
    listing.if_displaced = listing.endpoints;
    for (wire::Endpoint& endpoint : listing.if_displaced) endpoint.port = spare_port(rank);
    return listing;
  }

  [[nodiscard]] Rank size() const override { return static_cast<Rank>(slots_.size()); }

  void mark_founded() override {
    if (mark_) mark_->leave();
  }

  [[nodiscard]] bool is_founded() const override { return mark_ && mark_->exists(); }

 private:
  [[nodiscard]] wire::Secret key() const override { return key_; }
  [[nodiscard]] std::string identity() const override { return job_id_; }

  /// Each move has a port of its own, on which all ranks agree.
  void follow_moves() {
    for (const Move& move : moves_.take_new()) {
      spares_taken_.push_back(move.to);
      assign_ports(spares_taken_, ports_);
      if (move.rank < slots_.size()) slots_[move.rank] = spares_taken_.back();
    }
  }

  /// Listed ports count up from the start of the range, and spare ones down from its end.
  [[nodiscard]] std::uint16_t spare_port(Rank rank) const {
    const auto offset = static_cast<std::uint16_t>(slots_[rank].port - ports_.first);
    return static_cast<std::uint16_t>(ports_.last - offset % (ports_.last - ports_.first + 1));
  }

  NumberRange ports_ = default_ports;
  std::string job_id_;
  Moves moves_;
  std::vector<HostSlot> slots_;
  std::vector<HostSlot> spares_taken_;
  std::map<std::string, std::string> racks_;  ///< By host.
  wire::Secret key_{};
  Resolver resolver_;
  std::optional<HostMark> mark_;
};

}  // namespace

std::unique_ptr<Directory> open_host_directory(const Options& options, Role role) {
  return std::make_unique<HostDirectory>(options, role);
}

}  // namespace landfall::bootstrap
