// The cores and the priority of threads in an OpenMP program. The argument names one check.

#include "landfall/adapters/openmp.hpp"

#include <sched.h>
#include <unistd.h>

#include <cstdio>
#include <map>
#include <string_view>
#include <thread>

#include "landfall/landfall.hpp"

namespace {

using landfall::Node;

/// It needs a process of its own, since libomp would put the lowered threads into later teams.
bool lower_workers_only_when_asked(const Node& /*node*/) {
  const auto lowered_threads = [] {
    int count = 0;
#pragma omp parallel reduction(+ : count)
    count += sched_getscheduler(0) == SCHED_IDLE ? 1 : 0;
    return count;
  };
  bool is_right = false;
  std::jthread([&] {  // The main thread still has to close the node.
    const int before = lowered_threads();
    landfall::openmp::lower_workers();
    is_right = before == 0 && lowered_threads() == 3;
  })
      .join();
  return is_right;
}

int count_cores_of(pid_t thread) {
  cpu_set_t cores;
  sched_getaffinity(thread, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

/// OMP_PLACES is for the team, so the launcher's cores are those of the rank.
bool has_all_cores(const char* who) {
  if (count_cores_of(0) == count_cores_of(getppid())) return true;
  std::fprintf(stderr, "%s lacks some of the rank's cores\n", who);
  return false;
}

bool leave_a_worker_unbound(const Node& node) {
  bool is_unbound = false;
  landfall::block_on([&](landfall::Callback then) {
    node.drain([&, then = std::move(then)](landfall::Completion done) mutable {
      is_unbound = has_all_cores("the pool's worker");
      then(std::move(done));
    });
  });
  return is_unbound;
}

/// Before OpenMP starts, as a program may that places its ranks itself.
void keep_one_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

bool keep_a_worker_on_one_core(const Node& node) {
  return landfall::block_on<bool>([&](auto answer) {
    node.drain([answer = std::move(answer)](const landfall::Completion&) mutable {
      answer(count_cores_of(0) == 1);
    });
  });
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string_view, bool (*)(const Node&)> uses{
      {"worker-cores", leave_a_worker_unbound},
      {"caller-cores", [](const Node&) { return has_all_cores("the caller of join"); }},
      {"own-cores", keep_a_worker_on_one_core},
      {"lowered", lower_workers_only_when_asked}};
  if (std::string_view(argv[1]) == "own-cores") keep_one_core();
  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  const Node node = Node::join(landfall::Options::from_environment(), pool);
  const bool is_right = uses.at(argv[1])(node);
  landfall::block_on([&](auto then) { node.drain(std::move(then)); });
  return is_right ? 0 : 1;
}
