#include "os/proc_file.hpp"

#include <fcntl.h>

#include <array>
#include <span>

#include "os/descriptor.hpp"

namespace landfall::os {

void for_each_line(const char* path, const std::function<bool(const char* line)>& visit) {
  const Descriptor file(open(path, O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> block;
  std::array<char, 512> line;
  std::size_t length = 0;
  for (ssize_t count = 0; (count = read(file.get(), block.data(), block.size())) > 0;) {
    for (const char next : std::span(block).first(count)) {
      if (next == '\n') {
        line[std::exchange(length, 0)] = '\0';
        if (!visit(line.data())) return;
      } else if (length + 1 < line.size()) {
        line[length++] = next;
      }
    }
  }
}

}  // namespace landfall::os
