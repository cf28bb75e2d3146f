#include "names.hpp"

#include <map>
#include <mutex>
#include <numeric>
#include <set>
#include <string_view>

#include "interpose.hpp"
#include "mpi_waits.hpp"

namespace landfall::starpu_mpi {
namespace {

/// An attribute of a communicator. MPI has all members make its children in one order.
struct Name {
  /// Not a hash, so that a long series of copies shares no low bits by chance.
  std::uint64_t next_child() { return value * 0x9E37'79B9'7F4A'7C15 + ++children; }

  std::uint64_t value;
  std::uint64_t children = 0;
  std::uint64_t barriers = 0;
};

/// The calls of `MPI_Barrier` that have not returned, and that nobody has claimed.
struct OpenBarriers {
  static OpenBarriers& of_the_process() {
    static auto& open = *new OpenBarriers;
    return open;
  }

  std::mutex mutex;
  std::set<BarrierName> names;
};

/// How many of the calls below this thread is in. A profiler's `MPI_` call leads to our `PMPI_`
/// one, and the two must count once.
thread_local int depth = 0;

/// MPI copies it in each of its ways to duplicate a communicator, which names the duplicate.
int attribute() {
  static const int key = [] {
    const auto copy = [](MPI_Comm, int, void*, void* parent, void* child, int* is_copied) {
      // Open MPI also copies it in `MPI_Comm_create_group`, which only some members call.
      *is_copied = depth == 0 ? 1 : 0;
      if (depth == 0)
        *static_cast<Name**>(child) = new Name{static_cast<Name*>(parent)->next_child()};
      return MPI_SUCCESS;
    };
    const auto free = [](MPI_Comm, int, void* name, void*) {
      delete static_cast<Name*>(name);
      return MPI_SUCCESS;
    };
    int made = MPI_KEYVAL_INVALID;
    MPI_Comm_create_keyval(copy, free, &made, nullptr);
    return made;
  }();
  return key;
}

Name* find(MPI_Comm communicator) {
  Name* name = nullptr;
  int is_set = 0;
  MPI_Comm_get_attr(communicator, attribute(), &name, &is_set);
  return is_set != 0 ? name : nullptr;
}

void name_if_nameless(MPI_Comm communicator, std::uint64_t value) {
  if (find(communicator) == nullptr) MPI_Comm_set_attr(communicator, attribute(), new Name{value});
}

void name_a_child(MPI_Comm parent, MPI_Comm child) {
  Name* const name = find(parent);
  if (name == nullptr) return;
  const std::uint64_t value = name->next_child();  // A rank that is left out must count too.
  if (child != MPI_COMM_NULL) name_if_nameless(child, value);
}

/// For one whose makers are just its members, who count what they have made together.
void name_by_members(MPI_Comm parent, int tag, MPI_Comm child) {
  if (child == MPI_COMM_NULL) return;
  std::vector<int> makers = world_ranks_of(child);
  makers.push_back(tag);
  if (const Name* const name = find(parent)) makers.push_back(static_cast<int>(name->value));
  const std::uint64_t hash = hash_of(makers);

  static std::mutex mutex;
  static auto& counts = *new std::map<std::uint64_t, std::uint64_t>;
  const std::lock_guard lock(mutex);
  name_if_nameless(child, hash + ++counts[hash]);
}

int make_and_name(const auto& make, const auto& name) {
  const MpiWait wait;
  ++depth;
  const int result = make();
  if (--depth == 0 && result == MPI_SUCCESS) name();
  return result;
}

int as_an_open_barrier(MPI_Comm communicator, int (*barrier)(MPI_Comm)) {
  if (depth > 0 || communicator == MPI_COMM_NULL) return barrier(communicator);
  const BarrierName name = name_the_next_barrier(communicator);
  OpenBarriers& open = OpenBarriers::of_the_process();
  std::unique_lock lock(open.mutex);
  open.names.insert(name);
  lock.unlock();
  const int result = make_and_name([&] { return barrier(communicator); }, [] {});
  claim_mpi_barrier(name);
  return result;
}

}  // namespace

BarrierName name_the_next_barrier(MPI_Comm communicator) {
  Name* const name = find(communicator);
  if (name == nullptr) return BarrierName::none;
  return BarrierName{Name{name->value, name->barriers++}.next_child()};
}

int enter_the_named_barrier(MPI_Comm communicator) {
  return make_and_name([&] { return MPI_Barrier(communicator); }, [] {});
}

bool claim_mpi_barrier(BarrierName name) {
  OpenBarriers& open = OpenBarriers::of_the_process();
  const std::lock_guard lock(open.mutex);
  return open.names.erase(name) > 0;
}

std::optional<std::uint64_t> name_of(MPI_Comm communicator) {
  const Name* const name = find(communicator);
  return name != nullptr ? std::optional(name->value) : std::nullopt;
}

void name_the_first(MPI_Comm job) {
  int number = 0;
  for (MPI_Comm first : {MPI_COMM_WORLD, MPI_COMM_SELF, job})
    name_if_nameless(first, hash_of({--number}));
}

std::vector<int> ranks_in(MPI_Group whole, MPI_Comm communicator,
                          int (*group_of)(MPI_Comm, MPI_Group*)) {
  MPI_Group group = MPI_GROUP_NULL;
  int size = 0;
  group_of(communicator, &group);
  MPI_Group_size(group, &size);
  std::vector<int> members(size);
  std::iota(members.begin(), members.end(), 0);
  std::vector<int> ranks(size);
  MPI_Group_translate_ranks(group, size, members.data(), whole, ranks.data());
  MPI_Group_free(&group);
  return ranks;
}

std::vector<int> world_ranks_of(MPI_Comm communicator) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  std::vector<int> ranks = ranks_in(world, communicator);
  MPI_Group_free(&world);
  return ranks;
}

std::uint64_t hash_of(const std::vector<int>& numbers) {
  return std::hash<std::string_view>{}(
      {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(int)});
}

}  // namespace landfall::starpu_mpi

using namespace landfall::starpu_mpi;  // NOLINT(google-build-using-namespace)

extern "C" [[gnu::visibility("default")]] int MPI_Barrier(MPI_Comm comm) {
  return as_an_open_barrier(comm, LANDFALL_REPLACED(MPI_Barrier));
}
extern "C" [[gnu::visibility("default")]] int PMPI_Barrier(MPI_Comm comm) {
  return as_an_open_barrier(comm, LANDFALL_REPLACED(PMPI_Barrier));
}

#define NAME_AFTER_ONE(function, parameters, arguments, naming)                                   \
  extern "C" [[gnu::visibility("default")]] int function parameters {                             \
    return make_and_name([&] { return LANDFALL_REPLACED(function) arguments; }, [&] { naming; }); \
  }
// The Fortran bindings call the second.
#define NAME_AFTER(call, ...)             \
  NAME_AFTER_ONE(MPI_##call, __VA_ARGS__) \
  NAME_AFTER_ONE(PMPI_##call, __VA_ARGS__)

NAME_AFTER(Init, (int* argc, char*** argv), (argc, argv), name_the_first(MPI_COMM_WORLD))
NAME_AFTER(Init_thread, (int* argc, char*** argv, int required, int* provided),
           (argc, argv, required, provided), name_the_first(MPI_COMM_WORLD))
NAME_AFTER(Comm_split, (MPI_Comm parent, int color, int key, MPI_Comm* child),
           (parent, color, key, child), name_a_child(parent, *child))
NAME_AFTER(Comm_split_type, (MPI_Comm parent, int type, int key, MPI_Info info, MPI_Comm* child),
           (parent, type, key, info, child), name_a_child(parent, *child))
NAME_AFTER(Comm_create, (MPI_Comm parent, MPI_Group group, MPI_Comm* child), (parent, group, child),
           name_a_child(parent, *child))
NAME_AFTER(Cart_create,
           (MPI_Comm parent, int count, const int* sizes, const int* periods, int reorder,
            MPI_Comm* child),
           (parent, count, sizes, periods, reorder, child), name_a_child(parent, *child))
NAME_AFTER(Cart_sub, (MPI_Comm parent, const int* kept, MPI_Comm* child), (parent, kept, child),
           name_a_child(parent, *child))
NAME_AFTER(Graph_create,
           (MPI_Comm parent, int count, const int* index, const int* edges, int reorder,
            MPI_Comm* child),
           (parent, count, index, edges, reorder, child), name_a_child(parent, *child))
NAME_AFTER(Dist_graph_create,
           (MPI_Comm parent, int count, const int* sources, const int* degrees, const int* targets,
            const int* weights, MPI_Info info, int reorder, MPI_Comm* child),
           (parent, count, sources, degrees, targets, weights, info, reorder, child),
           name_a_child(parent, *child))
NAME_AFTER(Dist_graph_create_adjacent,
           (MPI_Comm parent, int ins, const int* sources, const int* in_weights, int outs,
            const int* targets, const int* out_weights, MPI_Info info, int reorder,
            MPI_Comm* child),
           (parent, ins, sources, in_weights, outs, targets, out_weights, info, reorder, child),
           name_a_child(parent, *child))
NAME_AFTER(Comm_create_group, (MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* child),
           (parent, group, tag, child), name_by_members(parent, tag, *child))
NAME_AFTER(Intercomm_merge, (MPI_Comm parent, int high, MPI_Comm* child), (parent, high, child),
           name_by_members(parent, MPI_ANY_TAG, *child))
