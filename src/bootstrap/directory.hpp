#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "bootstrap/address.hpp"
#include "landfall/options.hpp"
#include "wire/handshake.hpp"

namespace landfall::bootstrap {

/// Where a rank may be found.
struct Listing {
  Endpoints endpoints{};
  std::string problem{};  ///< Why there are none.
};

/// The endpoint at which the other ranks will look for one.
struct Appointment {
  std::optional<Address> address;  ///< Empty if its host is listed by name.
  std::uint16_t port;
};

/// How the ranks of a job first find each other. Once they have, the roster takes its place.
class Directory {
 public:
  virtual ~Directory() = default;

  /// Empty where ranks pick their own endpoints and publish them. A rank that is listed in such a
  /// directory has listened already, so it is no use waiting for it to start.
  [[nodiscard]] virtual std::optional<Appointment> appointment(Rank /*rank*/) const { return {}; }
  virtual void publish(Rank /*rank*/, const Endpoints& /*endpoints*/) {}
  virtual Listing look_up(Rank rank) = 0;

  /// Call it after `publish`, unless the job has started.
  [[nodiscard]] virtual wire::Secret secret() const = 0;
  [[nodiscard]] virtual Rank size() const = 0;

  virtual void mark_started() {}
  /// If the job is known to have started, what to say should none of its ranks answer.
  [[nodiscard]] virtual std::optional<std::string> sign_of_start() const { return {}; }
};

/// The one that `options` asks for. With `Role::observer`, nothing is created and the job's size
/// comes from the directory.
enum class Role : std::uint8_t { member, observer };
std::unique_ptr<Directory> open_directory(const Options& options, Role role);

std::unique_ptr<Directory> open_job_folder(const Options& options, Role role);
std::unique_ptr<Directory> open_host_directory(const Options& options, Role role);
std::unique_ptr<Directory> open_exchange(const Options& options);

/// A rank's endpoints as text, one a line.
std::string write_card(const Endpoints& endpoints);
Listing read_card(std::string_view card);

}  // namespace landfall::bootstrap
