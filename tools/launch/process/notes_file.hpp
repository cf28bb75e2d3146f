#pragma once

#include <filesystem>

#include "bootstrap/notes.hpp"
#include "os/own_files.hpp"

namespace landfall::launch {

/// What a parent knows of one process's notes. A cleaner that takes the file takes none of that.
class NotesFile {
 public:
  const bootstrap::Notes& read(const std::filesystem::path& path) {
    if (const std::string text = os::read_own_file(path); !text.empty())
      notes_ = bootstrap::Notes::parse(text);
    return notes_;
  }

 private:
  bootstrap::Notes notes_;
};

}  // namespace landfall::launch
