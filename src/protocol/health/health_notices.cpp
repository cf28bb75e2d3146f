// The notices that `Health` sends to single peers by relay, and its answers to theirs.
#include <algorithm>

#include "protocol/health/health.hpp"

namespace landfall::protocol {
namespace {

/// Some notices carry a value where others have their reason.
std::string text_of(const wire::Packed auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <wire::Packed T>
std::optional<T> value_in(std::string_view text) {
  if (text.size() < sizeof(T)) return std::nullopt;
  return wire::load<T>(std::as_bytes(std::span(text)));
}

}  // namespace

void Health::send_loss_notice(const wire::Member& member, std::uint64_t session, std::string why) {
  notices_.add(member, session, std::move(why),
               [this](auto& notice, auto text) { overlay_.route(notice, text); });
}

void Health::end_session(const wire::Member& member, std::uint64_t session, std::string why) {
  send_loss_notice(member, session, why);
  overlay_.flush();
  explaining_until_ = clock_.awake() + 5 * config_.pace();
  host_.tell_engine([member, session, why = std::move(why)](HealthClient& engine) {
    engine.handle_session_ended(member, session, why);
  });
}

void Health::report_stall(const wire::Member& member, std::uint64_t session, std::string_view why) {
  if (!roster_.is_current(member.rank, member.life)) return;
  notices_.add_stall(member, session, clock_.awake() + 3 * config_.pace());
  send_notice(member.rank, wire::Notice::Kind::stall, session,
              why.substr(0, wire::max_reason_bytes));
}

void Health::report_tile_trouble(const wire::Member& member, std::uint64_t session,
                                 const wire::TileTrouble& trouble, std::string_view why) {
  if (!roster_.is_current(member.rank, member.life)) return;
  std::string text = text_of(trouble);
  text += why.substr(0, wire::max_reason_bytes - sizeof trouble);
  send_notice(member.rank, wire::Notice::Kind::tile_trouble, session, text);
}

void Health::send_arrivals(const wire::Member& member, std::uint64_t session,
                           wire::Notice::Kind kind, const wire::Arrivals& arrivals) {
  if (roster_.is_current(member.rank, member.life))
    send_notice(member.rank, kind, session, text_of(arrivals));
}

void Health::ask_about_call(Rank rank, Token call) {
  send_notice(rank, wire::Notice::Kind::any_caller, call);
  // No question would reach a peer that only the data path shows to be running.
  if (gossip_.proof_of(rank) < clock_.wall() - 40 * config_.pace() &&
      clock_.since_last_pause() > 10 * config_.pace() && !detector_.is_suspected(rank)) {
    host_.tell_engine([=](HealthClient& engine) { engine.handle_challenge_lost(rank, call); });
  }
}

void Health::pass_on_questions() {
  handle_listener();
  for (const auto& question : std::exchange(questions_, {})) {
    if (has_backlog_) return;
    host_.tell_engine([question](HealthClient& engine) {
      engine.handle_question_about_call(question.first, question.second);
    });
  }
}

void Health::abort(int status) {
  if (std::exchange(has_aborted_, true)) return;
  overlay_.tell_all(wire::Notice::Kind::abort, static_cast<std::uint64_t>(status));
  overlay_.flush();
  config_.on_abort(status);
}

void Health::send_notice(Rank to, wire::Notice::Kind kind, std::uint64_t session,
                         std::string_view why) {
  overlay_.route(
      {roster_.self().life, roster_[to].life, session, config_.rank, to, kind, roster_.size()},
      why);
}

void Health::handle_notice(const wire::Notice& notice, std::string_view why) {
  if (notice.to_life != roster_.self().life || !roster_.is_current(notice.from, notice.from_life))
    return;
  using Kind = wire::Notice::Kind;
  if (notice.kind == Kind::abort) return abort(static_cast<int>(notice.session));
  if (notice.kind == Kind::detour)
    return router_.pathfinder().follow(notice.from, notice.session, !why.empty());
  if (notice.kind == Kind::call_back)
    return router_.call_back(notice.from, notice.session, value_in<std::uint8_t>(why).value_or(0));
  if (notice.kind == Kind::any_caller) {
    // Accepting now could close the very connection that is being read.
    questions_.emplace(notice.from, notice.session);
    return;
  }
  if (notice.kind == Kind::no_caller) {
    return host_.tell_engine([notice](HealthClient& engine) {
      engine.handle_challenge_lost(notice.from, notice.session);
    });
  }
  if (notice.kind == Kind::tile_trouble) {
    const auto trouble = value_in<wire::TileTrouble>(why);
    if (!trouble) return;
    return host_.tell_engine(
        [member = roster_[notice.from], session = notice.session, trouble = *trouble,
         why = std::string(why.substr(sizeof *trouble))](HealthClient& engine) {
          engine.handle_tile_trouble(member, session, trouble, why);
        });
  }
  if (notice.kind == Kind::any_arrivals || notice.kind == Kind::arrivals) {
    const auto arrivals = value_in<wire::Arrivals>(why);
    if (!arrivals) return;
    return host_.tell_engine([member = roster_[notice.from], notice,
                              arrivals = *arrivals](HealthClient& engine) {
      engine.handle_arrivals(member, notice.session, arrivals, notice.kind == Kind::any_arrivals);
    });
  }
  if (notice.kind == Kind::stall) {
    // Reports begin when the default timeout has run out.
    const Duration reported_for =
        notices_.note_stall_reported(notice.from, clock_.awake(), 50 * config_.pace());
    if (detector_.awaited_for(notice.from) < config_.longest_hiccup() ||
        reported_for < 60 * (config_.tick() - config_.pace()))
      return;
  } else if (notice.kind == Kind::loss) {
    send_notice(notice.from, Kind::acknowledgement, notice.session);
  } else {
    return notices_.handle_acknowledgement(notice);
  }
  host_.tell_engine([member = roster_[notice.from], session = notice.session,
                     why = std::string(why)](HealthClient& engine) {
    engine.handle_loss_notice(member, session, why);
  });
}

}  // namespace landfall::protocol
