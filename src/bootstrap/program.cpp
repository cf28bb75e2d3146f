#include "bootstrap/program.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <link.h>
#include <sodium.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <span>
#include <vector>

#include "bootstrap/escaped.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/script.hpp"
#include "bootstrap/secret.hpp"
#include "os/descriptor.hpp"
#include "wire/layout.hpp"

namespace landfall::bootstrap {
namespace {

constexpr std::size_t identity_bytes = 16;
constexpr std::size_t longest_name_bytes = 64;
constexpr std::string_view before_file_name = " of ";

using Bytes = std::span<const std::byte>;

/// Its pointers last, since an executable is never unloaded.
dl_phdr_info loaded_executable() {
  dl_phdr_info first{};
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* result) {
        *static_cast<dl_phdr_info*>(result) = *object;
        return 1;
      },
      &first);
  return first;
}

std::span<const ElfW(Phdr)> segments_of(const dl_phdr_info& executable) {
  return {executable.dlpi_phdr, executable.dlpi_phnum};
}

Bytes build_id_among(Bytes notes, std::size_t alignment) {
  const auto aligned = [=](std::size_t at) { return (at + alignment - 1) / alignment * alignment; };
  for (std::size_t at = 0; at + sizeof(ElfW(Nhdr)) <= notes.size();) {
    const auto note = wire::load<ElfW(Nhdr)>(notes.subspan(at));
    const std::size_t owner = at + sizeof note;
    const std::size_t id = aligned(owner + note.n_namesz);
    if (id + note.n_descsz > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == sizeof ELF_NOTE_GNU &&
        std::memcmp(&notes[owner], ELF_NOTE_GNU, sizeof ELF_NOTE_GNU) == 0) {
      return notes.subspan(id, note.n_descsz);
    }
    at = aligned(id + note.n_descsz);
  }
  return {};
}

/// In hexadecimal, as `readelf -n` shows it. Empty if the linker has made none.
std::string build_id_of(const dl_phdr_info& executable) {
  for (const auto& segment : segments_of(executable)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers
    const auto* notes = reinterpret_cast<const std::byte*>(executable.dlpi_addr + segment.p_vaddr);
    const Bytes id = build_id_among({notes, segment.p_memsz}, segment.p_align == 8 ? 8 : 4);
    if (!id.empty()) return fmt::format("{:02x}", fmt::join(id, ""));
  }
  return {};
}

[[noreturn]] void refuse_unknown_executable(std::string_view cause) {
  refuse(
      "this executable has no build id, and {}: link it with -Wl,--build-id, or give all ranks one "
      "LANDFALL_PROGRAM",
      cause);
}

/// It reads the file, since a debugger or a profiler changes the code in memory.
std::string hash_of(const dl_phdr_info& executable) {
  // The kernel has then loaded no interpreter, and /proc/self/exe is the loader's own file.
  if (::getauxval(AT_BASE) == 0 &&
      std::ranges::count(segments_of(executable), PT_INTERP, &ElfW(Phdr)::p_type) > 0) {
    refuse_unknown_executable("the dynamic loader was run as a command to start it");
  }
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, hash.size());
  const os::Descriptor file(::open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  std::vector<unsigned char> block(1 << 16);
  ssize_t got = -1;
  while (file && (got = TEMP_FAILURE_RETRY(::read(file.get(), block.data(), block.size()))) > 0)
    crypto_generichash_update(&state, block.data(), got);
  if (got < 0) refuse_unknown_executable("/proc/self/exe cannot be read: " + errno_text());
  crypto_generichash_final(&state, hash.data(), hash.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

/// The name plays no part in the identity, since hosts may have the executable under other names.
std::string this_executable() {
  const dl_phdr_info executable = loaded_executable();
  const std::string id = build_id_of(executable);
  const std::string build = id.empty() ? "hash " + hash_of(executable) : "build " + id;
  std::string script = script_of_this_process();
  if (!script.empty()) script.insert(0, " ");
  return fmt::format("{:016x} {:.18}{}{}", hash_of_stage(build + script), build, before_file_name,
                     (program_invocation_short_name + script).substr(0, longest_name_bytes));
}

std::string name_of(std::string_view program) {
  return escaped(program.substr(std::min(program.size(), identity_bytes + 1)));
}

}  // namespace

std::string program_of(const Options& options) {
  if (options.size == 1) return {};
  if (!options.program.empty()) {
    return fmt::format("{:016x} LANDFALL_PROGRAM={}", hash_of_stage(options.program),
                       options.program.substr(0, longest_name_bytes));
  }
  static const auto& executable = *new std::string(this_executable());
  return executable;
}

bool is_same_program(std::string_view one, std::string_view other) {
  return one.substr(0, identity_bytes) == other.substr(0, identity_bytes);
}

std::string_view without_file_name(std::string_view program) {
  return program.substr(0, program.find(before_file_name));
}

void refuse_other_program(std::string_view subject, std::string_view program,
                          std::string_view other_subject, std::string_view other) {
  give_up(
      "{} runs the program {}, but {} runs {}. If they belong to one job, give all its processes "
      "one LANDFALL_PROGRAM. If not, give each program its own LANDFALL_STAGE",
      subject, name_of(program), other_subject, name_of(other));
}

void require_program_of_job(const Options& options, std::string_view jobs_program) {
  const std::string own = program_of(options);
  if (jobs_program.empty() || is_same_program(own, jobs_program)) return;
  refuse_other_program(
      options.spare ? "this spare" : fmt::format("this replacement for rank {}", options.rank), own,
      "the job", jobs_program);
}

}  // namespace landfall::bootstrap
