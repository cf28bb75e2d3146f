#include "membership/history.hpp"

#include <algorithm>

#include "wire/layout.hpp"

namespace landfall::membership {
namespace {

/// An entry ends with its own checksum.
std::uint64_t digest_after(std::uint64_t earlier, const Entry& entry) {
  constexpr std::uint64_t fnv_prime = 0x100'0000'01b3;
  const std::string bytes = encode(entry);
  const auto checksum = std::as_bytes(std::span(bytes)).last(sizeof(std::uint32_t));
  return (earlier ^ wire::load<std::uint32_t>(checksum)) * fnv_prime;
}

auto* find_in(auto& jobs, const wire::Run& run) {
  const auto job = std::ranges::find(jobs.rbegin(), jobs.rend(), run, &Job::run);
  return job == jobs.rend() ? nullptr : &*job;
}

}  // namespace

void History::apply(const Entry& entry) {
  using enum Entry::Kind;
  digests_.push_back(digest_after(digests_.back(), entry));
  if (entry.kind == Entry::Kind::abort) {
    if (!abort_) abort_ = entry;
    return;
  }
  if (entry.kind == found) {
    if (!entry.members.empty()) jobs_.emplace_back(entry.members, entry.number);
    return;
  }
  for (const wire::Member& member : entry.members) {
    Job* const job = find_in(jobs_, member.run);
    if (job == nullptr) continue;
    if (entry.kind == view) {
      job->begin_view(entry.number);
    } else if (entry.kind == commit) {
      job->commit(entry.number, entry.text);
    } else {
      job->apply(entry.kind, member);
    }
  }
}

std::vector<std::reference_wrapper<const Job>> History::newest_jobs() const {
  return {jobs_.end() - std::min<std::ptrdiff_t>(std::ssize(jobs_), 4), jobs_.end()};
}

const Job* History::job_of(std::uint64_t stage) const {
  const auto job = std::ranges::find(jobs_, stage, &Job::stage);
  return job == jobs_.end() ? nullptr : &*job;
}

const Job* History::find(const wire::Run& run) const { return find_in(jobs_, run); }

}  // namespace landfall::membership
