#include "tests/sim/world/describe.hpp"

#include <fmt/format.h>

#include <array>

#include "wire/frame.hpp"
#include "wire/handshake.hpp"

namespace landfall::sim {
namespace {

using wire::FrameType;

constexpr std::array purposes{"control", "bulk",     "join",      "fence", "health",
                              "log",     "trial",    "call_back", "relay", "status",
                              "roster",  "handover", "urgent"};
constexpr std::array verdicts{"accepted", "joining",    "running",   "busy",
                              "crossed",  "not_yet",    "lost",      "left",
                              "replaced", "wrong_peer", "unattended"};
constexpr std::array frame_types{
    "",          "sync",   "ack",     "ping",     "bye",         "hang_up", "heartbeat",
    "members",   "loss",   "eager",   "announce", "bundled",     "push",    "confirm",
    "cancel",    "refuse", "rewound", "probe",    "probe_again", "want",    "resume",
    "caught_up", "revoke", "leave",   "grant",    "receipt",     "chunk"};
static_assert(frame_types.size() == 1 + static_cast<std::size_t>(FrameType::chunk));

const char* name_in(const auto& names, auto value) {
  const auto index = static_cast<std::size_t>(value);
  return index < names.size() ? names[index] : "?";
}

/// Ids are left out: they depend on what the process has run before.
std::string describe(const wire::Frame& frame) {
  const char* const type = name_in(frame_types, frame.type);
  if (frame.type < FrameType::eager) return fmt::format("{}({})", type, frame.size);
  if (frame.type >= FrameType::grant) return fmt::format("{}({}+{})", type, frame.tag, frame.size);
  if (frame.type == FrameType::bundled) {
    const wire::BundlePlace place = wire::place_in(frame);
    return fmt::format("bundled(tag {}/{}, {} at {}+{})", frame.channel, frame.tag,
                       static_cast<std::uint32_t>(frame.size), place.number, place.offset);
  }
  if (frame.type == FrameType::confirm) return fmt::format("confirm({})", name_of(frame.code));
  return fmt::format("{}(tag {}/{}, {})", type, frame.channel, frame.tag, frame.size);
}

}  // namespace

std::string describe_stream(std::span<const std::byte> stream, std::size_t first_new_byte,
                            bool is_from_dialler) {
  std::string text = fmt::format("{} B", stream.size() - first_new_byte);
  std::size_t place = is_from_dialler ? 1 : sizeof(wire::Challenge);
  if (stream.size() < place + sizeof(wire::Greeting)) return text;
  const auto greeting = wire::load<wire::Greeting>(stream.subspan(place));
  place += sizeof greeting;
  if (place > first_new_byte) {
    text += fmt::format(
        " {}(session {})",
        is_from_dialler ? name_in(purposes, greeting.purpose) : name_in(verdicts, greeting.verdict),
        greeting.session);
  }
  for (wire::Position position = wire::first_position(greeting.nonce);
       stream.size() >= place + sizeof(wire::Frame); ++position) {
    const auto frame = wire::load<wire::Frame>(stream.subspan(place));
    const bool is_chunk = wire::is_intact(frame, position) && frame.type == FrameType::chunk;
    const wire::Parsed parsed = wire::parse(stream.subspan(place), position);
    if (!is_chunk && parsed.status != wire::Parsed::Status::whole) break;
    place += is_chunk ? sizeof frame + frame.size : parsed.length();
    if (place > first_new_byte && place <= stream.size()) {
      text += " " + describe(frame);
    }
  }
  return text;
}

}  // namespace landfall::sim
