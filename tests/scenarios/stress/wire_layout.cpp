// Prints what proxy.py must know of the wire format, as JSON, so that it follows every change.
#include <cstddef>
#include <iostream>
#include <nlohmann/json.hpp>

#include "wire/greeting.hpp"

using namespace landfall::wire;

int main() {
  nlohmann::json layout{
      {"challenge_bytes", sizeof(Challenge)},
      {"greeting_bytes", sizeof(Greeting)},
      {"header_bytes", sizeof(Frame)},
      {"purpose_offset", offsetof(Greeting, purpose)},
      {"report_size_offset", offsetof(Greeting, report_bytes)},
      {"payload_size_offset", offsetof(Frame, size)},
      {"purposes_with_frames", {Purpose::control, Purpose::bulk, Purpose::health}},
      {"frame_types",
       {{"heartbeat", FrameType::heartbeat},
        {"eager", FrameType::eager},
        {"announce", FrameType::announce},
        {"push", FrameType::push},
        {"confirm", FrameType::confirm},
        {"grant", FrameType::grant},
        {"chunk", FrameType::chunk}}}};
  for (int type = 0; type < 256; ++type) {
    const Frame frame{.type = FrameType(type), .size = 1};
    if (frame.type == FrameType::chunk || frame_length(bytes_of(frame)) > sizeof frame) {
      layout["types_with_payload"].push_back(type);
    }
  }
  std::cout << layout << '\n';
}
