// A model-made test of a start of StarPU-MPI in which PMIx cannot publish for some ranks.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
#include <dlfcn.h>
#include <starpu_mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int cannot_publish;

// Such a rank gives Landfall this program in the place of PMIx.
void* dlopen(const char* file, int mode) {
  void* (*own)(const char*, int) = NULL;
  *(void**)&own = dlsym(RTLD_NEXT, "dlopen");
  return own(cannot_publish && file && strcmp(file, "libpmix.so.2") == 0 ? NULL : file, mode);
}

int PMIx_Publish(void) { return -1; }  // NOLINT(readability-identifier-naming)

int main(int count, char** arguments) {
  int level = 0;
  int rank = 0;
  MPI_Init_thread(&count, &arguments, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  cannot_publish = strchr(arguments[1], '0' + rank) != NULL;
  if (rank == 0) sleep(3);
  if (starpu_mpi_init_conf(NULL, NULL, 0, MPI_COMM_WORLD, NULL) != 0) return 2;
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
