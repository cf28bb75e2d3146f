#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>

#include "bootstrap/directory/directory.hpp"

namespace landfall::bootstrap {

/// The C library passes over each silent name server after 5 s, and knows three.
inline constexpr std::chrono::seconds time_for_a_name{15};

/// The address of a host that needs no name server.
std::optional<Address> literal_address(const std::string& host);

/// Looks up hosts' names on other threads, since a name server may take many seconds, and the
/// joining thread has to answer the other ranks meanwhile.
class Resolver {
 public:
  /// The latest answer, without ports. It asks again now and then, since a name may appear late, or
  /// still give the address that its host had before a restart.
  Listing look_up(const std::string& host);

 private:
  struct Entry {
    Listing listing;
    std::future<Listing> next{};
    Clock::time_point first_asked_at = Clock::now();
    Clock::time_point expires_at{};
  };

  [[nodiscard]] bool has_room() const;

  std::map<std::string, Entry> entries_;
};

}  // namespace landfall::bootstrap
