#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdlib>

#include "bootstrap/hosts/node_list.hpp"
#include "bootstrap/text.hpp"
#include "landfall/error.hpp"

using namespace landfall::bootstrap;

/// The first line is a node list, whose expansion must expand to itself. The last has task counts.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const auto lines = split({data, size}, '\n');
  std::vector<std::string> names;
  try {
    names = expand_node_list(lines.front());
    hosts_from_slurm(lines.front(), lines.back());
  } catch (const landfall::Exception&) {
    if (names.empty()) return 0;
  }
  if (expand_node_list(fmt::to_string(fmt::join(names, ","))) != names) std::abort();
  return 0;
}
