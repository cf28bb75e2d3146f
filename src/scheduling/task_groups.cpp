#include "landfall/task_groups.hpp"

namespace landfall {

constinit thread_local const TaskGroups* TaskGroups::innermost_ = nullptr;

}  // namespace landfall
