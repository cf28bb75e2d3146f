#include "launch/process/command.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>

#include <cstring>

#include "launch/process/process.hpp"
#include "launch/process/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {
namespace {

os::Descriptor memory_file() {
  return os::Descriptor(checked(::memfd_create("landfall", MFD_CLOEXEC), "make a file in memory"));
}

std::filesystem::path path_of(const os::Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

}  // namespace

std::string Exit::describe() const {
  if (signal == 0) return fmt::format("exited with code {}", code);
  const char* name = ::sigabbrev_np(signal);
  return name != nullptr ? fmt::format("was ended by SIG{}", name)
                         : fmt::format("was ended by signal {}", signal);
}

bool is_ssh(const Command& command) {
  return std::filesystem::path(command.front()).filename() == "ssh";
}

Command wrapped(Command wrapper, const Command& command) {
  wrapper.insert(wrapper.end(), command.begin(), command.end());
  return wrapper;
}

std::string this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

Command own_command_line() {
  Command own = absl::StrSplit(contents_of("/proc/self/cmdline"), '\0');
  own.pop_back();  // What follows the last terminator.
  own.front() = this_program();
  return own;
}

std::string run_command(const Command& command, const std::string& input) {
  const os::Descriptor given = memory_file();
  const os::Descriptor printed = memory_file();
  checked(::pwrite(given.get(), input.data(), input.size(), 0), "write a command's input");
  const Exit exit = Process({.command = command,
                             .input = given.get(),
                             .output = path_of(printed),
                             .errors = path_of(printed)})
                        .wait();
  std::string text = contents_of(path_of(printed));
  if (exit.ok()) return text;
  absl::StripAsciiWhitespace(&text);
  throw std::runtime_error(
      fmt::format("`{}` {}: {}", fmt::join(command, " "), exit.describe(), text));
}

}  // namespace landfall::launch
