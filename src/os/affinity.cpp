#include "os/affinity.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <set>

#include "os/thread.hpp"

// Null in a program without OpenMP.
extern "C" {
[[gnu::weak]] int omp_get_proc_bind();
[[gnu::weak]] int omp_get_num_procs();
[[gnu::weak]] int omp_get_num_places();
[[gnu::weak]] int omp_get_place_num_procs(int place);
[[gnu::weak]] void omp_get_place_proc_ids(int place, int* cores);
}

namespace landfall::os {
namespace {

/// The most that Linux can be built for. It refuses a mask that is shorter than its own.
constexpr unsigned most_cores = 8192;
using Mask = std::array<cpu_set_t, most_cores / CPU_SETSIZE>;

}  // namespace

/// The process's cores as it loaded Landfall. It stays empty on other processors than x86-64.
[[gnu::used, gnu::visibility("hidden")]] constinit Mask mask_at_load asm("landfall_mask_at_load"){};

// libgomp binds the main thread in its initializer, which may run before any of Landfall's. Only
// the resolver of an indirect function runs earlier. Neither libc nor a sanitizer is ready by then,
// so this one is in assembly. It calls sched_getaffinity, and resolves to an empty initializer.
#if defined(__x86_64__) && defined(__LP64__)
static_assert(sizeof(Mask) == 1024);
// Only a function's `asm` can name both syntaxes, one of which `-masm` picks. Nothing calls this.
[[gnu::used]] static void define_the_resolver() {
  asm(R"(
  .pushsection .text.landfall_read_mask, "ax"
  .type landfall_read_mask, @gnu_indirect_function
landfall_read_mask:
  endbr64
  {mov $204, %%eax|mov eax, 204}
  {xor %%edi, %%edi|xor edi, edi}
  {mov $1024, %%esi|mov esi, 1024}
  {lea landfall_mask_at_load(%%rip), %%rdx|lea rdx, [rip + landfall_mask_at_load]}
  syscall
  {lea landfall_do_nothing(%%rip), %%rax|lea rax, [rip + landfall_do_nothing]}
landfall_do_nothing:
  endbr64
  ret
  .popsection
  .pushsection .init_array, "aw"
  .balign 8
  .quad landfall_read_mask
  .popsection
)" ::);
}
#endif

namespace {

std::vector<unsigned> cores_in(const Mask& mask) {
  const std::size_t count = CPU_COUNT_S(sizeof mask, mask.data());
  std::vector<unsigned> cores;
  for (unsigned core = 0; cores.size() < count; ++core) {
    if (CPU_ISSET_S(core, sizeof mask, mask.data())) cores.push_back(core);
  }
  return cores;
}

struct OpenMpCores {
  std::size_t count_at_start = 0;
  std::set<std::vector<unsigned>> places;
};

/// libomp binds the thread that asks, so a spare one does.
OpenMpCores ask_openmp() {
  OpenMpCores answer;
  Thread([&] {
    answer.count_at_start = omp_get_num_procs();
    for (int place = 0; place < omp_get_num_places(); ++place) {
      std::vector<int> cores(omp_get_place_num_procs(place));
      omp_get_place_proc_ids(place, cores.data());
      answer.places.emplace(cores.begin(), cores.end());
    }
  }).join();
  return answer;
}

}  // namespace

std::vector<unsigned> allowed_cores(pid_t thread) {
  Mask mask{};
  sched_getaffinity(thread, sizeof mask, mask.data());
  return cores_in(mask);
}

std::vector<unsigned> rank_cores() {
  std::vector<unsigned> own = allowed_cores();
  if (omp_get_num_places == nullptr || omp_get_proc_bind() == 0) return own;
  const auto [count_at_start, places] = ask_openmp();
  if (!places.contains(own)) return own;
  // libomp starts late, and by then the program may have given up some cores.
  Mask mask = count_at_start < cores_in(mask_at_load).size() ? Mask{} : mask_at_load;
  // The places count too, since `dlopen` may have loaded Landfall on a thread that was bound.
  for (const auto& place : places) {
    for (const unsigned core : place) CPU_SET_S(core, sizeof mask, mask.data());
  }
  return cores_in(mask);
}

bool confine_thread(pid_t thread, std::span<const unsigned> cores) {
  // A mask that has been set stays a limit when the process's cpuset grows.
  if (std::ranges::equal(cores, allowed_cores(thread))) return true;
  Mask mask{};
  for (const unsigned core : cores) CPU_SET_S(core, sizeof mask, mask.data());
  return sched_setaffinity(thread, sizeof mask, mask.data()) == 0;
}

void narrow_thread(pid_t thread, std::span<const unsigned> cores) {
  std::vector<unsigned> kept = allowed_cores(thread);
  std::erase_if(kept, [cores](unsigned core) { return std::ranges::count(cores, core) == 0; });
  confine_thread(thread, kept.empty() ? cores : kept);
}

bool can_pin_to(unsigned core) {
  bool is_pinned = false;
  Thread([&] { is_pinned = pin_this_thread(core); }).join();
  return is_pinned;
}

}  // namespace landfall::os
