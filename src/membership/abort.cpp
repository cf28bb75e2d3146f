#include "membership/abort.hpp"

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {
namespace {

constexpr std::size_t max_cause_bytes = 4096;

std::string file_of_abort(std::uint64_t number) { return fmt::format("abort-{}", number); }

}  // namespace

int abort_status(int code) { return (code & 0xFF) != 0 ? code & 0xFF : 1; }

bool enter_abort(Log& log, const wire::Member& caller, int status, std::string_view cause) {
  const Entry entry{Entry::Kind::abort,
                    {caller},
                    static_cast<std::uint64_t>(status),
                    std::string(cause.substr(0, max_cause_bytes))};
  log.append([&]() -> std::optional<Entry> {
    const Job* const job = log.find(caller.run);
    const bool is_ended =
        job != nullptr && !caller.is_vacancy() && job->roster()[caller.rank].life != caller.life;
    return log.abort() || is_ended ? std::nullopt : std::optional(entry);
  });
  return log.abort() && encode(*log.abort()) == encode(entry);
}

void call_to_abort(bootstrap::RpcLoop& rpc, const wire::Member& caller,
                   std::span<const wire::Member> roster, int status, const OnUntold& on_untold) {
  for (const wire::Member& member : roster) {
    if (member.is_vacancy() || member.life == caller.life) continue;
    wire::Letter call = make_fence(caller, member.rank, static_cast<Rank>(roster.size()), {});
    call.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::abort);
    call.greeting.session = status;
    rpc.call_member(member, std::move(call), bootstrap::call_timeout,
                    [on_untold, rank = member.rank](const bootstrap::Outcome& outcome) {
                      using enum bootstrap::Result;
                      if (on_untold && outcome.result != answered && outcome.result != refused)
                        on_untold(rank);
                    });
  }
}

void call_to_abort(bootstrap::RpcLoop& rpc, const History& log, const OnUntold& on_untold) {
  const Entry& abort = log.abort().value();
  for (const Job& job : log.newest_jobs()) {
    // In the caller's name, so that ranks which know it to be retired can ignore it.
    const auto caller = std::ranges::find(abort.members, job.run(), &wire::Member::run);
    call_to_abort(rpc, caller != abort.members.end() ? *caller : wire::Member{.run = job.run()},
                  job.places(), static_cast<int>(abort.number), on_untold);
  }
}

void request_abort(const bootstrap::PrivateFolder& folder, const Entry& abort) try {
  const std::string bytes = encode(abort);
  for (std::uint64_t number = 0;; ++number) {
    // The caller exits in a moment, and a file that a crash has emptied is passed over.
    folder.write_once(file_of_abort(number), bytes, bootstrap::Flush::no);
    if (folder.read(file_of_abort(number)).value_or(bytes) == bytes) return;
  }
} catch (const Exception&) {
  return;  // A keeper that runs remembers it.
}

std::vector<Entry> requested_aborts(const bootstrap::PrivateFolder& folder, std::uint64_t& next) {
  std::vector<Entry> aborts;
  for (; folder.has(file_of_abort(next)); ++next) {
    try {
      std::ranges::move(decode(folder.read(file_of_abort(next)).value_or(""), "an abort"),
                        std::back_inserter(aborts));
    } catch (const Exception&) {
      continue;  // It must not keep the keeper from serving.
    }
  }
  return aborts;
}

void refuse_if_aborted(const History& log) {
  if (log.abort()) bootstrap::give_up("the job has been aborted");
}

}  // namespace landfall::membership
