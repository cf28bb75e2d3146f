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

std::uint64_t this_kernel() {
  std::uint64_t hash = 0;
  os::for_each_line("/proc/sys/kernel/random/boot_id", [&](const char* line) {
    hash = crc64(std::as_bytes(std::span(line, std::strlen(line))));
    return false;
  });
  return hash;
}

}  // namespace

Group::Group(View view)
    : view_(std::move(view)),
      seat_(std::ranges::lower_bound(view_.members(), view_.channel().rank()) -
            view_.members().begin()),
      collectives_(view_.channel(collectives_channel),
                   Sources::of({view_.members().begin(), view_.members().end()})),
      store_(view_.channel(store_channel), {.cache_bytes = UINT64_MAX, .unpinned_bytes = 0}),
      hosts_(gather_sites()) {}

std::vector<Site> Group::gather_sites() {
  std::vector<std::uint64_t> kernels(view_.members().size());
  kernels[seat_] = this_kernel();
  std::vector<Site> sites;
  for (const std::uint64_t kernel : reduce(std::move(kernels), Reduce::max))
    sites.push_back({kernel, view_.host_of(rank_at(sites.size()))});
  return sites;
}

void Group::together(const std::function<void()>& step) {
  Verdict own;
  const auto object = [&](ErrorCode code, std::string_view cause) {
    own.code = code;
    fmt::format_to_n(own.message.data(), own.message.size() - 1, "rank {}: {}", rank_at(seat_),
                     cause);
  };
  try {
    step();
  } catch (const Exception& error) {
    if (!is_agreed(error.code())) throw;
    object(error.code(), error.what());
  } catch (const std::bad_alloc&) {
    object(ErrorCode::bad_checkpoint, "out of memory for a checkpoint");
  }
  const auto first_objection = [](const Verdict& lower, const Verdict& higher) {
    return lower.code != ErrorCode::ok ? lower : higher;
  };
  const Verdict all = reduce(std::vector{own}, first_objection).front();
  if (all.code != ErrorCode::ok) throw Exception(all.code, all.message.data());
}

}  // namespace landfall::checkpoint
