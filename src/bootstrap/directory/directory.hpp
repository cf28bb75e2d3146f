#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/address.hpp"
#include "landfall/options.hpp"
#include "wire/handshake.hpp"

namespace landfall::bootstrap {

/// Where a rank may be found.
struct Listing {
  Endpoints endpoints{};
  std::string problem{};    ///< Why there are none.
  bool is_pending = false;  ///< Its host's name is still being looked up.
  /// Where the rank is if its predecessor still held the port when it started.
  Endpoints if_displaced{};
};

/// The endpoint that a hosts file assigns to a rank.
struct Assignment {
  std::optional<Address> address;  ///< Empty if its host is listed by name.
  std::uint16_t port;
  std::uint16_t spare_port;  ///< For when `port` is in use.
};

/// How the ranks of a job first find each other. Once they have, the roster takes its place.
class Directory {
 public:
  explicit Directory(const Options& options) : stage_name_(options.stage.value_or("")) {}
  virtual ~Directory() = default;

  /// Empty if ranks pick their own endpoints and publish them.
  [[nodiscard]] virtual std::optional<Assignment> assignment(Rank /*rank*/) const { return {}; }
  /// Empty unless a hosts file names one.
  [[nodiscard]] virtual std::string rack_of(Rank /*rank*/) const { return {}; }
  /// For a process that a launcher has started beside its rank's present one: whether the others
  /// now look for the rank where this process is.
  virtual bool lists_this_successor() { return true; }
  virtual void publish(Rank /*rank*/, const Endpoints& /*endpoints*/) {}
  /// Does not wait for a name server.
  virtual Listing look_up(Rank rank) = 0;
  /// Does, until `deadline` at the latest.
  Listing await_listing(Rank rank, Clock::time_point deadline = Clock::time_point::max());

  /// Call it after `publish`, unless the job has started.
  [[nodiscard]] wire::Secret secret() const;
  [[nodiscard]] virtual Rank size() const = 0;

  /// Call it on getting a roster, before acting on it or passing it on. The name is then used up.
  virtual void mark_founded() {}
  /// Whether a job of this name is known to have started. With hosts, each rank knows only whether
  /// it has been in that job itself, on this host.
  [[nodiscard]] virtual bool is_founded() const { return false; }

 private:
  [[nodiscard]] virtual wire::Secret key() const = 0;
  /// The same text in all ranks of this job, and another in each job that may share its key.
  [[nodiscard]] virtual std::string identity() const = 0;

  std::string stage_name_;
};

/// An observer creates nothing, and takes the job's size from the directory.
enum class Role : std::uint8_t { member, observer };
/// The directory that `options` asks for.
std::unique_ptr<Directory> open_directory(const Options& options, Role role);

std::unique_ptr<Directory> open_job_folder(const Options& options, Role role);
std::unique_ptr<Directory> open_host_directory(const Options& options, Role role);
std::unique_ptr<Directory> open_exchange(const Options& options);

/// A rank's endpoints as text, one a line.
std::string format_endpoints(const Endpoints& endpoints);
Listing parse_endpoints(std::string_view text);

}  // namespace landfall::bootstrap
