#include "communicators.hpp"

#include <algorithm>
#include <numeric>

#include "transfers.hpp"

namespace landfall::starpu_mpi {
namespace {

std::vector<std::string> all_gather(const std::string& mine, MPI_Comm job, Rank size) {
  const int length = static_cast<int>(mine.size());
  std::vector<int> lengths(size);
  MPI_Allgather(&length, 1, MPI_INT, lengths.data(), 1, MPI_INT, job);
  std::vector<int> starts(size);
  std::exclusive_scan(lengths.begin(), lengths.end(), starts.begin(), 0);
  std::string joined(starts.back() + lengths.back(), '\0');
  MPI_Allgatherv(mine.data(), length, MPI_CHAR, joined.data(), lengths.data(), starts.data(),
                 MPI_CHAR, job);
  std::vector<std::string> all(size);
  for (Rank rank = 0; rank < size; ++rank) all[rank] = joined.substr(starts[rank], lengths[rank]);
  return all;
}

/// The first of the communicator's channels. Landfall's own are far higher.
ChannelId channel_for(const std::vector<Rank>& ranks) {
  const std::string_view bytes(reinterpret_cast<const char*>(ranks.data()),
                               ranks.size() * sizeof(Rank));
  return 2 * static_cast<ChannelId>(1 + std::hash<std::string_view>{}(bytes) % (1U << 30));
}

}  // namespace

Options options_for(MPI_Comm job) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(job, &rank);
  MPI_Comm_size(job, &size);
  Options options = Options::from_environment();
  options.rank = rank;
  options.size = size;
  options.job_dir = options.hosts_file = options.host_list = "";
  options.exchange = [=](const std::string& mine) { return all_gather(mine, job, size); };
  return options;
}

Rank Communicator::rank_of(int member) const {
  if (member == MPI_ANY_SOURCE) fail("a receive from MPI_ANY_SOURCE is not supported");
  if (member < 0 || member >= std::ssize(ranks))
    fail("there is no rank {} in a communicator of {}", member, ranks.size());
  return ranks[member];
}

Communicators::Communicators(const Node& node, MPI_Comm job) : node_(node) {
  MPI_Comm_group(job, &job_);
  const auto forget = [](MPI_Comm freed, int, void* entry, void* all) {
    auto& self = *static_cast<Communicators*>(all);
    const std::lock_guard lock(self.mutex_);
    static_cast<Communicator*>(entry)->is_in_use = false;
    self.by_handle_.erase(freed);
    return MPI_SUCCESS;
  };
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, forget, &attribute_, this);
}

Communicators::~Communicators() {
  while (!by_handle_.empty()) MPI_Comm_delete_attr(by_handle_.begin()->first, attribute_);
  MPI_Comm_free_keyval(&attribute_);
  MPI_Group_free(&job_);
}

Communicator& Communicators::for_transfers(MPI_Comm communicator) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_handle_.find(communicator); found != by_handle_.end())
    return *found->second;
  Communicator* const entry = with_members_of(communicator);
  if (entry == nullptr)
    fail("a communicator has a rank that is not in the one given to starpu_mpi_init_conf");
  // Sharing the channel could put a message into the other communicator's receive.
  if (std::exchange(entry->is_in_use, true)) {
    fail(
        "transfers on two communicators with the same members in the same order, as from "
        "MPI_Comm_dup, are not supported. Use only one of them for StarPU");
  }
  MPI_Comm_set_attr(communicator, attribute_, entry);
  return *(by_handle_[communicator] = entry);
}

Communicator* Communicators::with_members_of(MPI_Comm communicator) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_handle_.find(communicator); found != by_handle_.end())
    return found->second;
  MPI_Group group = MPI_GROUP_NULL;
  int size = 0;
  MPI_Comm_group(communicator, &group);
  MPI_Group_size(group, &size);
  std::vector<int> members(size);
  std::iota(members.begin(), members.end(), 0);
  std::vector<int> in_job(size);
  MPI_Group_translate_ranks(group, size, members.data(), job_, in_job.data());
  MPI_Group_free(&group);
  if (std::ranges::count(in_job, MPI_UNDEFINED) > 0) return nullptr;

  const std::vector<Rank> ranks(in_job.begin(), in_job.end());
  const ChannelId id = channel_for(ranks);
  auto entry = by_channel_.find(id);
  if (entry == by_channel_.end()) {
    entry = by_channel_
                .emplace(id, Communicator{ranks, node_.channel(id),
                                          Collectives(node_.channel(id + 1), Sources::of(ranks))})
                .first;
  }
  if (entry->second.ranks != ranks) fail("two communicators have the same hash");
  return &entry->second;
}

}  // namespace landfall::starpu_mpi
