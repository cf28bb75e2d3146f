// The calls of StarPU-MPI that move data. The rest of it, such as task insertion and the cache,
// stays StarPU's own and reaches these through the dynamic linker.

#include <starpu_mpi.h>

#include <future>
#include <vector>

#include "fail.hpp"
#include "interpose.hpp"
#include "joining.hpp"
#include "runtime.hpp"
#include "statistics.hpp"

#if STARPU_MAJOR_VERSION != 1 || (STARPU_MINOR_VERSION != 3 && STARPU_MINOR_VERSION != 4)
#error "This library knows only StarPU 1.3 and 1.4"
#endif

namespace landfall::starpu_mpi {
namespace {

/// What a `starpu_mpi_req` points to.
struct Pending {
  std::future<void> done;
  starpu_data_handle_t held;  ///< As on StarPU-MPI, only the wait releases it.
  int peer;
  starpu_mpi_tag_t tag;
  std::uint64_t received_bytes = 0;
};

// Not destroyed at exit, when StarPU's workers may still be running.
Runtime* runtime = nullptr;
bool has_started_starpu = false;
bool is_probing = false;

Runtime& running() {
  if (runtime == nullptr) fail("a transfer came before starpu_mpi_init, or after the shutdown");
  return *runtime;
}

Request request_for(starpu_data_handle_t handle, int peer, starpu_mpi_tag_t tag, MPI_Comm comm,
                    Function<void()> then) {
  const Communicator& communicator = running().communicators().for_transfers(comm);
  return {handle, communicator.parking, communicator.rank_of(peer), static_cast<Tag>(tag),
          std::move(then)};
}

/// It is null if the transfer has not acquired it.
void release(starpu_data_handle_t held) {
  if (held == nullptr) return;
  starpu::detail::ready_tasks.count();
  starpu_data_release_on_node(held, STARPU_MAIN_RAM);
}

/// A receive from nobody leaves its handle alone, since acquiring that for writing would drop its
/// value.
starpu_data_handle_t held_by_receive(starpu_data_handle_t handle, int source) {
  return source == MPI_PROC_NULL ? nullptr : handle;
}

Function<void()> calling(starpu_data_handle_t held, void (*callback)(void*), void* argument) {
  return [=] {
    release(held);
    if (callback != nullptr) callback(argument);
  };
}

Function<void()> completing(starpu_data_handle_t held, starpu_mpi_req* request, int peer,
                            starpu_mpi_tag_t tag) {
  std::promise<void> done;
  *request = new Pending{done.get_future(), held, peer, tag};
  return [done = std::move(done)]() mutable { done.set_value(); };
}

int send_nothing(starpu_data_handle_t handle, Function<void()> then) {
  Transfers& transfers = running().transfers();
  auto finish = [&transfers, then = std::move(then)]() mutable {
    transfers.finish(std::move(then));
  };
  transfers.begin(handle, STARPU_R, true, [&transfers, finish = std::move(finish)]() mutable {
    transfers.run_aside(std::move(finish));
  });
  return 0;
}

int receive_nothing(Function<void()> then) {
  Transfers& transfers = running().transfers();
  transfers.add_pending(1);
  transfers.run_aside(
      [&transfers, then = std::move(then)]() mutable { transfers.finish(std::move(then)); });
  return 0;
}

int send(starpu_data_handle_t handle, int peer, starpu_mpi_tag_t tag, int priority, MPI_Comm comm,
         bool is_synchronous, Function<void()> then) {
  if (peer == MPI_PROC_NULL) return send_nothing(handle, std::move(then));
  Request request = request_for(handle, peer, tag, comm, std::move(then));
  count_send(comm, peer, starpu_data_get_size(handle));
  runtime->sender().send(std::move(request), priority, is_synchronous);
  return 0;
}

int receive(starpu_data_handle_t handle, int peer, starpu_mpi_tag_t tag, MPI_Comm comm,
            bool keeps_task_order, Function<void()> then, std::uint64_t* received_bytes = nullptr) {
  if (peer == MPI_PROC_NULL) return receive_nothing(std::move(then));
  Request request = request_for(handle, peer, tag, comm, std::move(then));
  request.received_bytes = received_bytes;
  runtime->receiver().receive(std::move(request), keeps_task_order);
  return 0;
}

/// Otherwise some transfers would go through MPI and wait for ones that come through Landfall.
void check_interposition(MPI_Comm job) {
  starpu_data_handle_t nothing = nullptr;
  starpu_void_data_register(&nothing);
  is_probing = true;
  LANDFALL_REPLACED(starpu_mpi_isend_detached)(nothing, 0, 0, job, nullptr, nullptr);
  if (is_probing)
    fail(
        "this StarPU-MPI calls its own functions directly, as with -Bsymbolic, so they cannot be "
        "replaced");
  starpu_data_unregister(nothing);
}

/// Each minor version of StarPU has a binary interface of its own.
void check_version() {
  int major = 0;
  int minor = 0;
  int release = 0;
  starpu_get_version(&major, &minor, &release);
  if (major == STARPU_MAJOR_VERSION && minor == STARPU_MINOR_VERSION) return;
  fail("this program uses StarPU {}.{}, and this library was built for {}.{}", major, minor,
       STARPU_MAJOR_VERSION, STARPU_MINOR_VERSION);
}

void end_the_runtime(bool is_shutdown) {
  if (runtime != nullptr) runtime->settle_with_all(is_shutdown);
  delete std::exchange(runtime, nullptr);
}

/// For a program that never shuts StarPU-MPI down. `MPI_Finalize` first deletes this attribute.
void end_with_mpi() {
  const auto end = [](MPI_Comm, int, void*, void*) {
    end_the_runtime(/*is_shutdown=*/false);
    return MPI_SUCCESS;
  };
  int attribute = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, end, &attribute, nullptr);
  MPI_Comm_set_attr(MPI_COMM_SELF, attribute, nullptr);
  MPI_Comm_free_keyval(&attribute);
}

/// `own_shutdown` is StarPU's.
int shut_down(const auto& own_shutdown) {
  end_the_runtime(/*is_shutdown=*/true);
  const int result = own_shutdown();
  if (std::exchange(has_started_starpu, false)) starpu_shutdown();
  return result;
}

}  // namespace
}  // namespace landfall::starpu_mpi

using namespace landfall::starpu_mpi;  // NOLINT(google-build-using-namespace)

extern "C" {

/// Keeps StarPU's workers off any reserved cores.
int starpu_init(starpu_conf* conf) try {
  return landfall::starpu::detail::on_worker_cores(
      options_for(0, 1), [=] { return LANDFALL_REPLACED(starpu_init)(conf); });
} catch (const std::exception& error) {
  fail("{}", error.what());
}

int starpu_mpi_init_comm(int* argc, char*** argv, int initialize_mpi, MPI_Comm comm) {
  check_version();
  setenv("STARPU_MPI_NOBIND", "1", 0);  // StarPU's MPI thread only sleeps, and needs no core.
  if (const int error = LANDFALL_REPLACED(starpu_mpi_init_comm)(argc, argv, initialize_mpi, comm))
    return error;
  try {
    runtime = new Runtime(comm);
  } catch (const std::exception& error) {
    fail("{}", error.what());
  }
  end_with_mpi();
  check_interposition(comm);
  start_counting(comm);
  return 0;
}

/// StarPU's own would keep a core from the workers.
int starpu_mpi_init_conf(int* argc, char*** argv, int initialize_mpi, MPI_Comm comm,
                         starpu_conf* conf) {
  check_version();
  // The struct grows with StarPU's limit on workers, which the program's build may have raised.
  std::vector<starpu_conf> defaults(1 + (1 << 20) / sizeof(starpu_conf));
  if (conf == nullptr) starpu_conf_init(conf = defaults.data());
  conf->will_use_mpi = 1;
  if (const int error = starpu_init(conf); error < 0) return error;
  has_started_starpu = true;
  return starpu_mpi_init_comm(argc, argv, initialize_mpi, comm);
}

int starpu_mpi_init(int* argc, char*** argv, int initialize_mpi) {
  return starpu_mpi_init_comm(argc, argv, initialize_mpi, MPI_COMM_WORLD);
}

int starpu_mpi_initialize() { return starpu_mpi_init(nullptr, nullptr, 0); }

int starpu_mpi_initialize_extended(int* rank, int* world_size) {
  if (const int error = starpu_mpi_init(nullptr, nullptr, 1)) return error;
  MPI_Comm_rank(MPI_COMM_WORLD, rank);
  return MPI_Comm_size(MPI_COMM_WORLD, world_size);
}

int starpu_mpi_isend_prio(starpu_data_handle_t data_handle, starpu_mpi_req* req, int dest,
                          starpu_mpi_tag_t data_tag, int prio, MPI_Comm comm) {
  return send(data_handle, dest, data_tag, prio, comm, false,
              completing(data_handle, req, dest, data_tag));
}

int starpu_mpi_issend_prio(starpu_data_handle_t data_handle, starpu_mpi_req* req, int dest,
                           starpu_mpi_tag_t data_tag, int prio, MPI_Comm comm) {
  return send(data_handle, dest, data_tag, prio, comm, true,
              completing(data_handle, req, dest, data_tag));
}

int starpu_mpi_isend_detached_prio(starpu_data_handle_t data_handle, int dest,
                                   starpu_mpi_tag_t data_tag, int prio, MPI_Comm comm,
                                   void (*callback)(void*), void* arg) {
  if (is_probing && std::exchange(is_probing, false)) return 0;
  return send(data_handle, dest, data_tag, prio, comm, false, calling(data_handle, callback, arg));
}

int starpu_mpi_issend_detached_prio(starpu_data_handle_t data_handle, int dest,
                                    starpu_mpi_tag_t data_tag, int prio, MPI_Comm comm,
                                    void (*callback)(void*), void* arg) {
  return send(data_handle, dest, data_tag, prio, comm, true, calling(data_handle, callback, arg));
}

int starpu_mpi_irecv(starpu_data_handle_t data_handle, starpu_mpi_req* req, int source,
                     starpu_mpi_tag_t data_tag, MPI_Comm comm) {
  auto then = completing(held_by_receive(data_handle, source), req, source, data_tag);
  return receive(data_handle, source, data_tag, comm, true, std::move(then),
                 &static_cast<Pending*>(*req)->received_bytes);
}

int starpu_mpi_irecv_detached(starpu_data_handle_t data_handle, int source,
                              starpu_mpi_tag_t data_tag, MPI_Comm comm, void (*callback)(void*),
                              void* arg) {
  return receive(data_handle, source, data_tag, comm, true,
                 calling(held_by_receive(data_handle, source), callback, arg));
}

int starpu_mpi_irecv_detached_sequential_consistency(starpu_data_handle_t data_handle, int source,
                                                     starpu_mpi_tag_t data_tag, MPI_Comm comm,
                                                     void (*callback)(void*), void* arg,
                                                     int sequential_consistency) {
  return receive(data_handle, source, data_tag, comm, sequential_consistency != 0,
                 calling(held_by_receive(data_handle, source), callback, arg));
}

int starpu_mpi_wait(starpu_mpi_req* req, MPI_Status* status) {
  const std::unique_ptr<Pending> pending(static_cast<Pending*>(std::exchange(*req, nullptr)));
  {
    const ProgramWaits waits;
    pending->done.wait();
  }
  if (runtime != nullptr) runtime->transfers().note_handed_over();
  release(pending->held);
  if (status != MPI_STATUS_IGNORE) {
    *status = {};
    status->MPI_SOURCE = pending->peer;
    status->MPI_TAG = static_cast<int>(pending->tag);
    MPI_Status_set_elements_x(status, MPI_BYTE, static_cast<MPI_Count>(pending->received_bytes));
  }
  return 0;
}

int starpu_mpi_test(starpu_mpi_req* req, int* flag, MPI_Status* status) {
  if (runtime != nullptr) runtime->mpi_progress().lend_a_moment();
  const std::future<void>& done = static_cast<Pending*>(*req)->done;
  *flag = done.wait_for(std::chrono::seconds(0)) == std::future_status::ready ? 1 : 0;
  return *flag != 0 ? starpu_mpi_wait(req, status) : 0;
}

/// In StarPU 1.3 it waits for work first, and `starpu_mpi_wait_for_all` calls it.
int starpu_mpi_barrier(MPI_Comm comm) {
  if (runtime == nullptr) return MPI_Barrier(comm);  // StarPU's own start and shutdown call it.
  const NewWork new_work = runtime->transfers().new_work();
  const std::vector<int> members = runtime->communicators().members_of(comm);
  const bool needs_mpi = runtime->barriers().meet(members, name_the_next_barrier(comm), new_work);
  runtime->transfers().note_handed_over();
  return needs_mpi || !is_just(comm, members) ? enter_the_named_barrier(comm) : 0;
}

int starpu_mpi_interface_datatype_register(
    starpu_data_interface_id id, starpu_mpi_datatype_allocate_func_t allocate_datatype_func,
    starpu_mpi_datatype_free_func_t free_datatype_func) {
  datatypes().add(id, {allocate_datatype_func, free_datatype_func});
  return 0;
}

int starpu_mpi_interface_datatype_unregister(starpu_data_interface_id id) {
  datatypes().remove(id);
  return 0;
}

#if STARPU_MINOR_VERSION == 3

int starpu_mpi_shutdown() { return shut_down(LANDFALL_REPLACED(starpu_mpi_shutdown)); }

#else

int starpu_mpi_shutdown() { return starpu_mpi_shutdown_comm(MPI_COMM_WORLD); }

int starpu_mpi_shutdown_comm(MPI_Comm comm) {
  starpu_mpi_wait_for_all(comm);
  return shut_down([&] { return LANDFALL_REPLACED(starpu_mpi_shutdown_comm)(comm); });
}

int starpu_mpi_wait_for_all(MPI_Comm comm) {
  LANDFALL_REPLACED(starpu_mpi_wait_for_all)
  (comm);  // It starts the reductions that are still open.
  if (runtime != nullptr) runtime->transfers().wait_for_all();
  return 0;
}

// A message travels with its sender's priority.
int starpu_mpi_irecv_detached_prio(starpu_data_handle_t data_handle, int source,
                                   starpu_mpi_tag_t data_tag, int /*prio*/, MPI_Comm comm,
                                   void (*callback)(void*), void* arg) {
  return starpu_mpi_irecv_detached(data_handle, source, data_tag, comm, callback, arg);
}

int starpu_mpi_recv_prio(starpu_data_handle_t data_handle, int source, starpu_mpi_tag_t data_tag,
                         int /*prio*/, MPI_Comm comm, MPI_Status* status) {
  return starpu_mpi_recv(data_handle, source, data_tag, comm, status);
}

int starpu_mpi_recv(starpu_data_handle_t data_handle, int source, starpu_mpi_tag_t data_tag,
                    MPI_Comm comm, MPI_Status* status) {
  starpu_mpi_req request = nullptr;
  starpu_mpi_irecv(data_handle, &request, source, data_tag, comm);
  return starpu_mpi_wait(&request, status);
}

int starpu_mpi_interface_datatype_node_register(
    starpu_data_interface_id id, starpu_mpi_datatype_node_allocate_func_t allocate_datatype_func,
    starpu_mpi_datatype_free_func_t free_datatype_func) {
  const auto in_main_memory = [=](starpu_data_handle_t handle, MPI_Datatype* type) {
    return allocate_datatype_func(handle, STARPU_MAIN_RAM, type);
  };
  datatypes().add(id, {in_main_memory, free_datatype_func});
  return 0;
}

#endif

}  // extern "C"
