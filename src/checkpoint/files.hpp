#pragma once

#include <cerrno>
#include <filesystem>

#include "checkpoint/errand.hpp"
#include "checkpoint/image.hpp"

/// Single files and folders. Every failure throws `bad_checkpoint`. Nothing here uses stdio, whose
/// buffers a forked child would write again when it exits.
namespace landfall::checkpoint {

[[noreturn]] void fail_to(std::string_view verb, const std::filesystem::path& path,
                          int number = errno);

/// Returns once the bytes would survive a power cut. The name also needs `flush_folder`.
void write_file(const std::filesystem::path& path, ImageSource image, Errand& errand);
/// Does nothing if the name is taken.
void make_empty_file(const std::filesystem::path& path);
Pinned read_file(const std::filesystem::path& path, Errand& errand,
                 std::size_t most_bytes = SIZE_MAX);

/// Names the same place even if the program changes its working folder.
std::filesystem::path lasting_path(const std::filesystem::path& path);
bool is_there(const std::filesystem::path& path);
/// Renames `from` to a name that nobody else uses. False if it is not there any more.
bool move_if_there(const std::filesystem::path& from, const std::filesystem::path& to);

void flush_folder(const std::filesystem::path& path);
/// Flushes each folder above `path` on its file system in which this user can have made one.
void flush_parents(const std::filesystem::path& path);

}  // namespace landfall::checkpoint
