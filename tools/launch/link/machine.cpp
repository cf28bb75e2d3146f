#include "launch/link/machine.hpp"

#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/secret.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {

/// Containers share a boot, and so may virtual machines that come from one snapshot.
std::uint64_t own_machine() {
  std::error_code lacks_proc;
  const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", lacks_proc);
  const wire::Endpoint address{bootstrap::Interfaces().best_guess(), /*port=*/1};
  return bootstrap::hash_of_stage(contents_of("/proc/sys/kernel/random/boot_id") + network +
                                  to_string(address)) |
         1;
}

}  // namespace landfall::launch
