#include "chaos/workload/c_calls.hpp"

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "landfall/c_handles.hpp"

namespace landfall::chaos {
namespace {

/// Every argument here is valid, so a refusal ends the process, and the checker reports that.
void require(landfall_code code) {
  if (code != landfall_ok) throw std::runtime_error(landfall_last_error());
}

void complete(void* context, const landfall_completion* done) {
  const std::unique_ptr<Callback> callback(static_cast<Callback*>(context));
  (*callback)(Completion{.error = {static_cast<ErrorCode>(done->code), done->message},
                         .peer = done->peer,
                         .tag = done->tag,
                         .size = done->size,
                         .delivery = static_cast<Delivery>(done->delivery)});
}

template <typename Piece, typename Buffer, typename Post>
OperationId post(std::span<const Buffer> buffers, Callback callback, PostOptions options,
                 Post call) {
  std::vector<Piece> pieces;
  for (const Buffer& buffer : buffers)
    pieces.push_back({buffer.bytes().data(), buffer.bytes().size()});
  const std::string label(options.label);
  landfall_operation operation = 0;
  const landfall_post_options c_options{sizeof c_options, options.priority, label.c_str(),
                                        &operation,       options.header,   options.at_once};
  require(call(pieces, new Callback(std::move(callback)), &c_options));
  return OperationId{operation};
}

}  // namespace

OperationId send_through_c(const Channel& channel, Rank destination, Tag tag,
                           std::span<const ConstBuffer> pieces, Callback callback,
                           PostOptions options) {
  return post<landfall_const_piece>(
      pieces, std::move(callback), options, [&](auto& list, void* context, auto* c_options) {
        return list.size() == 1
                   ? landfall_send(c_channel(channel), destination, tag, list[0].data, list[0].size,
                                   complete, context, c_options)
                   : landfall_send_gather(c_channel(channel), destination, tag, list.data(),
                                          list.size(), complete, context, c_options);
      });
}

OperationId receive_through_c(const Channel& channel, const Sources& sources, Tag tag,
                              std::span<const MutableBuffer> pieces, Callback callback,
                              PostOptions options) {
  landfall_set* set = nullptr;
  landfall_ranks ranks = landfall_any();
  if (sources.is_single()) {
    ranks = landfall_only(sources.ranks().front());
  } else if (!sources.is_any()) {
    require(landfall_set_create(sources.ranks().data(), sources.ranks().size(), &set));
    ranks = landfall_among(set);
  }
  const std::unique_ptr<landfall_set, decltype(&landfall_set_free)> owner(set, landfall_set_free);
  return post<landfall_piece>(
      pieces, std::move(callback), options, [&](auto& list, void* context, auto* c_options) {
        return list.size() == 1
                   ? landfall_receive(c_channel(channel), ranks, tag, list[0].data, list[0].size,
                                      complete, context, c_options)
                   : landfall_receive_scatter(c_channel(channel), ranks, tag, list.data(),
                                              list.size(), complete, context, c_options);
      });
}

void cancel_through_c(const Channel& channel, OperationId operation) {
  require(landfall_cancel(c_channel(channel), static_cast<landfall_operation>(operation)));
}

}  // namespace landfall::chaos
