#include <fmt/format.h>

#include <cstdlib>

#include "bootstrap/hosts/csv.hpp"
#include "landfall/error.hpp"
#include "landfall/hosts.hpp"

/// Any bytes are refused with an `Exception`, or give slots that survive being written out again.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  std::vector<landfall::HostSlot> slots;
  try {
    slots = landfall::parse_hosts({data, size}, "input");
  } catch (const landfall::Exception&) {
    return 0;
  }
  std::string clean = "rank,host,port\n";
  for (std::size_t rank = 0; rank < slots.size(); ++rank) {
    auto& [host, port, login, rack] = slots[rank];
    if (landfall::bootstrap::says_total(host)) return 0;  // A table refuses such a name.
    login.clear();                                        // A table has no column for it.
    rack.clear();  // It may be any text, which would need quotes.
    clean += fmt::format("{},{},{}\n", rank, host, port == 0 ? "" : fmt::to_string(port));
  }
  if (landfall::parse_hosts(clean, "output") != slots) std::abort();
  return 0;
}
