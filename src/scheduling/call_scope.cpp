#include "landfall/call_scope.hpp"

namespace landfall {

constinit thread_local CallScope* CallScope::innermost_ = nullptr;

}  // namespace landfall
