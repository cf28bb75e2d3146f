#include "checkpoint/group.hpp"

#include <array>
#include <cstring>

#include "checkpoint/failure.hpp"
#include "checkpoint/image.hpp"
#include "os/proc_file.hpp"

namespace landfall::checkpoint {
namespace {

struct Verdict {
  ErrorCode code = ErrorCode::ok;
  std::array<char, 1023> message{};
};

}  // namespace

std::uint64_t this_kernel() {
  std::uint64_t hash = 0;
  os::for_each_line("/proc/sys/kernel/random/boot_id", [&](const char* line) {
    hash = crc64(std::as_bytes(std::span(line, std::strlen(line))));
    return false;
  });
  return hash | 1U;
}

Group::Group(View view, Waiter waiter)
    : view_(std::move(view)),
      waiter_(std::move(waiter)),
      seat_(std::ranges::lower_bound(view_.members(), view_.channel().rank()) -
            view_.members().begin()),
      collectives_(view_.channel(collectives_channel),
                   Sources::of({view_.members().begin(), view_.members().end()})),
      store_(view_.channel(store_channel), {.cache_bytes = UINT64_MAX, .unpinned_bytes = 0}),
      sites_(gather_sites()),
      hosts_(sites_) {
  waiter_.watch(view_, view_.channel(collectives_channel));
}

std::vector<Site> Group::gather_sites() {
  std::vector<std::uint64_t> kernels(view_.members().size());
  kernels[seat_] = this_kernel();
  std::vector<Site> sites;
  for (const std::uint64_t kernel : reduce(std::move(kernels), Reduce::max))
    sites.push_back({kernel, view_.host_of(rank_at(sites.size()))});
  return sites;
}

void Group::together(const std::function<void()>& step) { throw_if(agree_on(step)); }

void Group::by_leader(const std::function<void()>& step) {
  together([&] {
    if (leads()) step();
  });
}

Error Group::agree_on(const std::function<void()>& step) {
  Verdict own;
  if (const Error error = error_of(step)) {
    own.code = error.code == ErrorCode::no_room ? ErrorCode::try_again : error.code;
    if (!is_agreed(own.code)) throw_if(error);
    fmt::format_to_n(own.message.data(), own.message.size() - 1, "rank {}: {}", rank_at(seat_),
                     error.message);
  }
  const auto first_objection = [](const Verdict& lower, const Verdict& higher) {
    return lower.code != ErrorCode::ok ? lower : higher;
  };
  const Verdict all = reduce(std::vector{own}, first_objection).front();
  return {all.code, all.message.data()};
}

}  // namespace landfall::checkpoint
