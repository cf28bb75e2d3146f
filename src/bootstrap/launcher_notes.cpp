#include "bootstrap/launcher_notes.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <string_view>
#include <tuple>

#include "os/descriptor.hpp"

namespace landfall::bootstrap::launcher_notes {

bool has(const Options& options, const char* note) {
  return !options.hosts_file.empty() && ::access((options.hosts_file + note).c_str(), F_OK) == 0;
}

void tell_of_join(const Options& options) {
  if (!has(options, joined)) return;
  // It is open for reading too, so that the write cannot raise SIGPIPE.
  const os::Descriptor pipe(
      ::open((options.hosts_file + joined).c_str(), O_RDWR | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  constexpr std::string_view line = "joined\n";
  std::ignore = ::write(pipe.get(), line.data(), line.size());
  // That note was about this job, and the rank's script may go on to another program.
  ::unlink((options.hosts_file + started).c_str());
}

}  // namespace landfall::bootstrap::launcher_notes
