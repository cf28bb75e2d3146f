#include "launch/output/receipt.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "bootstrap/environment.hpp"
#include "bootstrap/notes.hpp"
#include "launch/base/printing.hpp"

namespace landfall::launch::receipt {
namespace {

namespace fs = std::filesystem;

fs::path beside(fs::path notes, const char* extension) {
  return notes.replace_extension(extension);
}

bool is_own_output(const fs::path& path) {
  struct stat given {};
  struct stat own {};
  return ::stat(path.c_str(), &given) == 0 && ::fstat(STDOUT_FILENO, &own) == 0 &&
         given.st_dev == own.st_dev && given.st_ino == own.st_ino && !S_ISREG(own.st_mode);
}

}  // namespace

Answer await(std::chrono::seconds patience) {
  constexpr std::chrono::milliseconds period{10};
  const fs::path notes = bootstrap::launchers_variable(bootstrap::notes_variable);
  if (notes.empty() || !is_own_output(beside(notes, "out"))) return Answer::written;
  if (!std::ofstream(beside(notes, "asked"))) return Answer::none;
  print_whole(stdout, std::string(request) + '\n');
  for (auto looks = patience / period; looks > 0; --looks) {
    std::this_thread::sleep_for(period);
    if (fs::remove(beside(notes, "refused"))) return Answer::refused;
    if (fs::remove(beside(notes, "written"))) return Answer::written;
  }
  return Answer::none;
}

void give(const fs::path& notes, bool is_written) {
  std::error_code has_not_asked;
  fs::rename(beside(notes, "asked"), beside(notes, is_written ? "written" : "refused"),
             has_not_asked);
}

}  // namespace landfall::launch::receipt
