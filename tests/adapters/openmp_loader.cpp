// An OpenMP program that loads a test program as a plug-in, and runs it.

#include <dlfcn.h>
#include <omp.h>

#include <cstdio>

int main(int argc, char** argv) {
  if (omp_get_max_threads() < 1) return 1;  // So that the linker keeps the runtime.
  void* const plugin = dlopen(PLUGIN, RTLD_NOW);
  if (plugin == nullptr) {
    std::fputs(dlerror(), stderr);  // NOLINT(concurrency-mt-unsafe): there is one thread
    return 1;
  }
  return reinterpret_cast<int (*)(int, char**)>(dlsym(plugin, "main"))(argc, argv);
}
