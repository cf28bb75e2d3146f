#include "communicators.hpp"

#include <algorithm>

#include "channels.hpp"
#include "fail.hpp"
#include "names.hpp"

namespace landfall::starpu_mpi {
namespace {

/// On one of those, a peer's number is not that of a member of this rank's group.
bool is_inter(MPI_Comm communicator) {
  int answer = 0;
  MPI_Comm_test_inter(communicator, &answer);
  return answer != 0;
}

void refuse_if_inter(MPI_Comm communicator) {
  if (is_inter(communicator))
    fail("an inter-communicator is not supported. Use the result of MPI_Intercomm_merge");
}

}  // namespace

bool is_just(MPI_Comm communicator, const std::vector<int>& members) {
  int size = 0;
  MPI_Comm_size(communicator, &size);
  return !is_inter(communicator) && size == std::ssize(members);
}

Rank Communicator::rank_of(int member) const {
  if (member == MPI_ANY_SOURCE) fail("a receive from MPI_ANY_SOURCE is not supported");
  if (member < 0 || member >= std::ssize(ranks))
    fail("there is no rank {} in a communicator of {}", member, ranks.size());
  return ranks[member];
}

Communicators::Communicators(MPI_Comm job) {
  refuse_if_inter(job);
  name_the_first(job);
  MPI_Comm_group(job, &job_);
  const auto forget = [](MPI_Comm freed, int, void*, void* all) {
    auto& self = *static_cast<Communicators*>(all);
    const std::lock_guard lock(self.mutex_);
    self.in_use_.erase(freed);
    return MPI_SUCCESS;
  };
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, forget, &attribute_, this);
}

Communicators::~Communicators() {
  while (!in_use_.empty()) MPI_Comm_delete_attr(in_use_.begin()->first, attribute_);
  MPI_Comm_free_keyval(&attribute_);
  MPI_Group_free(&job_);
}

const Communicator& Communicators::for_transfers(MPI_Comm communicator) {
  const std::lock_guard lock(mutex_);
  if (const auto found = in_use_.find(communicator); found != in_use_.end()) return found->second;
  refuse_if_inter(communicator);
  const std::vector<int> ranks = ranks_in(job_, communicator);
  if (std::ranges::count(ranks, MPI_UNDEFINED) > 0)
    fail("a communicator has a rank that is not in the one given to starpu_mpi_init_conf");
  const auto name = name_of(communicator);
  if (!name) {
    fail(
        "this library did not see a communicator being made, so it cannot tell it from others with "
        "the same members. Preload the library, or link it ahead of MPI");
  }
  const ChannelId parking = parking_channel(hash_of(ranks) + *name);
  for (const auto& [handle, other] : in_use_) {
    if (other.ranks == ranks) {
      fail(
          "transfers on two communicators with the same members in the same order, as from "
          "MPI_Comm_dup, are not supported. Use only one of them for StarPU");
    }
    if (other.parking == parking) fail("two communicators have the same hash");
  }
  MPI_Comm_set_attr(communicator, attribute_, nullptr);
  return in_use_[communicator] = {ranks, parking};
}

std::vector<int> Communicators::members_of(MPI_Comm communicator) const {
  std::vector<int> ranks = ranks_in(job_, communicator);
  if (is_inter(communicator))
    std::ranges::copy(ranks_in(job_, communicator, MPI_Comm_remote_group),
                      std::back_inserter(ranks));
  std::erase(ranks, MPI_UNDEFINED);
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace landfall::starpu_mpi
