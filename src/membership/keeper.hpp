#pragma once

#include <memory>
#include <optional>
#include <string>

#include "membership/announcer.hpp"
#include "os/descriptor.hpp"

namespace landfall::membership {

/// Looks after the log of one launch. It serves the log to ranks that share no folder, and tells
/// the ranks of each process that an entry ends. It starts no process and ends none.
///
/// A launcher runs one on a thread, and `landfall keeper` runs one by itself.
class Keeper {
 public:
  /// `launch` gives the job folder, or else the secret file and the id. It listens on `port` at
  /// once, or on any if that is 0, at the address of `launch.interface` or else at all.
  Keeper(Options launch, std::shared_ptr<Storage> storage, std::uint16_t port = 0);

  /// The value of LANDFALL_KEEPER that leads here.
  [[nodiscard]] const std::string& address() const { return address_; }

  /// Serves for a few hundredths of a second. Throws if the log or the secret cannot be read, and
  /// may be called again afterwards.
  void take_turn();

 private:
  /// It waits for the secret, which in a job folder is made by the first rank.
  struct Service {
    Service(const wire::Secret& secret, const Log& log) : rpc(secret), announcer(log, rpc) {}
    bootstrap::RpcLoop rpc;
    Announcer announcer;
  };

  void begin_service();
  wire::Letter answer(const wire::Greeting& greeting);
  void take_report(const wire::Letter& letter);

  Options launch_;
  std::shared_ptr<Storage> storage_;
  Log log_{storage_};
  std::uint64_t life_;
  os::Descriptor listener_;
  std::string address_;
  std::unique_ptr<Service> service_;
};

}  // namespace landfall::membership
