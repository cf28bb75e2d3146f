#include "bootstrap/launcher_notes.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>
#include <tuple>

#include "os/descriptor.hpp"

namespace landfall::bootstrap::launcher_notes {

bool has(const Options& options, const char* note) {
  return !options.hosts_file.empty() && ::access((options.hosts_file + note).c_str(), F_OK) == 0;
}

Options without_spent_marks(Options options) {
  if (has(options, rejoined)) options.restarted = options.evict = false;
  return options;
}

void tell_of_join(const Options& options) {
  if (!has(options, joined)) return;
  // It is open for reading too, so that the write cannot raise SIGPIPE.
  const os::Descriptor pipe(
      ::open((options.hosts_file + joined).c_str(), O_RDWR | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  constexpr std::string_view line = "joined\n";
  std::ignore = ::write(pipe.get(), line.data(), line.size());
  for (const char* note : {again, started}) {
    std::ignore =
        std::rename((options.hosts_file + note).c_str(), (options.hosts_file + rejoined).c_str());
  }
}

}  // namespace landfall::bootstrap::launcher_notes
