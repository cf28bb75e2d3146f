#include "sender.hpp"

#include "landfall/adapters/detail/starpu_layout.hpp"

namespace landfall::starpu_mpi {

using starpu::detail::moves_in_place;

void Sender::start(const Channel& offers) {
  offers_ = offers;
  --waiting_aside_;
}

void Sender::send(Request request, std::int32_t priority, bool is_synchronous) {
  starpu_data_handle_t handle = request.handle;
  auto send = std::make_unique<Send>(Send{std::move(request), priority, is_synchronous});
  transfers_.begin(handle, STARPU_R, true,
                   [this, send = std::move(send)]() mutable { handle_ready(std::move(send)); });
}

void Sender::handle_ready(std::unique_ptr<Send> send) {
  // No send may pass one that waits to be packed, since they may share a tag.
  if (moves_in_place(send->request.handle) && waiting_aside_ == 0) return post(std::move(send));
  ++waiting_aside_;
  transfers_.run_aside([this, send = std::move(send)]() mutable {
    awaiting_budget_.push_back(std::move(send));
    post_what_fits();
  });
}

// A copy is held only by an offer, or by a message that was asked for. Neither waits for the peer's
// program, so the budget always comes back.
void Sender::post_what_fits() {
  while (!awaiting_budget_.empty()) {
    std::unique_ptr<Send>& send = awaiting_budget_.front();
    if (!moves_in_place(send->request.handle)) {
      if (packed_bytes_ > budget_bytes_) return;
      send->packed = datatypes().pack(send->request.handle);
      packed_bytes_ += send->packed->bytes().size();
    }
    post(std::move(send));
    awaiting_budget_.pop_front();
    --waiting_aside_;
  }
}

void Sender::drop_copy(Send& send) {
  if (!send.packed) return;
  packed_bytes_ -= send.packed->bytes().size();
  send.packed.reset();
  post_what_fits();
}

void Sender::post(std::unique_ptr<Send> send) {
  const Send& kept = *send;
  const std::vector<ConstBuffer> pieces =
      kept.packed ? std::vector{ConstBuffer(kept.packed->bytes())}
                  : starpu::detail::pieces_of<ConstBuffer>(kept.request.handle);
  auto on_end = [this, send = std::move(send)](const Completion& done) mutable {
    if (done.error.code != ErrorCode::rejected) check(done);
    transfers_.run_aside([this, send = std::move(send), is_sent = done.ok()]() mutable {
      drop_copy(*send);  // First, since StarPU may shut down once the request has finished.
      if (!is_sent) return park(std::move(send));
      transfers_.finish(std::move(send->request.then));
    });
  };
  offers_->channel(kept.channel)
      .send_gather(kept.request.peer, kept.request.tag, pieces, std::move(on_end),
                   {.priority = kept.priority, .at_once = true, .header = kept.parks_on()});
}

void Sender::park(std::unique_ptr<Send> send) {
  const Send& kept = *send;
  send->channel = send->parks_on();
  transfers_.add_resting(kept.request.peer, 1, !kept.is_synchronous);
  auto on_asked = [this, send = std::move(send)](const Completion& done) mutable {
    check(done);
    transfers_.add_resting(send->request.peer, -1, !send->is_synchronous);
    handle_ready(std::move(send));
  };
  offers_->channel(asking_channel(kept.channel))
      .receive(kept.request.peer, kept.request.tag, {}, std::move(on_asked),
               {.label = why_parked(kept.is_synchronous), .at_once = true});
}

}  // namespace landfall::starpu_mpi
