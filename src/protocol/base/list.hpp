#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "landfall/types.hpp"

// Intrusive containers: joining one never allocates, and a member can leave by itself.
namespace landfall::protocol {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_member_hook<AutoUnlink>;
using SetHook = boost::intrusive::set_member_hook<AutoUnlink>;

template <typename T, ListHook T::*hook>
using List = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, hook>,
                                    boost::intrusive::constant_time_size<false>>;

/// Sorted by operator<. Equal members stay in the order in which they joined.
template <typename T, SetHook T::*hook>
using SortedSet = boost::intrusive::multiset<T, boost::intrusive::member_hook<T, SetHook, hook>,
                                             boost::intrusive::constant_time_size<false>>;

/// Lets a revocation find what is on its channel without walking everything else. A few channels
/// share each list.
template <typename T, ListHook T::*hook>
class ChannelIndex {
 public:
  List<T, hook>& near(ChannelId channel) { return lists_[channel % lists_.size()]; }

 private:
  std::array<List<T, hook>, 251> lists_;
};

}  // namespace landfall::protocol
