#include <array>
#include <cstdlib>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/text.hpp"
#include "landfall/error.hpp"
#include "landfall/options.hpp"
#include "membership/keeper_line.hpp"

using namespace landfall;

/// Each line sets the variable that its first byte picks. The options are then read, or refused
/// with an `Exception`. The input is also read as the addresses that a rank lists in a job folder.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) try {
  // None of these names a file, and nothing here dials or resolves an address.
  constexpr std::array names{
      "LANDFALL_RANK",           "LANDFALL_SIZE",           "LANDFALL_SPARES",
      "LANDFALL_KEEPER",         "LANDFALL_HOST_LIST",      "LANDFALL_PORTS",
      "LANDFALL_STAGE",          "LANDFALL_JOB_ID",         "LANDFALL_RESTARTED",
      "LANDFALL_RECOVERS",       "LANDFALL_METRICS",        "LANDFALL_TRACE",
      "LANDFALL_RESERVED_CORES", "LANDFALL_PROGRESS_CORES", "LANDFALL_PEER_TIMEOUT",
      "LANDFALL_EARLY_BUDGET",   "LANDFALL_EAGER_BYTES",    "LANDFALL_LOG_LEVEL"};
  for (const wire::Endpoint& endpoint : bootstrap::parse_endpoints({data, size}).endpoints) {
    if (bootstrap::parse_endpoint(to_string(endpoint)) != endpoint) std::abort();
  }
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads them
  for (const char* name : names) ::unsetenv(name);
  ::setenv("LANDFALL_SIZE", "1", 1);
  for (const std::string_view line : bootstrap::split({data, size}, '\n')) {
    if (line.empty()) continue;
    ::setenv(names[static_cast<unsigned char>(line.front()) % names.size()],
             std::string(line.substr(1)).c_str(), 1);
  }
  // NOLINTEND(concurrency-mt-unsafe)
  membership::parse_keeper_places(Options::from_environment().keeper);
  return 0;
} catch (const Exception&) {
  return 0;
}
