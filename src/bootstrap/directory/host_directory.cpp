#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>

#include "bootstrap/directory/berths.hpp"
#include "bootstrap/directory/directory.hpp"
#include "bootstrap/directory/host_mark.hpp"
#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "landfall/hosts.hpp"

namespace landfall::bootstrap {
namespace {

// Below the kernel's ephemeral range, where an outgoing connection could take a rank's port.
constexpr NumberRange default_ports{24'600, 32'767};

/// As far as that shows without a name server.
bool is_this_host(const std::string& host, const Interfaces& interfaces) {
  if (const auto address = literal_address(host)) return interfaces.owns(*address);
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  const std::string own = absl::AsciiStrToLower(name.data());
  return host == own || host == own.substr(0, own.find('.')) || host.starts_with(own + '.');
}

/// A spare or a replacement that the user has started may be on any of the listed hosts.
void move_to_rack_of_this_host(HostSlot& slot, std::span<const HostSlot> listed) {
  if (slot.rack.empty()) return;
  const Interfaces interfaces;
  const auto is_here = [&](const HostSlot& each) { return is_this_host(each.host, interfaces); };
  if (is_here(slot)) return;
  if (const auto here = std::ranges::find_if(listed, is_here); here != listed.end())
    slot.rack = here->rack;
}

class HostDirectory final : public Directory {
 public:
  HostDirectory(const Options& options, Role role)
      : Directory(options), job_id_(options.job_id), berths_(options.hosts_file) {
    const bool has_file = !options.hosts_file.empty();
    const std::string source = has_file ? options.hosts_file : "the host list";
    slots_ = has_file ? read_hosts_file(source) : parse_hosts(options.host_list, source);
    if (slots_.size() < count_founders(options.size)) {
      refuse("{} has room for {} of the job's {} ranks: add lines, or slots=N to a line", source,
             slots_.size(), options.size);
    }
    if (role == Role::member && options.restarted && options.rank < slots_.size())
      move_to_rack_of_this_host(slots_[options.rank], slots_);
    if (role == Role::member) slots_.resize(count_founders(options.size));
    if (role == Role::member || options.size > 1) slots_.resize(options.size, {vacant_host});
    if (options.first_port != 0) ports_ = {options.first_port, options.last_port};
    const std::vector<PortTurn> turns = port_turns(slots_);
    for (Rank rank = 0; rank < slots_.size(); ++rank) put({rank, slots_[rank], turns[rank]});
    if (const auto& own = berths_.own(); role == Role::member && own && own->rank == options.rank) {
      put(*own);
      own_rank_ = own->rank;
    }
    for (const HostSlot& slot : slots_) {
      if (slot.port != 0 || slot.host == vacant_host) continue;
      refuse("the ports {} to {} are too few for the ranks on {}: widen LANDFALL_PORTS",
             ports_.first, ports_.last, slot.host);
    }
    follow_berths();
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

  [[nodiscard]] std::string rack_of(Rank rank) const override { return slots_[rank].rack; }

  bool lists_this_successor() override {
    follow_berths();
    return !own_rank_ || is_own_berth_listed_;
  }

  Listing look_up(Rank rank) override {
    follow_berths();
    const HostSlot& slot = slots_[rank];
    if (slot.host == vacant_host) return {.problem = "it is vacant"};
    if (slot.port == 0) return {.problem = "LANDFALL_PORTS has no port left for it"};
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

  /// Its port stays 0 if the range has none left for it.
  void put(BerthOfRank berth) {
    if (berth.slot.port == 0 && berth.slot.host != vacant_host)
      berth.slot.port = berth.turn.port_in(ports_).value_or(0);
    if (berth.rank < slots_.size()) slots_[berth.rank] = std::move(berth.slot);
  }

  void follow_berths() {
    for (const BerthOfRank& berth : berths_.take_news()) {
      if (berth.rank != own_rank_) put(berth);
      if (berth.rank == own_rank_) is_own_berth_listed_ = berth.line() == berths_.own()->line();
    }
  }

  /// Listed ports count up from the start of the range, and spare ones down from its end.
  [[nodiscard]] std::uint16_t spare_port(Rank rank) const {
    const auto offset = static_cast<std::uint16_t>(slots_[rank].port - ports_.first);
    return static_cast<std::uint16_t>(ports_.last - offset % (ports_.last - ports_.first + 1));
  }

  NumberRange ports_ = default_ports;
  std::string job_id_;
  Berths berths_;
  std::optional<Rank> own_rank_;  ///< If the launcher has told this process its slot.
  bool is_own_berth_listed_ = false;
  std::vector<HostSlot> slots_;
  wire::Secret key_{};
  Resolver resolver_;
  std::optional<HostMark> mark_;
};

}  // namespace

std::unique_ptr<Directory> open_host_directory(const Options& options, Role role) {
  return std::make_unique<HostDirectory>(options, role);
}

}  // namespace landfall::bootstrap
