// A shared library that hides its symbols, and so has its own copy of the adapter's code.

#include "landfall/adapters/starpu.hpp"

[[gnu::visibility("default")]] void send_from_library(const landfall::Channel& channel,
                                                      landfall::Rank destination,
                                                      starpu_data_handle_t handle) {
  landfall::starpu::send(channel, destination, 0, handle);
}
