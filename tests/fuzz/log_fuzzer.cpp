#include <cstdlib>

#include "landfall/error.hpp"
#include "membership/history.hpp"
#include "wire/checksum.hpp"
#include "wire/layout.hpp"

using namespace landfall;

namespace {

void read_log(std::string_view bytes) try {
  membership::History history;
  std::string written;
  for (const membership::Entry& entry : membership::decode(bytes, "the input")) {
    history.apply(entry);
    written += encode(entry);
  }
  // An earlier version is written as the present one.
  if (written.size() != bytes.size()) std::abort();
  std::string again;
  for (const membership::Entry& entry : membership::decode(written, "a copy"))
    again += encode(entry);
  if (again != written) std::abort();
  for (const membership::Job& job : history.jobs()) {
    if (job.places().size() != job.size()) std::abort();
  }
} catch (const Exception&) {
  return;
}

}  // namespace

/// Any bytes are refused, or give log entries that survive being written again.
/// They are also read with a checksum after them, which lets one entry through.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  std::string bytes(data, size);
  read_log(bytes);
  wire::append(bytes, wire::bytes_of(wire::checksum(std::as_bytes(std::span(bytes)))));
  read_log(bytes);
  return 0;
}
