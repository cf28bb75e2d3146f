#pragma once

#include <cerrno>
#include <filesystem>
#include <optional>

#include "checkpoint/errand.hpp"
#include "checkpoint/image.hpp"

/// Single files and folders. A failure throws `try_again`, since a server's error says nothing
/// about the files. Nothing here uses stdio, whose buffers a forked child would write again when it
/// exits.
namespace landfall::checkpoint {

[[noreturn]] void fail_to(std::string_view verb, const std::filesystem::path& path,
                          int number = errno);

/// Returns once the bytes would survive a power cut. The name also needs `flush_folder`.
void write_file(const std::filesystem::path& path, ImageSource image, Errand& errand);
/// Does nothing if the name is taken.
void make_empty_file(const std::filesystem::path& path);
/// Throws `bad_checkpoint` if the file's folder is there without it.
Pinned read_file(const std::filesystem::path& path, Errand& errand,
                 std::size_t most_bytes = SIZE_MAX);

/// Names the same place even if the program changes its working folder.
std::filesystem::path lasting_path(const std::filesystem::path& path);
/// An NFS client believes for up to a minute what it has learnt of a name, present or absent. This
/// makes it ask again for each name of `path`, which counts from `from`, and for those in `path`.
void refresh_names(const std::filesystem::path& path, std::filesystem::path from = {});
/// The names in a folder, as its server has them now. Nothing if the folder is missing.
std::optional<std::vector<std::string>> names_in(const std::filesystem::path& path);
bool is_there(const std::filesystem::path& path);
/// Nothing if it is not there.
std::optional<std::uint64_t> size_of(const std::filesystem::path& path);
bool is_this_users(const std::filesystem::path& path);
/// Whether it is another user's, who does not let this one read it.
bool is_private(const std::filesystem::path& path);
/// Renames `from` to a name that nobody else uses. False if it is not there any more.
bool move_if_there(const std::filesystem::path& from, const std::filesystem::path& to);

/// Deletes what it can of these files of a folder, unless that is a link.
void try_to_unlink(const std::filesystem::path& folder, std::span<const std::string> names,
                   Errand& errand);

void flush_folder(const std::filesystem::path& path);
/// Flushes each folder above `path` on its file system in which this user can have made one.
void flush_parents(const std::filesystem::path& path);

}  // namespace landfall::checkpoint
