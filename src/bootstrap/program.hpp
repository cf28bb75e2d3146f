#pragma once

#include <string>
#include <string_view>

#include "landfall/options.hpp"

// Which program a process runs, as text: 16 hexadecimal digits that identify it, a space, and a
// name for messages. The job's log stores this text.
namespace landfall::bootstrap {

inline constexpr std::size_t longest_program_bytes = 124;

/// Empty in a job of one, where there is nothing to check.
std::string program_of(const Options& options);

bool is_same_program(std::string_view one, std::string_view other);
/// The part that is the same in all processes of one program.
std::string_view without_file_name(std::string_view program);

/// Each subject is such as "rank 3". Throws `join_failed`, and names both programs.
[[noreturn]] void refuse_other_program(std::string_view subject, std::string_view program,
                                       std::string_view other_subject, std::string_view other);

/// For a replacement or a spare. The log of a release before 0.6 names no program.
void require_program_of_job(const Options& options, std::string_view jobs_program);

}  // namespace landfall::bootstrap
