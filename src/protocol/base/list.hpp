#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

// Intrusive containers: joining one never allocates, and a member can leave by itself.
namespace landfall::protocol {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_member_hook<AutoUnlink>;
using SetHook = boost::intrusive::set_member_hook<AutoUnlink>;

template <typename T, ListHook T::*hook>
using List = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, hook>,
                                    boost::intrusive::constant_time_size<false>>;

/// Equal members stay in the order in which they joined.
template <typename T, SetHook T::*hook, typename Less = std::less<T>>
using SortedSet = boost::intrusive::multiset<T, boost::intrusive::member_hook<T, SetHook, hook>,
                                             boost::intrusive::compare<Less>,
                                             boost::intrusive::constant_time_size<false>>;

}  // namespace landfall::protocol
