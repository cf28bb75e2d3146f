#include "sender.hpp"

#include "landfall/adapters/detail/starpu_layout.hpp"

namespace landfall::starpu_mpi {

using starpu::detail::moves_in_place;

struct Sender::Send {
  Request request;
  std::int32_t priority;
  bool is_synchronous;
  Packed packed{};
  std::vector<ConstBuffer> pieces{};
};

void Sender::send(Request request, std::int32_t priority, bool is_synchronous) {
  starpu_data_handle_t handle = request.handle;
  auto send = std::make_unique<Send>(Send{std::move(request), priority, is_synchronous});
  transfers_.begin(handle, STARPU_R, true,
                   [this, send = std::move(send)]() mutable { handle_ready(std::move(send)); });
}

void Sender::handle_ready(std::unique_ptr<Send> send) {
  // No send may pass one that waits to be packed, since they may share a tag.
  if (moves_in_place(send->request.handle) && waiting_aside_ == 0) return offer(std::move(send));
  ++waiting_aside_;
  transfers_.run_aside([this, send = std::move(send)]() mutable {
    offer(std::move(send));
    --waiting_aside_;
  });
}

void Sender::offer(std::unique_ptr<Send> send) {
  const Request& request = send->request;
  if (moves_in_place(request.handle)) {
    send->pieces = starpu::detail::pieces_of<ConstBuffer>(request.handle);
  } else {
    send->packed = transfers_.datatypes().pack(request.handle);
    send->pieces = {ConstBuffer(send->packed.bytes())};
  }
  const Channel offers = request.parking.channel(offers_channel);
  post(offers, std::move(send), {});
}

void Sender::post(const Channel& channel, std::unique_ptr<Send> send, std::string_view label) {
  const Send& kept = *send;
  auto on_end = [this, send = std::move(send)](const Completion& done) mutable {
    if (done.error.code == ErrorCode::rejected) {
      const Channel parking = send->request.parking;  // The send may end inside its post.
      const std::string_view why = why_parked(send->is_synchronous);
      return post(parking, std::move(send), why);
    }
    check(done);
    send->packed = {};  // StarPU may shut down once the request has finished.
    transfers_.finish(std::move(send->request));
  };
  channel.send_gather(
      kept.request.peer, kept.request.tag, kept.pieces, std::move(on_end),
      {.priority = kept.priority,
       .label = label,
       .at_once = true,
       .header = kept.request.parking.id() + (kept.is_synchronous ? synchronous : 0)});
}

}  // namespace landfall::starpu_mpi
