#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/log.hpp"

namespace landfall::membership {

/// What `exit` would make of `code`, but never 0.
int abort_status(int code);

/// Enters an abort in the log, unless it has one or has ended `caller`. That is a vacancy if the
/// caller is no rank. Returns whether the log's abort is this one.
bool enter_abort(Log& log, const wire::Member& caller, int status, std::string_view cause);

/// For a process that has not answered, and may still run.
using OnUntold = std::function<void(Rank)>;

/// Begins a call to each of `roster`'s other processes, which makes it exit with `status`.
void call_to_abort(bootstrap::RpcLoop& rpc, const wire::Member& caller,
                   std::span<const wire::Member> roster, int status,
                   const OnUntold& on_untold = {});
/// The same for the log's abort, to the processes of its newest jobs.
void call_to_abort(bootstrap::RpcLoop& rpc, const History& log, const OnUntold& on_untold = {});

/// Throws if the log has an abort, for a process that is still joining.
void refuse_if_aborted(const History& log);

/// Leaves the entry in a job folder, for a keeper that is down. It does nothing if that cannot be
/// written.
void request_abort(const bootstrap::PrivateFolder& folder, const Entry& abort);
/// Those from the number `next` on, which it moves past them. It skips a damaged one.
std::vector<Entry> requested_aborts(const bootstrap::PrivateFolder& folder, std::uint64_t& next);

}  // namespace landfall::membership
