#include "membership/keeper.hpp"

#include <thread>

#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "membership/abort.hpp"
#include "membership/keeper_line.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {
namespace {

/// Others write to the log too, perhaps on other hosts, and nothing says when they have.
constexpr std::chrono::milliseconds look_period{40};
/// A decision looks at every rank, so it is made for several reports at once.
constexpr std::chrono::milliseconds busy_period{4};
constexpr std::chrono::milliseconds longest_period{100};
constexpr std::chrono::milliseconds doubt_period{400};
constexpr std::chrono::milliseconds mending_period{250};

/// From its address, as far as a call can tell.
bool is_gone(const wire::Member& process, const bootstrap::Outcome& call) {
  const bool has_answered = call.result == bootstrap::Result::answered;
  return has_answered ? call.message.greeting.sender.life != process.life : !call.refusals.empty();
}

}  // namespace

Keeper::Keeper(Options launch, std::shared_ptr<Storage> storage, const KeeperSettings& settings)
    : launch_(std::move(launch)),
      secret_(settings.secret),
      is_launchers_(settings.is_launchers),
      retires_the_crashed_(settings.looks_for_crashes),
      folder_(std::dynamic_pointer_cast<KeptFolder>(storage)),
      desk_(std::move(storage), settings.identity,
            {settings.replacement_time, settings.is_launchers, settings.min_ranks,
             std::bind_front(&bootstrap::Interfaces::owns, bootstrap::Interfaces()),
             settings.may_finish, settings.is_successor ? Clock::now() : Clock::time_point{}}) {
  std::uint16_t port = settings.port;
  const bootstrap::Interfaces interfaces;
  const bool is_named = !launch_.interface.empty();
  const std::vector<bootstrap::Address> addresses =
      is_named ? std::vector{interfaces.choose(launch_.interface)} : interfaces.candidates();
  const bootstrap::Address bound =
      is_named ? addresses.front() : bootstrap::wildcard_address(interfaces.has_ipv6());
  listener_ =
      port == 0 ? bootstrap::listen_in_range(bound, 0, 0, 0) : bootstrap::try_listen({bound, port});
  if (!listener_) bootstrap::give_up("port {}, which the keeper is to listen on, is in use", port);
  port = bootstrap::local_endpoint(listener_).port;
  for (const bootstrap::Address& address : addresses)
    address_ += (address_.empty() ? "" : ",") + to_string(wire::Endpoint{address, port});
  if (!uses_folder(launch_) || desk_.log().length() > 0) {
    begin_service();
  } else if (!is_launchers_) {
    publish_address();  // The job is then founded through this keeper, which makes that sure.
  }
}

std::uint16_t Keeper::port() const { return bootstrap::local_endpoint(listener_).port; }

/// The launcher's own log cannot be an old copy, so others may write to it directly.
std::string Keeper::published_address() const {
  return address_ + std::string(is_launchers_ ? or_no_keeper : "");
}

void Keeper::publish_address() {
  bootstrap::PrivateFolder(launch_.job_dir).write(keeper_file, published_address());
}

bool Keeper::has_a_secret() const {
  const bootstrap::PrivateFolder folder(launch_.job_dir);
  return folder.has("size") && folder.has("token");
}

void Keeper::begin_service() {
  const wire::Secret secret = secret_ ? *secret_ : secret_of(launch_);
  if (uses_folder(launch_)) publish_address();
  service_ = std::make_unique<Service>(secret, desk_);
  service_->rpc.serve(listener_, std::bind_front(&Keeper::welcome, this),
                      [this](const bootstrap::Outcome& call) {
                        if (call.socket) lines_.hold(std::move(*call.socket));
                      });
}

wire::Letter Keeper::welcome(const wire::Greeting& call) const {
  const bool is_for_a_keeper = call.purpose == wire::Purpose::log;
  return {{.sender = {.life = desk_.identity(), .rank = call.target_rank},
           .job_size = call.job_size,
           .purpose = call.purpose,
           .verdict = is_for_a_keeper ? wire::Verdict::accepted : wire::Verdict::wrong_peer},
          wire::pack(
              Welcome{lines_.has_room(), retires_the_crashed_ || !is_launchers_, !is_launchers_})};
}

Reply Keeper::answer(Request request) try {
  was_called_ = true;
  return desk_.answer(std::move(request), Clock::now());
} catch (const Exception& error) {
  failure_ = std::current_exception();
  return reply::Failure{error.what()};
}

void Keeper::call(const wire::Member& process, bootstrap::CallHandler handler) {
  const Job* const job = desk_.log().find(process.run);
  if (job == nullptr) return;
  service_->rpc.call_member(process,
                            make_fence(job->founders().front(), process.rank, job->size(), {}),
                            bootstrap::call_timeout, std::move(handler));
}

/// A proxy on the way may have ended the lifeline, so the rank's port must refuse a call too.
void Keeper::note_end(const wire::Member& process, bool has_closed) {
  was_called_ = true;
  if (has_closed) return desk_.note_end(process, /*is_to_be_retired=*/false);
  call(process, [this, process](const bootstrap::Outcome& outcome) {
    if (is_gone(process, outcome)) desk_.note_end(process, retires_the_crashed_);
    was_called_ = true;
  });
}

void Keeper::look_into_doubts() {
  const Clock::time_point now = Clock::now();
  std::erase_if(next_calls_, [now](const auto& next) { return next.second <= now; });
  for (const wire::Member& process : desk_.doubts(now)) {
    if (!next_calls_.emplace(process.life, Clock::time_point::max()).second) continue;
    call(process, [this, process](const bootstrap::Outcome& outcome) {
      next_calls_[process.life] = Clock::now() + doubt_period;
      const std::uint64_t life = outcome.message.greeting.sender.life;
      if (is_gone(process, outcome)) {
        desk_.note_call(process, CallResult::gone_from_its_address, Clock::now());
      } else if (life == process.life) {
        const bool is_joining = outcome.is(wire::Verdict::joining);
        desk_.note_call(process, is_joining ? CallResult::joining : CallResult::running,
                        Clock::now());
      }
    });
  }
}

/// Ranks that use views have the log, and may have gone on without this keeper's last entries.
KeptFolder::Standing Keeper::standing() const {
  const auto& jobs = desk_.log().jobs();
  if (jobs.empty() || jobs.back().view().number == 0 || jobs.back().is_done())
    return KeptFolder::Standing::only_copy;
  return desk_.is_settled(jobs.back()) ? KeptFolder::Standing::settled
                                       : KeptFolder::Standing::in_doubt;
}

void Keeper::mend_folder() {
  if (!is_launchers_) folder_->set_standing(standing());
  next_mending_ = Clock::now() + mending_period;
  if (!folder_->mend(is_launchers_ || desk_.following() == full_following)) return;
  const std::string named =
      bootstrap::PrivateFolder(launch_.job_dir).read(keeper_file).value_or("");
  if (named == published_address()) return;
  // Ranks stay with a keeper that serves them, so replacements must find that one too.
  if (std::exchange(is_unrivalled_, false) || desk_.following() == full_following)
    return publish_address();
  // It may name a newer keeper, or be from a backup.
  bootstrap::Endpoints endpoints;
  for (const std::string_view text : bootstrap::split(named, ',')) {
    if (const auto endpoint = bootstrap::parse_endpoint(text)) endpoints.push_back(*endpoint);
  }
  next_mending_ = Clock::time_point::max();
  service_->rpc.call(endpoints, {{.purpose = wire::Purpose::log}}, bootstrap::call_timeout,
                     [this](const bootstrap::Outcome& outcome) {
                       is_unrivalled_ = outcome.result < bootstrap::Result::silent;
                       next_mending_ = Clock::now() + mending_period;
                     });
}

void Keeper::look_for_aborts() {
  const bootstrap::PrivateFolder folder(launch_.job_dir);
  for (const Entry& abort : requested_aborts(folder, aborts_read_)) desk_.note_abort(abort);
}

void Keeper::take_turn() {
  const Clock::time_point began = Clock::now();
  if (folder_ && !is_launchers_ && Clock::now() >= next_mending_) look_for_aborts();
  if (folder_ && !is_launchers_) folder_->set_standing(standing());
  try {
    desk_.decide(Clock::now());
  } catch (const bootstrap::FullFolder&) {
    // Ranks that got no answer would give up within seconds, and the job with them.
    if (Clock::now() - had_room_at_ < launch_.join_timeout) serve(began);
    throw;
  }
  had_room_at_ = Clock::now();
  is_obsolete_ = desk_.is_obsolete() && !(folder_ && folder_->has_the_last_entry());
  serve(began);
}

void Keeper::serve(Clock::time_point turn_began) {
  if (!service_ && !has_a_secret()) return std::this_thread::sleep_for(look_period);
  if (!service_) begin_service();
  service_->announcer.take_turn();
  look_into_doubts();
  // A large job's decisions take long, and must leave most of the time to its reports. One slow
  // turn may only have waited for a core.
  const Clock::duration took = Clock::now() - turn_began;
  const Clock::duration least = std::clamp<Clock::duration>(
      8 * std::min(took, std::exchange(last_turn_, took)), busy_period, longest_period);
  if (folder_ && Clock::now() >= next_mending_) mend_folder();
  const Clock::time_point began = Clock::now();
  was_called_ = false;
  const auto end = [&] {
    return began + (was_called_ ? least : std::max<Clock::duration>(least, look_period));
  };
  do {
    if (std::exchange(sent_news_, desk_.news()) != desk_.news()) lines_.send_news();
    service_->rpc.wait(end(), lines_.signal());
    lines_.serve();
  } while (Clock::now() < end());
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

}  // namespace landfall::membership
