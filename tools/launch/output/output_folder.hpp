#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"

// The files in a detached job's folder on one host.
namespace landfall::launch {

struct OutputFile {
  std::uint32_t term = 1;
  std::uint32_t stream = 0;

  auto operator<=>(const OutputFile&) const = default;
  static auto fields(auto& m) { return std::tie(m.term, m.stream); }
  /// "output" or "errors", and from the second term on such as "output.2".
  [[nodiscard]] std::string name() const;
};

/// In bytes.
using OutputSizes = std::map<OutputFile, std::uint64_t>;

/// A file that is not listed has none.
std::uint64_t size_in(const OutputSizes& sizes, const OutputFile& file);
bool covers(const OutputSizes& copy, const OutputSizes& sizes);

/// Of those in the folder.
OutputSizes output_in(const std::filesystem::path& folder);
bool is_running_in(const std::filesystem::path& folder);
/// Makes the job's folder on this host, after renaming an earlier job's. Throws if that still runs.
void claim_detached_folder(const AgentSetup& setup);

inline constexpr const char* record_file = "detached.json";
inline constexpr const char* status_file = "status";
/// It has a shared lock while the folder is kept up with a running job.
inline constexpr const char* running_file = "running";
/// It says that the end of `landfall run` on this host need not be that of the job.
inline constexpr const char* lasting_file = "lasting";

/// Unless the folder is another job's.
void write_status(const AgentSetup& setup, int status);
/// Makes or removes `lasting_file`, if it can.
void mark_as_lasting(const AgentSetup& setup, bool is_lasting);

bool is_own_folder(const AgentSetup& setup);

/// This process's streams lead to the files of that term. See `tie_to_file`.
void tie_streams_to(const std::filesystem::path& folder, std::uint32_t term);

inline constexpr std::uint64_t most_bytes_in_a_piece = 1 << 20;

/// 0 if the file is missing.
std::uint64_t size_of(const std::filesystem::path& file);
/// Empty if the file does not have all of it.
std::optional<std::string> read_piece(const std::filesystem::path& file, std::uint64_t from,
                                      std::uint64_t end);
/// Returns the file's size, once that much is on the disk. Hosts may share the file. Each then
/// finds the bytes there already, or writes the same again.
std::uint64_t write_piece(const std::filesystem::path& folder, const Message& piece);

}  // namespace landfall::launch
